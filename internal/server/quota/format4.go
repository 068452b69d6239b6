package quota

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// This file keeps quotas beside programs of format 4, and goes when none can be a peer.
//
// Such a program tells the owners of a bucket's first route of each hold, and they keep it in memory. So until
// the format is 5 a write tells them too, and an owner of this program turns what it is told into a hold of
// its own.
// Such a program also trusts an owner's count without a proof. So this one answers it only with a proven count.

// oldHoldLife is how long a program of format 4 goes by a hold that it has not renewed.
const oldHoldLife = 3 * time.Second

// oldHolds is the sum of the holds that owners of format 4 keep.
type oldHolds struct{ most, adds weight }

func oldHoldsIn(h *wire.OldHold) oldHolds {
	most := weight{Files: h.Files, Bytes: h.Bytes, Records: h.Records}
	return oldHolds{most, most.Minus(weight{Files: h.FreesFiles, Bytes: h.FreesBytes, Records: h.FreesRecords})}
}

func (o oldHolds) plus(h record.Hold) oldHolds {
	most := whole(h.Name, h.Size)
	return oldHolds{o.most.Plus(most), o.adds.Plus(h.Adds.Min(most))}
}

func (o oldHolds) message(k record.Key, id uint64) *wire.OldHold {
	frees := o.most.Minus(o.adds)
	return &wire.OldHold{
		Bucket: k.Bucket, Name: k.Name, ID: id, Files: o.most.Files, Bytes: o.most.Bytes, Records: o.most.Records,
		FreesFiles: frees.Files, FreesBytes: frees.Bytes, FreesRecords: frees.Records,
	}
}

// tellFormat4 announces the write's hold in the old way, and renews that until releaseOld. It returns the other holds.
func (c *Charge) tellFormat4() (others oldHolds, err error) {
	s, first := c.service, record.Key{Bucket: c.bucket}
	if s.records.Config().Format >= format.Five {
		return others, nil
	}
	if c.releaseOld != nil {
		c.releaseOld(!c.sent.IsZero())
	}
	id, ended := s.rt.Uint64(), new(env.Latch)
	req := wire.Request{OldHold: others.plus(c.hold).message(c.key(), id)}
	req.OldHold.Stored = true
	replies, err := s.records.AskOwners(first, req, askTimeout)
	for _, reply := range replies {
		its := oldHoldsIn(reply.OldHolds)
		others = oldHolds{others.most.Plus(its.most), others.adds.Plus(its.adds)}
	}
	s.rt.Go(func() {
		for !ended.Wait(s.rt, oldHoldLife/3) {
			_, _ = s.records.AskOwners(first, req, askTimeout) // a hold that lapses is settled above its ceiling
		}
	})
	c.releaseOld = func(inDoubt bool) {
		ended.Open()
		r, release := s.records.Config().RouteOf(first), &wire.OldHold{Bucket: first.Bucket, ID: id}
		if inDoubt || r == nil {
			return
		}
		for _, owner := range config.OwnersOf(r.Consulted(r.Last().Num)) {
			s.peers.Send(owner, wire.Request{OldHold: release}, askTimeout, func(*wire.Reply, error) {})
		}
	}
	return others, err
}

// keepOldHold makes, renews or releases a hold for a program of format 4, and answers with the sum of the others.
func (s *Service) keepOldHold(old *wire.OldHold) *wire.Reply {
	m, asked, others := s.meterOf(old.Bucket), oldHoldsIn(old), oldHolds{}
	if m != nil && asked == (oldHolds{}) {
		m.drop(old.ID)
	}
	if old.Stored || asked == (oldHolds{}) {
		return &wire.Reply{OldHolds: &wire.OldHold{}}
	}
	h := record.Hold{ID: old.ID, Name: old.Name, Size: old.Bytes, Adds: asked.adds}
	h.Ceiling, h.Config = s.ceiling(record.Key{Bucket: old.Bucket, Name: old.Name}, record.Ballot{}, oldHoldLife)
	if m == nil || !m.set(entry{h, left}) {
		return wire.Fail(errNoRoomYet)
	}
	if err := m.storing.Await(s.rt, m.store).err; err != nil {
		return wire.Fail(err)
	}
	r := m.reading.Await(s.rt, m.read)
	if r == nil {
		return wire.Fail(errNoRoomYet)
	}
	counted := map[uint64]bool{h.ID: true} // each owner that is told of a hold stores it
	for _, other := range r.holds {
		if !counted[other.ID] {
			others, counted[other.ID] = others.plus(other), true
		}
	}
	return &wire.Reply{OldHolds: others.message(record.Key{}, 0)}
}

// measure answers a program of format 4 as if this server held each bucket whole, and had missed nothing.
func (s *Service) measure(req *wire.Measure) *wire.Reply {
	census, reply := &census{Service: s, buckets: req.Buckets}, &wire.Reply{}
	census.take(func(c count) bool { return c.current })
	for _, id := range req.Buckets {
		c := census.of(id)
		if !c.current {
			continue
		}
		held := wire.Held{Bucket: id, Files: c.most.Files, Bytes: c.most.Bytes, Parts: partsIn(c.most), Share: 1}
		for _, r := range census.routes[id] {
			if slices.Contains(config.OwnersOf(r.windows), s.peers.Self) {
				reach, w := wire.Reach{Route: r.ID, Window: r.under.Window}, r.count.most
				held.Routes = append(held.Routes, reach)
				held.Counts = append(held.Counts,
					wire.HeldRoute{Reach: reach, Files: w.Files, Bytes: w.Bytes, Parts: partsIn(w)})
			}
		}
		reply.Held = append(reply.Held, held)
	}
	if len(reply.Held) == 0 {
		return wire.Fail(errNoRoomYet)
	}
	return reply
}

func partsIn(w weight) int64 { return w.Records - w.Files }
