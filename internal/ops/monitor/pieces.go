package monitor

import (
	"github.com/prometheus/client_golang/prometheus"

	"baton.example/baton/internal/proto/wire"
)

// Pieces are totals over a server's groups.
type Pieces struct {
	Pieces, Bytes, Missing      int64
	Unfinished                  int64
	FetchedPieces, FetchedBytes int64
}

// WatchPieces adds the metrics of a server's pieces, of their repair, and of each of its disks.
func (m *Monitor) WatchPieces(totals func() Pieces, disks func() []wire.DiskState) {
	m.registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		send := func(kind prometheus.ValueType, name, help string, value int64, labels prometheus.Labels) {
			out <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), kind, float64(value))
		}
		const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
		t := totals()
		send(gauge, "baton_pieces", "The pieces of blobs that this server holds.", t.Pieces, nil)
		send(gauge, "baton_pieces_bytes", "Their size.", t.Bytes, nil)
		send(gauge, "baton_pieces_missing", "The pieces that it knows of and lacks.", t.Missing, nil)
		send(gauge, "baton_groups_unfinished", "Its groups in which it has not finished the latest epoch.", t.Unfinished, nil)
		send(counter, "baton_repair_pieces_total", "The pieces that repair has fetched.", t.FetchedPieces, nil)
		send(counter, "baton_repair_bytes_total", "Their size.", t.FetchedBytes, nil)
		for _, d := range disks() {
			dir := prometheus.Labels{"dir": d.Dir}
			send(gauge, "baton_dir_capacity_bytes", "The size of the directory's file system.", d.Capacity, dir)
			send(gauge, "baton_dir_used_bytes", "What pieces take there.", d.Used, dir)
			send(gauge, "baton_dir_room_bytes", "How many more bytes of pieces it takes.", d.Room, dir)
			send(gauge, "baton_dir_failed", "1 if it is out of use until the next start.", int64(oneIf(d.Problem != "")), dir)
		}
	}))
}
