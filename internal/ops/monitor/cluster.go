package monitor

import (
	"cmp"
	"math"

	"github.com/prometheus/client_golang/prometheus"

	"baton.example/baton/internal/proto/api"
)

// WatchCluster adds the metrics of the whole cluster. status returns nil unless this process is the controller,
// so each of them has one source at a time.
func (m *Monitor) WatchCluster(status func() *api.Status) {
	m.registry.MustRegister(clusterCollector(status))
}

type clusterCollector func() *api.Status

// Describe sends nothing, which tells the registry that the set of metrics varies.
func (clusterCollector) Describe(chan<- *prometheus.Desc) {}

func (status clusterCollector) Collect(out chan<- prometheus.Metric) {
	gauge := func(name, help string, labels ...string) func(float64, ...string) {
		desc := prometheus.NewDesc(name, help, labels, nil)
		return func(value float64, labels ...string) {
			metric, err := prometheus.NewConstMetric(desc, prometheus.GaugeValue, value, labels...)
			if err == nil { // else a name is not UTF-8
				out <- metric
			}
		}
	}
	s := status()
	gauge("baton_controller", "1 on the control member that leads.")(oneIf(s != nil))
	if s == nil {
		return
	}
	gauge("baton_cluster_config_version", "The newest config.")(float64(s.Version))
	gauge("baton_cluster_buckets", "Buckets.")(float64(s.Buckets))
	routes := gauge("baton_cluster_routes", "Routes, by the state of their last fixed window.", "state")
	routes(float64(s.Routes.Fixed), string(api.Fixed))
	routes(float64(s.Routes.Open), string(api.Open))
	routes(float64(s.Routes.Settled), string(api.Settled))
	routes(float64(s.Routes.Complete), string(api.Complete))
	gauge("baton_cluster_routes_planned", "Routes with a window that is not yet fixed.")(float64(s.Routes.Planned))
	gauge("baton_cluster_routes_short", "Routes not known to have three copies on servers that are up and have room.")(float64(s.Routes.Short))
	gauge("baton_cluster_routes_full", "Routes that refuse new files for lack of space.")(float64(s.Routes.Full))
	gauge("baton_cluster_routes_lent", "Routes with a stand-in for an owner.")(float64(s.Routes.Lent))
	gauge("baton_cluster_routes_exposed", "Routes that serve, and that one more fault could stop.")(float64(s.Routes.Exposed))
	gauge("baton_cluster_routes_crowded", "Routes with two owners in one zone, though another zone has none.")(float64(s.Routes.Crowded))
	gauge("baton_cluster_routes_resumable", "Routes that wait for `baton resume`.")(float64(s.Stopped.ForResume.Routes))
	gauge("baton_cluster_routes_refusing", "Routes without a quorum.")(float64(s.Routes.Refusing))
	gauge("baton_cluster_routes_migrating", "Routes that may still have bytes in format 1.")(float64(s.Routes.Migrating))
	gauge("baton_cluster_groups", "Groups, in which the files' bytes live.")(float64(s.Groups.Total))
	gauge("baton_cluster_groups_writable", "Open groups with two holders that are up and have room.")(float64(s.Groups.Writable))
	gauge("baton_cluster_groups_incomplete", "Groups whose latest epoch is not complete.")(float64(s.Groups.Incomplete))
	gauge("baton_cluster_groups_short", "Groups not known to have three whole copies and every shard on servers that are up.")(float64(s.Groups.Short))
	gauge("baton_cluster_groups_unreadable", "Groups of which too few members are up.")(float64(s.Groups.Unreadable))
	gauge("baton_cluster_groups_crowded", "Groups with two copies in one zone, though another zone has none.")(float64(s.Groups.Crowded))
	stuck := gauge("baton_cluster_groups_stuck", "Groups that the controller cannot heal by itself.", "cause")
	stuck(float64(s.Groups.TwoFaults), "two_faults")
	stuck(float64(s.Groups.NoSuccessor), "no_successor")
	gauge("baton_cluster_file_bytes", "The size of all blobs and records.")(float64(s.Storage.FileBytes))
	gauge("baton_cluster_coded_bytes", "The size of the blobs that are coded.")(float64(s.Storage.CodedBytes))
	gauge("baton_cluster_stored_bytes", "The size of all their copies and shards.")(float64(s.Storage.StoredBytes))
	gauge("baton_cluster_coding_backlog_bytes", "About how much is due for coding and still in copies.")(float64(s.Storage.BacklogBytes))
	gauge("baton_cluster_coding_overdue_seconds", "For how long the oldest of that has been due, in the groups that have the servers to code.")(s.Storage.Overdue.Seconds())
	gauge("baton_cluster_failures_tolerated", "How many more servers may fail without the loss of a file, or -1 while one cannot be read.")(float64(s.Storage.FailuresTolerated))
	gauge("baton_cluster_repair_left_bytes", "What holders have yet to fetch or rebuild.")(float64(s.Storage.Repair.BytesLeft))
	gauge("baton_cluster_repair_bytes_per_second", "How fast that has lately shrunk.")(float64(s.Storage.Repair.BytesPerSecond))
	gauge("baton_cluster_repair_left_seconds", "How long the rest will take at that rate, or 0.")(s.Storage.Repair.TimeLeft.Seconds())
	gauge("baton_cluster_files_lost", "Files that were found lost, and have not been deleted or replaced since.")(float64(s.Lost))
	gauge("baton_cluster_garbage_bytes", "About what deleted and replaced files take on all disks while they wait out grace.")(float64(s.Garbage))
	gauge("baton_cluster_floor_age_seconds", "The age of the oldest floor. Nothing newer has been swept there.")(s.FloorAge.Seconds())
	gauge("baton_cluster_erasing_late", "1 while deleted files may outlast erase-within.")(oneIf(s.Erasing.Late()))
	gauge("baton_cluster_mass_outage", "1 while so many servers are down that none is replaced.")(oneIf(s.MassOutage))
	standby := cmp.Or(s.Standby, &api.Standby{Lag: new(0.0)})
	lag := *cmp.Or(standby.Lag, new(math.Inf(1)))
	gauge("baton_cluster_standby", "1 at a standby site.")(oneIf(s.Standby != nil))
	gauge("baton_cluster_standby_lag_seconds", "A standby has every write older than this. +Inf if unknown.")(lag)
	gauge("baton_cluster_standby_owed_files", "Files that its workers have failed to copy.")(float64(standby.OwedFiles))
	gauge("baton_cluster_standby_alarms", "Breaks and missing secrets.")(float64(len(standby.Alarms())))
	overdue := 0
	for _, p := range s.Plans {
		overdue += p.Overdue
	}
	gauge("baton_cluster_windows_overdue", "Planned windows whose start has passed.")(float64(overdue))

	up := gauge("baton_cluster_server_up", "0 once a server has not been heard from.", "server", "zone")
	slow := gauge("baton_cluster_server_slow", "1 while a server's process, link or disk is far slower than the others'.", "server", "zone")
	roundTrip := gauge("baton_cluster_server_round_trip_seconds", "How long its peers wait for an answer that needs no work.", "server", "zone")
	full := gauge("baton_cluster_server_full", "1 while a server is full, or has yet to fetch what it missed while it was.", "server", "zone")
	offset := gauge("baton_cluster_server_clock_offset_seconds", "How far a server's clock is ahead of the cluster's time.", "server", "zone")
	owned := gauge("baton_cluster_server_routes", "The routes whose last fixed window a server owns.", "server", "zone")
	lent := gauge("baton_cluster_server_lent_routes", "The routes in which a server has a stand-in.", "server", "zone")
	borrowed := gauge("baton_cluster_server_borrowed_routes", "The routes in which it is a stand-in.", "server", "zone")
	pieceBytes := gauge("baton_cluster_server_piece_bytes", "The size of the pieces that a server holds.", "server", "zone")
	missing := gauge("baton_cluster_server_missing_pieces", "The pieces that a server knows of and has yet to fetch.", "server", "zone")
	failed := gauge("baton_cluster_server_failed_disks", "A server's disks that are out of use.", "server", "zone")
	room := gauge("baton_cluster_server_room_ratio", "The share of a server's fullest working disk that pieces may still take.", "server", "zone")
	oldBytes := gauge("baton_cluster_server_format1_bytes", "What a server has yet to migrate from format 1.", "server", "zone")
	oldStuck := gauge("baton_cluster_server_format1_stuck_files", "The files that it has failed to migrate in its last pass.", "server", "zone")
	for _, v := range s.Servers {
		old := cmp.Or(v.Old, &api.OldBytes{})
		oldBytes(float64(old.Bytes), v.Name, v.Zone)
		oldStuck(float64(old.Stuck), v.Name, v.Zone)
		pieceBytes(float64(v.PieceBytes), v.Name, v.Zone)
		missing(float64(v.MissingPieces), v.Name, v.Zone)
		failed(float64(v.FailedDisks()), v.Name, v.Zone)
		room(leastRoom(v.Disks), v.Name, v.Zone)
		up(oneIf(v.Health != api.Down), v.Name, v.Zone)
		full(oneIf(v.MissesFiles() && (v.Full || v.CatchingUp)), v.Name, v.Zone)
		slow(oneIf(v.Slow), v.Name, v.Zone)
		roundTrip(v.RoundTrip.Seconds(), v.Name, v.Zone)
		owned(float64(v.Routes), v.Name, v.Zone)
		lent(float64(v.Lent), v.Name, v.Zone)
		borrowed(float64(v.Borrowed), v.Name, v.Zone)
		if v.Health == api.Up {
			offset(v.ClockOffset.Seconds(), v.Name, v.Zone)
		}
	}
}

func leastRoom(disks []api.Disk) float64 {
	least := 1.0
	for _, d := range disks {
		if d.Problem == "" && !d.Retiring && d.Capacity > 0 {
			least = min(least, float64(d.Room)/float64(d.Capacity))
		}
	}
	return least
}
