# For promtool test rules. Each case lists every alert that fires.
rule_files: [../../deploy/alerts.yml]
tests:
  - name: a server restarts, and the controller changes
    interval: 1m
    input_series:
      - {series: 'baton_controller{job="a", instance="c1"}', values: 1x5 0x60}
      - {series: 'baton_controller{job="a", instance="c2"}', values: 0x5 1x60}
      - {series: 'baton_ready{job="a", instance="c1"}', values: 1x65}
      - {series: 'baton_ready{job="a", instance="c2"}', values: 1x65}
      - {series: 'baton_cluster_server_up{job="a", server="s1"}', values: 1x5 0x2 1x60}
      - {series: 'baton_cluster_routes_short{job="a"}', values: 0x5 90x2 0x60}
      - {series: 'baton_cluster_server_clock_offset_seconds{job="a", server="s1"}', values: -1x65}
      - {series: 'baton_cluster_server_clock_offset_seconds{job="a", server="s2"}', values: 1x65}
      - {series: 'baton_s3_requests_total{job="a", code="200"}', values: 0+1000x65}
      - {series: 'baton_s3_requests_total{job="a", code="501"}', values: 0+100x65}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 60m, exp_samples: []}

  - name: every control member is gone
    interval: 1m
    input_series:
      - {series: 'baton_controller{job="a", instance="c1"}', values: 1 1 stale}
      - {series: 'baton_ready{job="a", instance="c1"}', values: 1 1 stale}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - {labels: '{alertname="BatonNoController"}', value: 1}
          - {labels: '{alertname="BatonControlMemberDown"}', value: 1}

  - name: one disk rots, the scrubber of another stops, and that of a third rests between passes
    interval: 30s
    input_series:
      - {series: 'baton_dir_damaged_pieces_total{job="a", dir="/rots"}', values: 0x5900 2x200}
      - {series: 'baton_dir_damaged_pieces_total{job="a", dir="/rests"}', values: 0x10 1x6100}
      - {series: 'baton_dir_scrubbed_bytes_total{job="a", dir="/stops"}', values: 5x6100}
      - {series: 'baton_dir_scrubbed_bytes_total{job="a", dir="/rests"}', values: 5x2880 9x2880 13x400}
      - {series: 'baton_dir_scrubbed_bytes_total{job="a", dir="/empty"}', values: 0x6100}
      - {series: 'baton_dir_used_bytes{job="a", dir="/stops"}', values: 4x6100}
      - {series: 'baton_dir_used_bytes{job="a", dir="/rests"}', values: 4x6100}
      - {series: 'baton_dir_used_bytes{job="a", dir="/empty"}', values: 0x6100}
    promql_expr_test:
      - expr: group by (alertname, dir) (ALERTS{alertstate="firing"})
        eval_time: 50h
        exp_samples:
          - {labels: '{alertname="BatonPiecesDamaged", dir="/rots"}', value: 1}
          - {labels: '{alertname="BatonScrubberStuck", dir="/stops"}', value: 1}

  - name: coding and expiry fall behind, and a blob has no server to spare
    interval: 1m
    input_series:
      - {series: 'baton_cluster_coding_overdue_seconds{job="a"}', values: 30000x70}
      - {series: 'baton_cluster_coding_overdue_seconds{job="b"}', values: 600x70}
      - {series: 'baton_expiry_overdue_seconds{job="a"}', values: 90000x70}
      - {series: 'baton_expiry_overdue_seconds{job="b"}', values: 30000x70}
      - {series: 'baton_cluster_failures_tolerated{job="a"}', values: 0x70}
      - {series: 'baton_cluster_failures_tolerated{job="b"}', values: 1x70}
    promql_expr_test:
      - expr: group by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="BatonCodingBehind", job="a"}', value: 1}
          - {labels: '{alertname="BatonExpiryBehind", job="a"}', value: 1}
          - {labels: '{alertname="BatonNoFailureTolerated", job="a"}', value: 1}

  - name: machines have rebooted beside a dead server
    interval: 1m
    input_series:
      - {series: 'baton_cluster_routes_resumable{job="a"}', values: 3x60}
      - {series: 'baton_cluster_routes_resumable{job="b"}', values: 0x60}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="BatonResumeNeeded", job="a"}', value: 1}]

  - name: all else goes wrong
    interval: 1m
    input_series:
      - {series: 'baton_cluster_routes_refusing{job="a"}', values: 3x60}
      - {series: 'baton_cluster_files_lost{job="a"}', values: 1x60}
      - {series: 'baton_cluster_routes_short{job="a"}', values: 3x60}
      - {series: 'baton_cluster_routes_full{job="a"}', values: 3x60}
      - {series: 'baton_cluster_routes_crowded{job="a"}', values: 3x60}
      - {series: 'baton_cluster_groups_crowded{job="a"}', values: 0x60}
      - {series: 'baton_cluster_groups{job="a"}', values: 30x60}
      - {series: 'baton_cluster_groups_writable{job="a"}', values: 0x60}
      - {series: 'baton_cluster_groups_unreadable{job="a"}', values: 3x60}
      - {series: 'baton_cluster_groups_short{job="a"}', values: 3x60}
      - {series: 'baton_cluster_groups_stuck{job="a", cause="two_faults"}', values: 3x60}
      - {series: 'baton_cluster_server_failed_disks{job="a", server="s2"}', values: 1x60}
      - {series: 'baton_cluster_server_room_ratio{job="a", server="s2"}', values: 0.05x60}
      - {series: 'baton_cluster_mass_outage{job="a"}', values: 1x60}
      - {series: 'baton_cluster_windows_overdue{job="a"}', values: 1x60}
      - {series: 'baton_cluster_erasing_late{job="a"}', values: 1x60}
      - {series: 'baton_cluster_server_up{job="a", server="s1"}', values: 0x60}
      - {series: 'baton_cluster_server_clock_offset_seconds{job="a", server="s2"}', values: -2x60}
      - {series: 'baton_cluster_server_clock_offset_seconds{job="a", server="s3"}', values: 1x60}
      - {series: 'baton_disk_full{job="a"}', values: 1x60}
      - {series: 'baton_disk_free_bytes{job="a"}', values: 1x60}
      - {series: 'baton_disk_used_bytes{job="a"}', values: 9x60}
      - {series: 'baton_s3_requests_total{job="a", code="200"}', values: 0+1000x60}
      - {series: 'baton_s3_requests_total{job="a", code="503"}', values: 0+20x60}
      - {series: 'baton_s3_wait_seconds_bucket{job="a", operation="get", le="0.512"}', values: 0+90x60}
      - {series: 'baton_s3_wait_seconds_bucket{job="a", operation="get", le="+Inf"}', values: 0+100x60}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{}', value: 20}]

  - name: one standby is current, one has lost its workers, and one has never had any
    interval: 1m
    input_series:
      - {series: 'baton_cluster_standby_lag_seconds{job="a"}', values: 2x10}
      - {series: 'baton_cluster_standby_lag_seconds{job="b"}', values: 0+60x10}
      - {series: 'baton_cluster_standby_lag_seconds{job="c"}', values: Inf Inf Inf Inf Inf Inf}
      - {series: 'baton_cluster_standby_alarms{job="a"}', values: 1x10}
      - {series: 'baton_cluster_standby_alarms{job="b"}', values: 0x10}
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertname="BatonStandbyIsBehind", alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{job="b"}', value: 1}, {labels: '{job="c"}', value: 1}]
      - expr: count by (job) (ALERTS{alertname="BatonStandbyAlarm", alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{job="a"}', value: 1}]

  - name: the backup stops, and one shard's machine has an older file
    interval: 1m
    input_series:
      - {series: 'baton_backup_last_good_timestamp_seconds{vault="v", instance="a"}', values: 0x3100}
      - {series: 'baton_backup_last_good_timestamp_seconds{vault="v", instance="b"}', values: 7200x3100}
    promql_expr_test:
      - expr: count(ALERTS{alertname="BatonBackupIsOld"})
        eval_time: 49h
        exp_samples: []
      - expr: count(ALERTS{alertname="BatonBackupIsOld", alertstate="firing"})
        eval_time: 51h
        exp_samples: [{labels: '{}', value: 1}]

  - name: one server is slow in most readings, and one in a single reading
    interval: 15s
    input_series:
      - {series: 'baton_cluster_server_slow{job="a", server="s1"}', values: 0 1 1 1 0 1 1 1 0 1 1 1 1}
      - {series: 'baton_cluster_server_slow{job="a", server="s2"}', values: 0 0 0 0 0 0 0 0 1 0 0 0 0}
    promql_expr_test:
      - expr: count by (server) (ALERTS{alertname="BatonServerSlow"})
        eval_time: 2m15s
        exp_samples: [{labels: '{server="s1"}', value: 1}]
