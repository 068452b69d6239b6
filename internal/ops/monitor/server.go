package monitor

import (
	"baton.example/baton/internal/proto/config"
)

// Disk is what is watched of a server's store.
type Disk interface {
	Usage() (used, free int64)
	Full() bool
	Scrubbing() []Scrubbing
}

// WatchDisk adds the metrics of a server's store.
func (m *Monitor) WatchDisk(d Disk) {
	m.gauge("baton_disk_used_bytes", "What records and pieces take on all of the server's disks.", func() float64 { used, _ := d.Usage(); return float64(used) })
	m.gauge("baton_disk_free_bytes", "What is still free there.", func() float64 { _, free := d.Usage(); return float64(free) })
	m.gauge("baton_disk_full", "1 while the server refuses new files.", func() float64 { return oneIf(d.Full()) })
	m.watchScrubbing(d.Scrubbing)
}

// WatchRecords adds how many files a server has the records of.
func (m *Monitor) WatchRecords(files func() int64) {
	m.gauge("baton_records_files", "Files whose records are on this server. It shows how a move is getting on.",
		func() float64 { return float64(files()) })
}

// WatchConfig adds the version of the config that a server works from.
func (m *Monitor) WatchConfig(current func() *config.Config) {
	m.gauge("baton_config_version", "The newest config that this server has.", func() float64 { return float64(current().Version) })
}
