package monitor

import (
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Syncs adds a histogram of the syncs in each directory, and returns what counts one there.
func (m *Monitor) Syncs(dirs []string) map[string]func(took time.Duration) {
	syncs := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "baton_dir_sync_seconds", Help: "How long the syncs of records and pieces have taken there.",
		Buckets: prometheus.ExponentialBuckets(250e-6, 4, 9),
	}, []string{"dir"})
	m.registry.MustRegister(syncs)
	counters := map[string]func(time.Duration){}
	for _, dir := range dirs {
		histogram := syncs.WithLabelValues(asLabel(dir))
		counters[dir] = func(took time.Duration) { histogram.Observe(took.Seconds()) }
	}
	return counters
}

// Calls is how the other servers answer one kind of call. It names only the slowest, since a series for each pair of
// servers would be a million in a large cluster.
type Calls struct {
	Kind    string
	Failing int
	Slowest string
	Wait    time.Duration // how long its next call is likely to take
}

// WatchPeers adds the metrics of a server's calls.
func (m *Monitor) WatchPeers(calls func() []Calls) {
	failing := prometheus.NewDesc("baton_peers_failing", "The servers that fail this server's calls, or leave them unanswered.", []string{"call"}, nil)
	slowest := prometheus.NewDesc("baton_peer_slowest_wait_seconds", "How long a call to the slowest server takes.", []string{"call", "peer"}, nil)
	m.registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		for _, c := range calls() {
			out <- prometheus.MustNewConstMetric(failing, prometheus.GaugeValue, float64(c.Failing), c.Kind)
			out <- prometheus.MustNewConstMetric(slowest, prometheus.GaugeValue, c.Wait.Seconds(), c.Kind, asLabel(c.Slowest))
		}
	}))
}

// WatchPushes adds what has become of gateways' pushes.
func WatchPushes[Outcome ~string](m *Monitor, counts func() map[Outcome]int64) {
	const help = "Gateways' pushes to this holder, by what has become of them."
	total := prometheus.NewDesc("baton_pushes_total", help, []string{"outcome"}, nil)
	m.registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		for outcome, n := range counts() {
			out <- prometheus.MustNewConstMetric(total, prometheus.CounterValue, float64(n), string(outcome))
		}
	}))
}

// WatchBackground adds the length of the queue for each class of background work.
func (m *Monitor) WatchBackground(waiting func() map[string]int) {
	queue := prometheus.NewDesc("baton_background_waiting", "The background tasks that wait for a turn.", []string{"class"}, nil)
	m.registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		for class, n := range waiting() {
			out <- prometheus.MustNewConstMetric(queue, prometheus.GaugeValue, float64(n), class)
		}
	}))
}

func asLabel(text string) string { return strings.ToValidUTF8(text, "?") }
