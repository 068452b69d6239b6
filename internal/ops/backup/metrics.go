package backup

import "github.com/prometheus/client_golang/prometheus"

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
	for _, s := range list {
		if !s.Complete {
			unfinished.Inc()
		} else if s.Failed == 0 {
			lastGood.Set(float64(s.Time.Unix()))
		}
	}
	return prometheus.WriteToTextfile(path, registry)
}
