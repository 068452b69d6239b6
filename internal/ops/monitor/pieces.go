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
	ShardBytes, DueBytes        int64
	CodedBlobs, CodedBytes      int64
	RebuiltShards               int64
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
		send(counter, "baton_repair_rebuilt_shards_total", "The shards that it has computed, for itself or for others.",
			t.RebuiltShards, nil)
		send(gauge, "baton_shards_bytes", "The part of baton_pieces_bytes that is in shards.", t.ShardBytes, nil)
		send(gauge, "baton_coding_due_bytes", "About how much it has in copies that are due for coding.", t.DueBytes, nil)
		send(counter, "baton_coded_blobs_total", "The blobs that it has turned into shards.", t.CodedBlobs, nil)
		send(counter, "baton_coded_bytes_total", "Their size.", t.CodedBytes, nil)
		for _, d := range disks() {
			dir := prometheus.Labels{"dir": d.Dir}
			send(gauge, "baton_dir_capacity_bytes", "The size of the directory's file system.", d.Capacity, dir)
			send(gauge, "baton_dir_used_bytes", "What pieces take there.", d.Used, dir)
			send(gauge, "baton_dir_room_bytes", "How many more bytes of pieces it takes.", d.Room, dir)
			send(gauge, "baton_dir_failed", "1 if it is out of use until the next start.", int64(oneIf(d.Problem != "")), dir)
		}
	}))
}

// Scrubbing is what has been checked in one directory since the start, and what was found damaged there.
type Scrubbing struct {
	Dir            string
	Bytes, Damaged int64
	// Progress is how far the present pass has got, from 0 to 1.
	Progress float64
}

// watchScrubbing adds the metrics of damage, and of the search for it.
func (m *Monitor) watchScrubbing(dirs func() []Scrubbing) {
	m.registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		for _, d := range dirs() {
			send := func(kind prometheus.ValueType, name, help string, value float64) {
				out <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, prometheus.Labels{"dir": d.Dir}), kind, value)
			}
			send(prometheus.CounterValue, "baton_dir_damaged_pieces_total", "The pieces that were found damaged or cut off there.", float64(d.Damaged))
			send(prometheus.CounterValue, "baton_dir_scrubbed_bytes_total", "What the scrubber has read there.", float64(d.Bytes))
			send(prometheus.GaugeValue, "baton_dir_scrub_progress_ratio", "How far its present pass has got.", d.Progress)
		}
	}))
}
