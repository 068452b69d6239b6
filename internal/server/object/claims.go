package object

import (
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// A claim tells other writes about one that the bucket's count does not show yet. Claims are kept in memory by the owners
// of one of the bucket's routes. Each goes to two of them, so of any two writes at least one hears of the other.
const (
	// claimLife is how long a claim lasts unless it is renewed, and so how long a dead server's can hold room.
	claimLife    = 3 * time.Second
	claimRenewal = claimLife / 3
	claimTimeout = 2 * time.Second
	maxClaims    = 1 << 17
)

// claim asks for room, and holds it until the latch is opened.
// It returns at least the sum of the other writes' claims. If the keepers do not answer, the quota goes by the count alone.
func (s *Service) claim(bucket record.BucketID, g growth) (ended *env.Latch, rivals growth) {
	claim := wire.Claim{Bucket: bucket, ID: s.rt.Uint64(), Files: g.files, Bytes: g.bytes, Records: g.records}
	replies, _ := s.Records.AskOwners(keepersKey(bucket), wire.Request{Claim: &claim}, claimTimeout)
	for _, r := range replies {
		// Two keepers may know different claims, so their sums are added. Counting one twice only delays a write.
		rivals = rivals.plus(growthOf(r.Claimed))
	}
	ended = new(env.Latch)
	s.rt.Go(func() {
		for !ended.Wait(s.rt, claimRenewal) {
			s.tellKeepers(claim)
		}
		s.tellKeepers(wire.Claim{Bucket: claim.Bucket, ID: claim.ID})
	})
	return ended, rivals
}

// keepersKey is a key of the route whose owners keep a bucket's claims.
func keepersKey(bucket record.BucketID) record.Key { return record.Key{Bucket: bucket} }

func (s *Service) tellKeepers(claim wire.Claim) {
	r := s.Config().RouteOf(keepersKey(claim.Bucket))
	if r == nil {
		return
	}
	for _, id := range config.OwnersOf(r.Consulted(r.Last().Num)) {
		s.peers.Send(id, wire.Request{Claim: &claim}, claimTimeout, func(*wire.Reply, error) {})
	}
}

func growthOf(c *wire.Claim) growth { return growth{c.Files, c.Bytes, c.Records} }

// KeepClaim makes, renews or releases another server's claim, and answers with the sum of the bucket's other claims.
func (s *Service) KeepClaim(claim *wire.Claim) *wire.Reply {
	g := s.meters.claims.put(claim, s.rt.Elapsed())
	return &wire.Reply{Claimed: &wire.Claim{Files: g.files, Bytes: g.bytes, Records: g.records}}
}

// claimTable is the claims that this server keeps.
type claimTable struct {
	mu     sync.Mutex
	claims map[uint64]keptClaim
	totals map[record.BucketID]growth
	// queue has an element for each time that a claim was put, in order. Only a claim's last one ends it.
	queue []claimExpiry
}

// keptClaim stays after its release, with no growth, so that a late copy of the claim takes no room.
type keptClaim struct {
	bucket  record.BucketID
	growth  growth
	expires time.Duration
}

type claimExpiry struct {
	id uint64
	at time.Duration
}

func (t *claimTable) put(claim *wire.Claim, now time.Duration) (others growth) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.claims == nil {
		t.claims, t.totals = map[uint64]keptClaim{}, map[record.BucketID]growth{}
	}
	t.expire(now)
	next := keptClaim{claim.Bucket, growthOf(claim), now + claimLife}
	old, known := t.claims[claim.ID]
	if known && old.growth == (growth{}) {
		next.growth = growth{}
	}
	t.claims[claim.ID] = next
	t.queue = append(t.queue, claimExpiry{claim.ID, next.expires})
	t.add(claim.Bucket, next.growth.minus(old.growth))
	return t.totals[claim.Bucket].minus(next.growth)
}

func (t *claimTable) expire(now time.Duration) {
	for len(t.queue) > 0 && (t.queue[0].at <= now || len(t.queue) >= maxClaims) {
		due := t.queue[0]
		t.queue = t.queue[1:]
		if kept := t.claims[due.id]; kept.expires == due.at {
			t.add(kept.bucket, growth{}.minus(kept.growth))
			delete(t.claims, due.id)
		}
	}
}

func (t *claimTable) add(bucket record.BucketID, g growth) {
	t.totals[bucket] = t.totals[bucket].plus(g)
	if t.totals[bucket] == (growth{}) {
		delete(t.totals, bucket)
	}
}
