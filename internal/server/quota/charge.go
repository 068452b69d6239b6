package quota

import (
	"errors"
	"fmt"
	"math"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/env"
)

var errNoRoomYet = fmt.Errorf("%w: other writes hold the rest of the quota, or the bucket has yet to be counted",
	coord.ErrUnavailable)

// Charge is the room that a write has until it ends: out of the allowance, by a hold, or none if there is no quota.
type Charge struct {
	service *Service
	bucket  record.BucketID
	// meter is nil while the bucket has no quota.
	meter *meter
	// hold says under which ballots and windows the record may be sent, once admitted is set.
	hold     record.Hold
	admitted bool
	spent    weight
	// ofAll is set while the write wants its counts to compare every owner.
	ofAll bool
	// sent is the highest ballot under which the record may have left, and sentUnder the Config of the hold then.
	sent      record.Ballot
	sentUnder uint64
}

// Delete stands for the size of a delete. It needs room only in a bucket with versions, for its marker.
const Delete = -1

// Charge returns a Charge that has no room yet. It is for a write of a file or a part, or for a Delete: neither
// a Complete nor a change to an upload's record adds anything.
func (s *Service) Charge(k record.Key, size int64) *Charge {
	return &Charge{service: s, bucket: k.Bucket, hold: record.Hold{Name: k.Name, Size: size}}
}

// Check fails if a file or a part could not fit now. It takes no room.
func (s *Service) Check(k record.Key, size int64) error {
	c := s.Charge(k, size)
	defer c.End(nil)
	if !c.findMeter() || c.meter.allows(whole(k.Name, size)) {
		return nil
	}
	_, err := c.try(standBack)
	return err
}

// Allows reports whether this server knows, without asking others, that a file or a part would fit now.
func (s *Service) Allows(k record.Key, size int64) bool {
	c := s.Charge(k, size)
	defer c.End(nil)
	return !c.findMeter() || c.meter.allows(whole(k.Name, size))
}

// Take waits for room. It calls beforeAsking each time that the write has to ask other servers.
func (c *Charge) Take(beforeAsking func() error) error { return c.take(record.Ballot{}, beforeAsking) }

// Confirm comes before each sending of the record. It takes the room again if the ballot or the window has outrun it.
func (c *Charge) Confirm(bucket record.BucketID, ballot record.Ballot) error {
	c.bucket = bucket // it is another if the bucket has been made again
	if !c.findMeter() {
		return nil
	}
	if !c.admitted || ballot.Above(c.hold.Ceiling) || c.lastFixedAt() > config.Version(c.hold.Config) {
		if err := c.take(ballot, func() error { return nil }); err != nil {
			return err
		}
	}
	assert.True(c.meter == nil || !ballot.Above(c.hold.Ceiling), "a record is sent only below its hold's ceiling")
	c.sent, c.sentUnder = c.sent.Max(ballot), c.hold.Config
	return nil
}

// End takes the write's outcome. The room of a record that may still land stays held.
func (c *Charge) End(outcome error) {
	if c.meter == nil {
		return
	}
	if !errors.Is(outcome, coord.ErrIndeterminate) {
		c.sent = record.Ballot{}
	}
	if c.giveUp() { // otherwise the write stays uncounted, and so keeps its part of the allowance
		c.meter.end(c.spent)
	}
	if c.sent.IsZero() {
		c.meter.drop(c.hold.ID)
	}
}

// findMeter reports whether the bucket has a quota. Room that was taken under another quota is no good.
func (c *Charge) findMeter() bool {
	s := c.service
	if c.hold.Size == Delete && c.meter == nil && !c.keepsVersions() {
		return false
	}
	if m := s.meterOf(c.bucket); m != c.meter {
		c.End(coord.ErrIndeterminate)
		hold := record.Hold{ID: s.rt.Uint64(), Name: c.hold.Name, Size: c.hold.Size, Since: s.records.Now().UnixNano()}
		*c = Charge{service: s, bucket: c.bucket, meter: m, hold: hold}
	}
	return c.meter != nil
}

func (c *Charge) keepsVersions() bool {
	b := c.service.records.Config().Bucket(c.bucket)
	return b != nil && b.Versioning != record.Unversioned
}

func (c *Charge) key() record.Key { return record.Key{Bucket: c.bucket, Name: c.hold.Name} }

func (c *Charge) lastFixedAt() config.Version {
	if r := c.service.records.Config().RouteOf(c.key()); r != nil {
		return r.Last().FixedAt
	}
	return 0
}

// take gets room for the record under a ballot, which is zero if the write has yet to choose one.
func (c *Charge) take(ballot record.Ballot, beforeAsking func() error) (err error) {
	rt := c.service.rt
	var backoff env.Backoff
	next := standBack
	for began, first := rt.Elapsed(), true; c.findMeter() && !c.spend(); first = false {
		tried := rt.Elapsed()
		if tried-began >= coord.Patience {
			return errNoRoomYet
		}
		if err := beforeAsking(); err != nil {
			return err
		}
		// A write that is unlikely to fit asks first, since its hold could keep out one that does.
		if asNewFile := whole("", c.hold.Size); (first || next == hold) && c.meter.likelyFits(asNewFile) {
			next, c.hold.Adds = hold, asNewFile
		}
		c.hold.Ceiling, c.hold.Config = c.service.ceiling(c.key(), ballot.Max(c.sent))
		was := next
		if next, err = c.try(was); err != nil || next == admit {
			return err
		}
		if was == hold && next == standBack {
			c.giveUp()
			c.meter.storing.Start(rt, c.meter.store) // a rival is waiting for this
		}
		if next == hold {
			backoff = env.Backoff{} // rivals wait for as long as it sleeps on its hold
		}
		if was == hold || next == standBack {
			backoff.Wait(rt, min(rt.Elapsed()-tried, upkeepEvery)/4)
		}
	}
	return nil
}

// ceiling returns the Ceiling and the Config of a hold that is made now, for at least a ballot.
func (s *Service) ceiling(k record.Key, least record.Ballot) (record.Ballot, uint64) {
	cfg := s.records.Config()
	ceiling := record.Ballot{Window: least.Window, Counter: max(s.counterIn(headroom), least.Counter+1)}
	if r := cfg.RouteOf(k); r != nil {
		ceiling.Window = r.Current(s.peers.Now(), least.Window).Num
	}
	return ceiling, uint64(cfg.Version)
}

// spend tries the allowance, which is good for any ballot.
func (c *Charge) spend() bool {
	w := whole(c.hold.Name, c.hold.Size)
	var under config.Version
	under, c.admitted = c.meter.spend(w, c.lastFixedAt())
	if c.admitted {
		c.spent, c.hold.Ceiling, c.hold.Config = c.spent.Plus(w), record.Ballot{Window: math.MaxUint32}, uint64(under)
	}
	return c.admitted
}

// try stores the write's hold if that is the step, then reads the holds, and counts last.
func (c *Charge) try(step verdict) (verdict, error) {
	m := c.meter
	c.hold.Keeps = c.keepsVersions()
	var own stored
	if step == hold && m.set(entry{c.hold, holding}) {
		own = m.storing.Await(m.rt, m.store)
	} else {
		c.giveUp()
	}
	if errors.Is(own.err, coord.ErrFull) {
		return standBack, coord.ErrFull
	}
	r := m.await(c.ofAll)
	if r == nil || own.err != nil {
		return standBack, nil //nolint:nilerr // the write tries again
	}
	next, adds, refusal := m.judge(r, c.hold, own)
	if refusal != nil {
		m.records.Feed.Await(r.newest, askTimeout)
		if m.meterOf(c.bucket) != m { // the quota has been changed
			return standBack, nil
		}
		return standBack, refusal
	}
	c.admitted = next == admit
	if !c.admitted {
		c.hold.Adds = adds
	}
	if next == standBack {
		m.hasten(r)
		// The quickest owner may take no commit, so that no read brings it into line. So may a stand-in, which only
		// a count of all compares. So the two kinds of count take turns until one decides.
		c.ofAll = !r.ofAll && r.least != r.most
	}
	return next, nil
}

// giveUp leaves the write only the room of what it has sent. It reports false if the meter has too many holds
// for that.
func (c *Charge) giveUp() bool {
	e := entry{c.hold, asking}
	if !c.sent.IsZero() {
		e.state, e.Ceiling, e.Config, e.Adds = left, c.sent, c.sentUnder, whole(e.Name, e.Size)
	}
	return c.meter.set(e)
}
