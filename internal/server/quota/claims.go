package quota

import (
	"slices"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// A claim tells other writes about one that the bucket's count does not show yet. Claims are kept in memory by the owners
// of one of the bucket's routes. Each goes to two of them, so of any two writes at least one hears of the other.
//
// A record is sent only while its claim holds, and may arrive much later. So a claim that is not released keeps its room
// until a keeper has committed the key again, after which the record is either in the count or refused.
const (
	// claimLife is how long a claim lasts unless it is renewed, and so how long a dead server's can hold room.
	claimLife    = 3 * time.Second
	claimRenewal = claimLife / 3
	claimTimeout = 2 * time.Second
)

// demand is the room that writes ask for. They add only adds if the files that they replace stay as they are,
// and most if those are deleted first.
type demand struct{ most, adds growth }

func (d demand) plus(o demand) demand  { return demand{d.most.plus(o.most), d.adds.plus(o.adds)} }
func (d demand) minus(o demand) demand { return demand{d.most.minus(o.most), d.adds.minus(o.adds)} }

func demandOf(c *wire.Claim) demand {
	most := growth{c.Files, c.Bytes, c.Records}
	return demand{most, most.minus(growth{c.FreesFiles, c.FreesBytes, c.FreesRecords})}
}

func (d demand) claimOn(k record.Key, id uint64) *wire.Claim {
	frees := d.most.minus(d.adds)
	return &wire.Claim{
		Bucket: k.Bucket, Name: k.Name, ID: id, Files: d.most.files, Bytes: d.most.bytes, Records: d.most.records,
		FreesFiles: frees.files, FreesBytes: frees.bytes, FreesRecords: frees.records,
	}
}

// roomClaim is a write's own side of its claim.
type roomClaim struct {
	*Service
	sent *wire.Claim
	// told are the keepers as the claim was made.
	told []config.ServerID
	// until is the Runtime.Elapsed before which two keepers are sure to have the claim. Once it has passed, it stays.
	until atomic.Int64
	ended env.Latch
}

// claimFor asks for room, and renews the claim until it is released or left.
// It returns at least the sum of the other writes' claims. heard is false if too few keepers have answered.
func (s *Service) claimFor(k record.Key, d demand) (_ *roomClaim, rivals demand, heard bool) {
	c := &roomClaim{Service: s, sent: d.claimOn(k, s.rt.Uint64()), told: s.keepers(k.Bucket)}
	c.until.Store(int64(s.rt.Elapsed() + claimLife))
	rivals, err := c.renew()
	s.rt.Go(func() {
		for !c.ended.Wait(s.rt, claimRenewal) && c.holds() {
			_, _ = c.renew() // there is time for another try
		}
	})
	return c, rivals, err == nil
}

// renew returns the other writes' claims.
func (c *roomClaim) renew() (rivals demand, err error) {
	asked := c.rt.Elapsed()
	if len(c.told) > len(config.Owners{}) {
		c.tellKeepers(c.sent) // some are not asked until their window starts
	}
	replies, err := c.records.AskOwners(keepersKey(c.sent.Bucket), wire.Request{Claim: c.sent}, claimTimeout)
	for _, r := range replies {
		// Two keepers may know different claims, so their sums are added. Counting one twice only delays a write.
		rivals = rivals.plus(demandOf(r.Claimed))
	}
	if err == nil && c.holds() {
		c.until.Store(int64(asked + claimLife))
	}
	return rivals, err
}

// holds reports whether every write since the claim was made has heard of it.
func (c *roomClaim) holds() bool {
	isNew := func(id config.ServerID) bool { return !slices.Contains(c.told, id) }
	return c.rt.Elapsed() < time.Duration(c.until.Load()) && !slices.ContainsFunc(c.keepers(c.sent.Bucket), isNew)
}

// release is for a write of which nothing can still arrive.
func (c *roomClaim) release() {
	c.leave()
	c.tellKeepers(&wire.Claim{Bucket: c.sent.Bucket, ID: c.sent.ID})
}

// leave lets the claim lapse, so that the keepers settle its write.
func (c *roomClaim) leave() { c.ended.Open() }

// keepersKey is a key of the route whose owners keep a bucket's claims.
func keepersKey(bucket record.BucketID) record.Key { return record.Key{Bucket: bucket} }

func (s *Service) keepers(bucket record.BucketID) []config.ServerID {
	r := s.records.Config().RouteOf(keepersKey(bucket))
	if r == nil {
		return nil
	}
	return config.OwnersOf(r.Consulted(r.Last().Num))
}

func (s *Service) tellKeepers(claim *wire.Claim) {
	for _, id := range s.keepers(claim.Bucket) {
		s.peers.Send(id, wire.Request{Claim: claim}, claimTimeout, func(*wire.Reply, error) {})
	}
}
