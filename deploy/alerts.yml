# Prometheus alert rules for Baton. docs/operate/troubleshooting.md says what to do about each.
# They take one job to be one cluster.
groups:
  - name: baton
    rules:
      - alert: BatonRoutesRefusing
        expr: max by (job) (baton_cluster_routes_refusing) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} routes have no quorum, and refuse requests."}

      - alert: BatonResumeNeeded
        expr: max by (job) (baton_cluster_routes_resumable) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} routes refuse requests after a reboot. Start the servers that are down, or run `baton resume`."}

      - alert: BatonFilesLost
        expr: max by (job) (baton_cluster_files_lost) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} files are lost. `baton audit` names them."}

      - alert: BatonRequestsFailing
        expr: |
          sum by (job) (rate(baton_s3_requests_total{code=~"5..", code!="501"}[2m]))
            / sum by (job) (rate(baton_s3_requests_total[2m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $value | humanizePercentage }} of S3 requests fail."}

      - alert: BatonNoController
        # The range keeps it firing when no control member can be scraped at all.
        expr: |
          group by (job) (last_over_time(baton_controller[1d]))
            unless max by (job) (baton_controller) == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No control member leads. Files are served, but nothing moves and no server can start."}

      - alert: BatonMassOutage
        expr: max by (job) (baton_cluster_mass_outage) == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "So many servers are down that none is being replaced."}

      - alert: BatonStandbyIsBehind
        expr: max by (job) (baton_cluster_standby_lag_seconds) > 60
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Losing the first site now could lose more than a minute of writes."}

      - alert: BatonStandbyAlarm
        expr: max by (job) (baton_cluster_standby_alarms) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The standby needs an operator. `baton status` there says why."}

      - alert: BatonDiskFull
        expr: baton_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} takes no new files, so they get two copies at most."}

      - alert: BatonRoutesOutOfSpace
        expr: max by (job) (baton_cluster_routes_full) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} routes refuse new files, and no other server has room for them."}

      - alert: BatonRoutesShortOfCopies
        expr: max by (job) (baton_cluster_routes_short) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} routes have fewer than three copies: a server is down, full or still copying. baton status says which."}

      - alert: BatonCopiesShareAZone
        expr: max by (job) (baton_cluster_routes_crowded + baton_cluster_groups_crowded) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} routes and groups have two copies in one zone, whose loss would stop them. The zone that they lack needs a server that is up and has room."}

      - alert: BatonGroupsUnreadable
        expr: max by (job) (baton_cluster_groups_unreadable) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} groups have too few servers up, so their files cannot be read."}

      - alert: BatonNoWritableGroup
        expr: max by (job) (baton_cluster_groups_writable) == 0 and max by (job) (baton_cluster_groups) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No group has two holders that are up and have room, so new files are refused."}

      - alert: BatonGroupsStuck
        expr: max by (job, cause) (baton_cluster_groups_stuck) > 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} groups cannot heal by themselves: {{ $labels.cause }}."}

      - alert: BatonGroupsShortOfCopies
        expr: max by (job) (baton_cluster_groups_short) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} groups lack a copy or a shard. baton status says why."}

      - alert: BatonNoFailureTolerated
        expr: min by (job) (baton_cluster_failures_tolerated) < 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "One more lost server would lose files. Stop none, and bring back those that are down."}

      - alert: BatonCodingBehind
        expr: max by (job) (baton_cluster_coding_overdue_seconds) > 6 * 3600
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Some files have been due for coding for {{ $value | humanizeDuration }}, and still take three copies' space."}

      - alert: BatonDiskFailed
        expr: max by (job, server) (baton_cluster_server_failed_disks) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.server }} has a disk out of use. baton status names it."}

      - alert: BatonPiecesDamaged
        expr: increase(baton_dir_damaged_pieces_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has found damaged pieces in {{ $labels.dir }}. They are fetched again, but the disk may be dying."}

      - alert: BatonScrubberStuck
        # It rests for up to a day between passes.
        expr: increase(baton_dir_scrubbed_bytes_total[2d]) == 0 and baton_dir_used_bytes > 0 and baton_dir_used_bytes offset 2d > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "No piece in {{ $labels.dir }} of {{ $labels.instance }} has been checked for two days."}

      - alert: BatonExpiryBehind
        # A whole day's files fall due at midnight, so hours are normal.
        expr: baton_expiry_overdue_seconds > 24 * 3600
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Lifecycle rules are over a day behind on {{ $labels.instance }}."}

      - alert: BatonPieceDiskFilling
        expr: max by (job, server) (baton_cluster_server_room_ratio) < 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A disk of {{ $labels.server }} has {{ $value | humanizePercentage }} of room left."}

      - alert: BatonServerDown
        expr: max by (job, server) (baton_cluster_server_up) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.server }} is down."}

      - alert: BatonControlMemberDown
        expr: |
          group by (job, instance) (last_over_time(baton_controller[1d]))
            unless on (job, instance) baton_ready == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The control member {{ $labels.instance }} is down, or outside the quorum."}

      - alert: BatonDiskFilling
        expr: baton_disk_free_bytes / (baton_disk_free_bytes + baton_disk_used_bytes) < 0.15
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left."}

      - alert: BatonServerSlow
        # The average rides out a reading in which a server that stalls on and off was lucky.
        expr: max by (job, server) (avg_over_time(baton_cluster_server_slow[1m])) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.server }} is far slower than its peers. `baton status` says why."}

      - alert: BatonSlowReads
        expr: histogram_quantile(0.99, sum by (job, le) (rate(baton_s3_wait_seconds_bucket{operation="get"}[5m]))) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "One GET in a hundred waits {{ $value | humanizeDuration }} or more."}

      - alert: BatonClockSkew
        expr: |
          max by (job) (baton_cluster_server_clock_offset_seconds)
            - min by (job) (baton_cluster_server_clock_offset_seconds) > 2.5
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The servers' clocks are {{ $value | humanizeDuration }} apart."}

      - alert: BatonWindowsOverdue
        expr: max by (job) (baton_cluster_windows_overdue) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} planned windows should have opened."}

      - alert: BatonErasingLate
        expr: max by (job) (baton_cluster_erasing_late) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Deleted files may outlast erase-within."}

      - alert: BatonFreeingBehind
        expr: baton_release_lag_seconds > 3600
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind in freeing deleted files."}

      - alert: BatonSweepBehind
        expr: baton_sweep_lag_seconds > 6 * 3600 or baton_sweep_round_seconds > 7 * 86400
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has not searched some pieces for garbage for {{ $value | humanizeDuration }}."}

      # node_exporter has this from the file that baton backup create --metrics writes.
      - alert: BatonBackupIsOld
        expr: time() - max by (vault) (baton_backup_last_good_timestamp_seconds) > 2 * 24 * 3600
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The vault {{ $labels.vault }} has no good snapshot from the last two days."}
