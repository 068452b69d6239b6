package monitor

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Expired is a server's lifecycle.Totals.
type Expired struct{ Files, Versions, VersionBytes, Uploads, Overdue atomic.Int64 }

// WatchExpiry adds what lifecycle rules have done on this server.
func (m *Monitor) WatchExpiry(e *Expired) {
	count := func(name, help string, n *atomic.Int64) {
		m.registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help},
			func() float64 { return float64(n.Load()) }))
	}
	count("baton_expired_files_total", "The current files that lifecycle rules have deleted.", &e.Files)
	count("baton_expired_versions_total", "The versions and delete markers that they have removed.", &e.Versions)
	count("baton_expired_version_bytes_total", "The size of those versions.", &e.VersionBytes)
	count("baton_expired_uploads_total", "The uploads that lifecycle rules have aborted.", &e.Uploads)
	m.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "baton_expiry_overdue_seconds", Help: "For how long the oldest file or version has been due, among those that the rules are working on or could not remove.",
	}, func() float64 { return time.Duration(e.Overdue.Load()).Seconds() }))
}
