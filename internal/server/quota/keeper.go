package quota

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/sys/env"
)

const (
	maxClaims = 1 << 17
	// claimCheck is how often a keeper looks for claims to pass on or settle, and settlers how many of those it settles at once.
	claimCheck = 50 * time.Millisecond
	settlers   = 16
	// settleTries bounds the tries at one key, each claimLife after the last.
	settleTries = 200
)

var errClaimsForgotten = errors.New("this server has just started, and may have forgotten claims that still hold")

// KeepClaim makes, renews or releases another server's claim, and answers with the sum of the bucket's other claims.
func (s *Service) KeepClaim(claim *wire.Claim) *wire.Reply {
	up := s.rt.Elapsed()
	others, first := s.meters.claims.put(claim, up)
	if first {
		s.rt.Go(s.watchClaims)
	}
	if b := s.records.Config().Bucket(claim.Bucket); up < claimLife && (b == nil || !s.records.Within(up, b.Created)) {
		return wire.Fail(errClaimsForgotten)
	}
	return &wire.Reply{Claimed: others.claimOn(record.Key{}, 0)}
}

// watchClaims runs while this server keeps any claim.
func (s *Service) watchClaims() {
	table := &s.meters.claims
	for more := true; more; more = table.keepWatching() {
		env.Sleep(s.rt, claimCheck)
		for _, claim := range table.toPassOn(s.handover) {
			s.tellKeepers(claim)
		}
		if lapsed := table.lapsed(s.rt.Elapsed()); len(lapsed) > 0 {
			s.rt.Go(func() { env.Each(s.rt, lapsed, settlers, s.settleClaim) })
		}
	}
}

// handover returns the keepers to which a bucket's claims are moving, or none. A claim's own server may be too slow to tell them.
func (s *Service) handover(bucket record.BucketID) config.Owners {
	r := s.records.Config().RouteOf(keepersKey(bucket))
	if r == nil || r.Last().Owners.Has(s.peers.Self) && r.Last().Owners == r.Window(r.Settled).Owners {
		return config.Owners{}
	}
	return r.Last().Owners
}

func (s *Service) settleClaim(c keptClaim) {
	err := s.records.Displace(c.key, record.Ballot{}, claimTimeout)
	s.meters.claims.tried(c, err == nil || errors.Is(err, coord.ErrNoSuchBucket), s.rt.Elapsed())
}

// claimTable is the claims that this server keeps.
type claimTable struct {
	mu     sync.Mutex
	claims map[uint64]keptClaim
	totals map[record.BucketID]demand
	// replacing has the claims that add nothing.
	replacing map[record.BucketID]map[uint64]keptClaim
	arrivals  uint64
	// queue has an element for each time that a claim was put, in order. Only a claim's last one ends it.
	queue   []claimExpiry
	watched bool
}

// keptClaim stays after its release, with no demand and no name, so that a late copy of the claim takes no room.
type keptClaim struct {
	claimExpiry
	key     record.Key
	demand  demand
	arrival uint64
	tries   int
	// passedOn are the last new keepers that this server has told of the claim.
	passedOn config.Owners
}

type claimExpiry struct {
	id uint64
	at time.Duration
}

// put reports, in first, that the caller must see to the claims that lapse.
func (t *claimTable) put(claim *wire.Claim, now time.Duration) (others demand, first bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.claims == nil {
		t.claims, t.totals = map[uint64]keptClaim{}, map[record.BucketID]demand{}
		t.replacing = map[record.BucketID]map[uint64]keptClaim{}
	}
	for len(t.queue) >= maxClaims {
		if c, last := t.pop(); last {
			t.drop(c)
		}
	}
	next := keptClaim{claimExpiry: claimExpiry{claim.ID, now + claimLife}, key: record.Key{Bucket: claim.Bucket}}
	old, known := t.claims[claim.ID]
	if !known || old.demand != (demand{}) {
		next.key.Name, next.demand = claim.Name, demandOf(claim)
	}
	t.arrivals++
	next.arrival, next.passedOn = cmp.Or(old.arrival, t.arrivals), old.passedOn
	if known {
		t.drop(old)
	}
	t.keep(next)
	others = t.totals[claim.Bucket].minus(next.demand)
	if known {
		// A replacement that came later has heard of this claim, and makes sure that there is room for both.
		// To count it here too would let a stream of replacements keep a new file out for good.
		for _, c := range t.replacing[claim.Bucket] {
			if c.arrival > next.arrival {
				others = others.minus(c.demand)
			}
		}
	}
	first, t.watched = !t.watched, true
	return others, first
}

// toPassOn returns each claim once for each handover of its keepers.
func (t *claimTable) toPassOn(handover func(record.BucketID) config.Owners) (all []*wire.Claim) {
	t.mu.Lock()
	defer t.mu.Unlock()
	moving := map[record.BucketID]config.Owners{}
	for bucket := range t.totals {
		if to := handover(bucket); to != (config.Owners{}) {
			moving[bucket] = to
		}
	}
	if len(moving) == 0 {
		return nil
	}
	for _, id := range slices.Sorted(maps.Keys(t.claims)) {
		c := t.claims[id]
		if to, moves := moving[c.key.Bucket]; moves && c.demand != (demand{}) && c.passedOn != to {
			c.passedOn = to
			t.claims[id], all = c, append(all, c.demand.claimOn(c.key, id))
		}
	}
	return all
}

// lapsed returns the claims that were neither renewed nor released. Each keeps its room, and must be handed to tried.
func (t *claimTable) lapsed(now time.Duration) (all []keptClaim) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.queue) > 0 && t.queue[0].at <= now {
		switch c, last := t.pop(); {
		case !last:
		case c.key.Name == "": // released, or from a release that sends no name
			t.drop(c)
		default:
			all = append(all, c)
		}
	}
	return all
}

func (t *claimTable) tried(c keptClaim, settled bool, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.claims[c.id].claimExpiry != c.claimExpiry: // it has been put again meanwhile
	case settled || c.tries == settleTries:
		t.drop(c)
	default:
		t.drop(c)
		c.at, c.tries = now+claimLife, c.tries+1
		t.keep(c)
	}
}

func (t *claimTable) keepWatching() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.watched = len(t.claims) > 0
	return t.watched
}

func (t *claimTable) keep(c keptClaim) {
	t.claims[c.id] = c
	t.queue = append(t.queue, c.claimExpiry)
	t.add(c.key.Bucket, c.demand)
	if c.demand.adds == (growth{}) && c.demand.most != (growth{}) {
		if t.replacing[c.key.Bucket] == nil {
			t.replacing[c.key.Bucket] = map[uint64]keptClaim{}
		}
		t.replacing[c.key.Bucket][c.id] = c
	}
}

// pop takes the queue's first element, and reports whether that is its claim's last.
func (t *claimTable) pop() (_ keptClaim, last bool) {
	due := t.queue[0]
	t.queue = t.queue[1:]
	c := t.claims[due.id]
	return c, c.claimExpiry == due
}

func (t *claimTable) drop(c keptClaim) {
	t.add(c.key.Bucket, demand{}.minus(c.demand))
	delete(t.claims, c.id)
	delete(t.replacing[c.key.Bucket], c.id)
	if len(t.replacing[c.key.Bucket]) == 0 {
		delete(t.replacing, c.key.Bucket)
	}
}

func (t *claimTable) add(bucket record.BucketID, d demand) {
	t.totals[bucket] = t.totals[bucket].plus(d)
	if t.totals[bucket] == (demand{}) {
		delete(t.totals, bucket)
	}
}
