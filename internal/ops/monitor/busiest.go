package monitor

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"baton.example/baton/internal/proto/api"
)

// WatchBusiest adds the load of the busiest buckets. It gives their ids, since the port has no authentication.
func (m *Monitor) WatchBusiest(busiest func() []api.BusyBucket) {
	ops := prometheus.NewDesc("baton_cluster_bucket_ops", "Queries and commits a second in one of the busiest buckets.", []string{"bucket_id"}, nil)
	m.registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		for _, b := range busiest() {
			out <- prometheus.MustNewConstMetric(ops, prometheus.GaugeValue, b.Ops, fmt.Sprint(b.ID))
		}
	}))
}
