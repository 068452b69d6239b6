package owner

import (
	"math"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// Loads returns the routes' sizes, and their traffic over the period since the last call:
// for all routes, or for those that have changed noticeably since they were last returned.
func (o *Owner) Loads(period time.Duration, all bool) []wire.RouteLoad {
	var loads []wire.RouteLoad
	for _, id := range o.Held() {
		if load, news := o.load(id, period); load.Route != 0 && (news || all) {
			loads = append(loads, load)
		}
	}
	return loads
}

func (o *Owner) load(id config.RouteID, period time.Duration) (load wire.RouteLoad, news bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	h, ok := o.held.Get(id)
	if !ok {
		return load, false
	}
	// The store counts by bucket. Hashes are uniform, so a route has its share of the hashes held here.
	var held float64
	for _, sibling := range o.buckets[h.Span.Bucket] {
		held += sibling.Span.Share()
	}
	share := h.Span.Share() / held
	files, bytes := o.Store.Size(h.Span.Bucket)
	load = wire.RouteLoad{
		Route: id, Files: int64(float64(files) * share), Bytes: int64(float64(bytes) * share), Ops: float64(h.served) / period.Seconds(),
		Records: int64(float64(o.Store.RecordBytes(h.Span.Bucket)) * share),
	}
	h.served = 0
	if o.Store.Erasing(h.Span.Bucket) {
		load.Files, load.Bytes, load.Records = h.reported.Files, h.reported.Bytes, h.reported.Records
	}
	const noticeableOps = 10
	was := h.reported
	news = was.Route == 0 || differ(float64(load.Files), float64(was.Files), 0.02) || differ(float64(load.Bytes), float64(was.Bytes), 0.02) ||
		differ(float64(load.Records), float64(was.Records), 0.02) || differ(load.Ops, was.Ops, 0.2) && math.Abs(load.Ops-was.Ops) > noticeableOps
	if news {
		h.reported = load
	}
	return load, news
}

func differ(a, b, byShare float64) bool { return math.Abs(a-b) > byShare*max(a, b) }
