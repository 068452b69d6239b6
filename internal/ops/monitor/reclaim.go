package monitor

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Reclaiming is what a server has done to find and free garbage.
type Reclaiming struct {
	Tested, Noted                    int64
	Released                         int64
	SweepLag, SweepRound, ReleaseLag time.Duration
}

// WatchReclaiming adds the metrics of releases and of the sweep.
func (m *Monitor) WatchReclaiming(totals func() Reclaiming) {
	m.registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		send := func(kind prometheus.ValueType, name, help string, value float64) {
			out <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), kind, value)
		}
		t := totals()
		send(prometheus.CounterValue, "baton_sweep_pieces_total", "The pieces that the sweep has tested.", float64(t.Tested))
		send(prometheus.CounterValue, "baton_sweep_suspects_total", "Those that it has not found live.", float64(t.Noted))
		send(prometheus.GaugeValue, "baton_sweep_lag_seconds", "For how long it has had new pieces to test without catching up.", t.SweepLag.Seconds())
		send(prometheus.GaugeValue, "baton_sweep_round_seconds", "For how long it has not been through some group's old pieces.", t.SweepRound.Seconds())
		send(prometheus.GaugeValue, "baton_release_lag_seconds", "For how long dead blobs have been due to be freed.", t.ReleaseLag.Seconds())
		send(prometheus.CounterValue, "baton_released_blobs_total", "The dead blobs that this server has had dropped.", float64(t.Released))
	}))
}
