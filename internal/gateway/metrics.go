package gateway

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"baton.example/baton/client"
)

func newAnswers() *prometheus.CounterVec {
	opts := prometheus.CounterOpts{Name: "baton_gateway_answers_total", Help: "Answers to clients."}
	return prometheus.NewCounterVec(opts, []string{"status"})
}

func newStreamed() prometheus.Counter {
	const help = "Uploads that were too large to keep, or found no room."
	return prometheus.NewCounter(prometheus.CounterOpts{Name: "baton_gateway_streamed_total", Help: help})
}

func newSent() prometheus.Counter {
	return prometheus.NewCounter(prometheus.CounterOpts{Name: "baton_gateway_sent_bytes_total", Help: "Bytes of bodies sent to clients."})
}

// Held returns how many bytes of the budget are in use.
func (g *Gateway) Held() int64 { return g.memory.inUse() }

// Metrics returns the gateway's metrics.
func (g *Gateway) Metrics() []prometheus.Collector {
	held := prometheus.GaugeOpts{Name: "baton_gateway_held_bytes", Help: "Bytes of bodies in memory."}
	queued := prometheus.GaugeOpts{Name: "baton_gateway_queued_calls", Help: "Calls that wait for the gateway or the servers to catch up."}
	grace := prometheus.GaugeOpts{Name: "baton_gateway_grace_seconds", Help: "How much longer servers are given, since the gateway's own machine or link is slow."}
	metrics := []prometheus.Collector{
		prometheus.NewGaugeFunc(grace, func() float64 { return g.options.Client.Grace().Seconds() }),
		g.answers, g.streamed, g.sent, prometheus.NewGaugeFunc(held, func() float64 { return float64(g.Held()) }),
		prometheus.NewGaugeFunc(queued, func() float64 { return float64(g.queue.length() + g.reads.Load().Waiters) }),
	}
	count := func(name, help string, of func(client.Stats) uint64) {
		opts := prometheus.CounterOpts{Name: "baton_gateway_" + name + "_total", Help: help}
		value := func() float64 { return float64(of(g.options.Client.Stats())) }
		metrics = append(metrics, prometheus.NewCounterFunc(opts, value))
	}
	count("routed", "Calls whose owners were known.", func(s client.Stats) uint64 { return s.Routed })
	count("hedges", "Attempts made because an answer was late.", func(s client.Stats) uint64 { return s.Hedges })
	count("failovers", "Attempts made because a server failed.", func(s client.Stats) uint64 { return s.Failovers })
	count("resumes", "Downloads continued from another server.", func(s client.Stats) uint64 { return s.Resumes })
	return metrics
}

// Metrics returns those of the shared connections.
func (s *Shared) Metrics() []prometheus.Collector {
	opts := prometheus.GaugeOpts{Name: "baton_gateway_shared_connections", Help: "Connections to servers that carry many calls."}
	count := func(name, help string, n *atomic.Int64) prometheus.Collector {
		opts := prometheus.CounterOpts{Name: "baton_gateway_" + name + "_total", Help: help}
		return prometheus.NewCounterFunc(opts, func() float64 { return float64(n.Load()) })
	}
	return []prometheus.Collector{
		prometheus.NewGaugeFunc(opts, func() float64 { return float64(s.Connections()) }),
		count("direct_bytes", "Bytes of downloads that were read from their holders.", &s.direct),
		count("early_downloads", "Downloads whose bytes were fetched while their record was confirmed.", &s.early),
		count("repeated_downloads", "Downloads that were asked for again, since their holders did not supply the first blob.", &s.repeats),
		count("pushed_uploads", "Uploads whose blobs were pushed to their holders.", &s.pushed),
		count("wasted_uploads", "Those of them whose server has sent a blob on all the same.", &s.wasted),
	}
}
