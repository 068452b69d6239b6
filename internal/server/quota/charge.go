package quota

import (
	"errors"
	"fmt"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/sys/env"
)

var errNoRoomYet = fmt.Errorf("%w: other writes hold the rest of the quota, or the bucket has yet to be counted", coord.ErrUnavailable)

// Charge is the room that a write holds until it ends: out of the allowance, by a claim, or none if there is no quota.
type Charge struct {
	quota
	meter *meter
	spent growth
	claim *roomClaim
	// used is set once a record may have been sent under the claim.
	used bool
}

// Charge returns a Charge that holds nothing yet. It is for a write of a file or a part: neither a delete, nor a Complete,
// nor a change to an upload's record adds anything.
func (s *Service) Charge(k record.Key, size int64) *Charge { return &Charge{quota: quota{s, k, size}} }

// Take holds the write to its bucket's quota. It goes by the owners' counts, which move with the records,
// so it depends on no control plane. It calls beforeClaim each time that the write has to ask for room.
func (c *Charge) Take(beforeClaim func() error) (err error) {
	began := c.rt.Elapsed()
	var backoff env.Backoff
	for first := true; c.rt.Elapsed()-began < coord.Patience; first = false {
		m, most := c.metered() // the quota may change while the write waits
		switch {
		case m == nil:
			return nil
		case m.spend(most):
			c.meter, c.spent = m, most
			return nil
		}
		if err := beforeClaim(); err != nil {
			return err
		}
		tried, b := c.rt.Elapsed(), &bid{quota: c.quota, meter: m, demand: demand{most, most}, began: began}
		c.claim, err = b.try(first && m.likelyFits(most))
		if errors.Is(err, coord.ErrNoSuchBucket) {
			return nil // the write will find that out, or find the bucket's heir
		}
		if c.claim != nil || err != nil {
			return err
		}
		backoff.Wait(c.rt, min(c.rt.Elapsed()-tried, claimRenewal/4))
	}
	return errNoRoomYet
}

// Confirm comes before each sending of the record, and takes the room again if the claim has lapsed.
func (c *Charge) Confirm() error {
	if c.claim != nil && !c.claim.holds() {
		if c.used {
			c.claim.leave()
		} else {
			c.claim.release()
		}
		c.claim = nil
		if err := c.Take(func() error { return nil }); err != nil {
			return err
		}
	}
	c.used = true
	return nil
}

// End takes the write's outcome.
func (c *Charge) End(outcome error) {
	b := c.records.Config().Bucket(c.key.Bucket)
	switch {
	case c.spent != growth{}:
		c.meter.end(c.spent)
	case c.claim == nil:
	case errors.Is(outcome, coord.ErrIndeterminate):
		c.claim.leave()
	case b == nil || len(b.Routes) == 1:
		c.claim.release()
	default:
		// A split bucket's count may have only two thirds of the write until the third owner has it too.
		c.rt.Go(func() {
			env.Sleep(c.rt, splitGrace)
			c.claim.release()
		})
	}
}

// bid is one try at a claim.
type bid struct {
	quota
	demand
	meter *meter
	began time.Duration
}

// try claims first and counts second. So any other write is among the claims, or is in the count, or will hear of this one.
// Rivals that keep each other out all withdraw. It returns nil, with no error, if the write should try again.
func (b *bid) try(likelyFits bool) (_ *roomClaim, err error) {
	if !likelyFits {
		// A write that cannot fit makes no claim, which could keep out one that can.
		if b.adds, err = b.addition(b.meter, b.most, b.count()); err != nil {
			return nil, err
		}
	}
	claim, rivals, heard := b.claimFor(b.key, b.demand)
	if heard && b.wins(claim, rivals) && claim.holds() {
		return claim, nil
	}
	claim.release()
	return nil, nil
}

func (b *bid) patient() bool { return b.rt.Elapsed()-b.began < coord.Patience }

func (b *bid) count() measurement {
	seen := b.measureFor(b.meter, b.key.Bucket)
	if b.rt.Elapsed()-b.began > doubtFor {
		seen.outwaited, seen.doubt = seen.doubt, growth{}
	}
	return seen
}

// wins decides on a claim that has been made. If only replacements are in its way, it stands until they have ended.
func (b *bid) wins(claim *roomClaim, rivals demand) bool {
	if b.adds.plus(rivals.adds) == (growth{}) {
		return b.stillAdds()
	}
	for err := error(nil); err == nil && b.patient(); rivals, err = claim.renew() {
		seen := b.count()
		switch {
		case !seen.usable():
			return false
		case b.meter.admit(b.demand, rivals, seen):
			return b.stillAdds()
		case b.adds == growth{}, rivals.adds != growth{}, rivals.most == growth{}, b.meter.refusal(b.adds, seen) != nil:
			return false
		}
		env.Sleep(b.rt, quotaGrace/4)
	}
	return false
}

// stillAdds reports whether the write adds no more than it has claimed. It reads the file after the count, which may have been
// taken with the file deleted.
func (b *bid) stillAdds() bool {
	if b.adds == b.most {
		return true
	}
	adds, err := b.beyondPresent(b.most)
	return err == nil && adds.within(b.adds)
}
