package gateway

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"baton.example/baton/client"
)

func newAnswers() *prometheus.CounterVec {
	opts := prometheus.CounterOpts{Name: "baton_gateway_answers_total", Help: "Answers to clients."}
	return prometheus.NewCounterVec(opts, []string{"status"})
}

// Metrics serves the gateway's metrics to Prometheus.
func (g *Gateway) Metrics() http.Handler {
	registry := prometheus.NewRegistry()
	held := prometheus.GaugeOpts{Name: "baton_gateway_held_bytes", Help: "Bytes of bodies in memory."}
	registry.MustRegister(g.answers, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(held, func() float64 { return float64(g.memory.inUse()) }))
	count := func(name, help string, of func(client.Stats) uint64) {
		opts := prometheus.CounterOpts{Name: "baton_gateway_" + name + "_total", Help: help}
		value := func() float64 { return float64(of(g.options.Client.Stats())) }
		registry.MustRegister(prometheus.NewCounterFunc(opts, value))
	}
	count("routed", "Calls whose owners were known.", func(s client.Stats) uint64 { return s.Routed })
	count("hedges", "Attempts made because an answer was late.", func(s client.Stats) uint64 { return s.Hedges })
	count("failovers", "Attempts made because a server failed.", func(s client.Stats) uint64 { return s.Failovers })
	count("resumes", "Downloads continued from another server.", func(s client.Stats) uint64 { return s.Resumes })
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}
