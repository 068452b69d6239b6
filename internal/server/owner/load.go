package owner

import (
	"math"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// Loads returns the routes' sizes, and their traffic over the period since the last call:
// for all routes, or for those that have changed noticeably since they were last returned.
// busy, if set, returns the share of its cores that the server has wanted. The routes' strain divides that by their traffic.
func (o *Owner) Loads(period time.Duration, all bool, busy func() float64) []wire.RouteLoad {
	var loads []wire.RouteLoad
	var strainEach float64
	if served := o.served.Swap(0); served > 0 && busy != nil {
		strainEach = busy() / float64(served)
	}
	for _, id := range o.Held() {
		if load, news := o.load(id, period, strainEach); load.Route != 0 && (news || all) {
			loads = append(loads, load)
		}
	}
	return loads
}

func (o *Owner) load(id config.RouteID, period time.Duration, strainEach float64) (load wire.RouteLoad, news bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	h := o.held.Get(id)
	if h == nil {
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
		Records: int64(float64(o.Store.RecordBytes(h.Span.Bucket)) * share), Strain: float32(min(strainEach*float64(h.served), 1)),
	}
	h.served = 0
	if o.Store.Erasing(h.Span.Bucket) {
		load.Files, load.Bytes, load.Records = h.reported.Files, h.reported.Bytes, h.reported.Records
	}
	const noticeableOps, noticeableStrain = 10, 0.03
	was := h.reported
	news = was.Route == 0 || differ(float64(load.Files), float64(was.Files), 0.02) || differ(float64(load.Bytes), float64(was.Bytes), 0.02) ||
		differ(float64(load.Records), float64(was.Records), 0.02) || differ(load.Ops, was.Ops, 0.2) && math.Abs(load.Ops-was.Ops) > noticeableOps ||
		math.Abs(float64(load.Strain-was.Strain)) > noticeableStrain || load.Ops == 0 && was.Ops > 0
	if news {
		h.reported = load
	}
	return load, news
}

func differ(a, b, byShare float64) bool { return math.Abs(a-b) > byShare*max(a, b) }
