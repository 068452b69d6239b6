package owner

import (
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/env"
)

type slowIndex struct {
	disk.Index
	rig *rig
}

func (x slowIndex) wait() {
	if x.rig.readTime > 0 {
		env.Sleep(x.rig.process, x.rig.readTime)
	}
}

func (x slowIndex) Get(key []byte, use func([]byte)) error {
	x.wait()
	return x.Index.Get(key, use)
}

func (x slowIndex) Range(from, to []byte) disk.Range {
	x.wait()
	return x.Index.Range(from, to)
}

func TestReadsOfTheStoreTakeTurnsByBucket(t *testing.T) {
	const readTime = 10 * time.Millisecond
	query := func(r *rig, k record.Key) *wire.Request {
		route := r.config.RouteOf(k)
		return &wire.Request{Query: &wire.Query{Under: wire.NewUnder(route, route.Last()), Key: k}}
	}
	list := func(r *rig, k record.Key) *wire.Request {
		return &wire.Request{List: &wire.List{Routes: []wire.Under{query(r, k).Query.Under}, Limit: pageRows, Files: pageRows, Tombstones: true}}
	}
	light, heavy := record.Key{Bucket: 2, Name: "k"}, key("k")
	for name, c := range map[string]struct {
		flood int
		each  func(*rig, record.Key) *wire.Request
		last  func(*rig) *wire.Request
		want  wire.Status
	}{
		"another bucket's query":   {20 * lookUpsAtOnce, query, func(r *rig) *wire.Request { return query(r, light) }, wire.OK},
		"another bucket's listing": {20, list, func(r *rig) *wire.Request { return list(r, light) }, wire.OK},
		"a query beside listings":  {20, list, func(r *rig) *wire.Request { return query(r, heavy) }, wire.OK},
		"a round that has begun": {20 * lookUpsAtOnce, query, func(r *rig) *wire.Request {
			req := query(r, heavy)
			req.Query.Intent, req.Query.Ballot, req.Left = wire.Turn, record.Ballot{Window: 1, Counter: 1}, time.Millisecond
			return req
		}, wire.OK},
		"a query that expires": {20 * lookUpsAtOnce, query, func(r *rig) *wire.Request {
			req := query(r, heavy)
			req.Left = readTime
			return req
		}, wire.NotReady},
		"a listing that expires": {20, list, func(r *rig) *wire.Request {
			req := list(r, heavy)
			req.Left = readTime
			return req
		}, wire.NotReady},
	} {
		r, ended := newRig(t), 0
		r.change(config.Delta{CreateBuckets: []config.NewBucket{{Name: "light", Owners: config.Owners{1, 2, 3}}}})
		var m wire.Mux
		r.Register(&m)
		r.do(func() { m.Handle(query(r, key("first"))) })
		r.readTime = readTime
		for i := range c.flood {
			r.process.Go(func() {
				m.Handle(c.each(r, key(fmt.Sprint(i))))
				ended++
			})
		}
		r.world.Run(readTime / 10)
		var reply *wire.Reply
		r.do(func() { reply = m.Handle(c.last(r)) })
		if reply.Status != c.want || ended > c.flood/3 {
			t.Errorf("%s: %v, once %d of %d had ended", name, reply.Status, ended, c.flood)
		}
	}
}
