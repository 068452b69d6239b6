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
		if load, news := o.load(id, period, strainEach, all); news {
			loads = append(loads, load)
		}
	}
	return loads
}

func (o *Owner) load(id config.RouteID, period time.Duration, strainEach float64, all bool) (load wire.RouteLoad, news bool) {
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
		Route: id, Files: int64(float64(files) * share), Bytes: int64(float64(bytes) * share),
		Records: int64(float64(o.Store.RecordBytes(h.Span.Bucket)) * share), Strain: float32(min(strainEach*float64(h.served), 1)),
	}
	load.Ops, news = h.drift.add(h.served, period, h.reported.Ops)
	h.served = 0
	if o.Store.Erasing(h.Span.Bucket) {
		load.Files, load.Bytes, load.Records = h.reported.Files, h.reported.Bytes, h.reported.Records
	}
	const noticeableSize, noticeableStrain = 0.02, 0.03
	was := h.reported
	differs := func(a, b int64) bool { return differ(float64(a), float64(b), noticeableSize) }
	resized := differs(load.Files, was.Files) || differs(load.Bytes, was.Bytes) || differs(load.Records, was.Records)
	news = news || all || was.Route == 0 || resized || math.Abs(float64(load.Strain-was.Strain)) > noticeableStrain
	if news {
		h.reported, h.drift = load, drift{}
	}
	return load, news
}

func differ(a, b, byShare float64) bool { return math.Abs(a-b) > byShare*max(a, b) }
