package backup

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Freshness says how far a vault is behind its cluster.
type Freshness struct {
	// Snapshot is the newest that is complete and had no failure, if there is one.
	Snapshot   string    `json:"snapshot,omitempty"`
	Began      time.Time `json:"began,omitzero"`
	Unfinished int       `json:"unfinished"` // runs
}

// FreshnessOf takes the result of Vault.List.
func FreshnessOf(list []Snapshot) (f Freshness) {
	for _, s := range list {
		if !s.Complete {
			f.Unfinished++
		} else if s.Failed == 0 {
			f.Snapshot, f.Began = s.Name, s.Time
		}
	}
	return f
}

// WriteMetrics replaces a file for node_exporter's textfile collector. The age of the last good snapshot follows from
// a timestamp, so it goes on rising when the job has stopped.
func (v *Vault) WriteMetrics(path string, list []Snapshot) error {
	registry := prometheus.NewRegistry()
	gauge := func(name, help string) prometheus.Gauge {
		g := prometheus.NewGauge(prometheus.GaugeOpts{
			Name: name, Help: help, ConstLabels: prometheus.Labels{"vault": v.bucket},
		})
		registry.MustRegister(g)
		return g
	}
	lastGood := gauge("baton_backup_last_good_timestamp_seconds",
		"When the newest snapshot began that is complete and had no failure, or 0.")
	unfinished := gauge("baton_backup_unfinished_runs", "Runs that are under way, or wait to be resumed or abandoned.")
	fresh := FreshnessOf(list)
	unfinished.Set(float64(fresh.Unfinished))
	if fresh.Snapshot != "" {
		lastGood.Set(float64(fresh.Began.Unix()))
	}
	return prometheus.WriteToTextfile(path, registry)
}
