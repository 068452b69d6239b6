package changes

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/sys/env"
)

const (
	readers = 32
	// readTimeout bounds one read, and readsFor the time in which a pass begins any. The others' hints stay open.
	readTimeout = time.Second
	readsFor    = 2 * time.Second
)

// read is the read of one key that has hints.
type read struct {
	hints []record.Hint
	// route is that of the pass's config. It is nil if the bucket has been deleted, or is newer than that config.
	route *config.Route

	tried, done bool
	found       record.Record
	// floor is the route's, by this server's config once the read has ended.
	floor record.WindowNum
}

// readKeys is rule F3. It returns the routes of which some hint's key has not been read.
func (p *pass) readKeys() (unread map[config.RouteID]bool) {
	reads := p.groupHints()
	p.runReads(reads)
	unread, p.Open = map[config.RouteID]bool{}, nil
	p.answer.Changes = make([]api.FileChange, 0, len(reads))
	var failed []record.Hint // these go last, so that a key which always fails holds up no other
	for _, r := range reads {
		if !r.done && r.route != nil {
			unread[r.route.ID] = true
		}
		switch {
		case p.hides(p.config.Bucket(r.hints[0].Key.Bucket)):
		case r.done:
			p.answer.Changes = append(p.answer.Changes, shown(p.records.Config(), p.forWorker, r.change(), &r.found))
			p.Open = append(p.Open, r.stillOpen()...)
		case r.tried:
			failed = append(failed, r.hints...)
		default:
			p.Open = append(p.Open, r.hints...)
		}
	}
	p.Open = append(p.Open, failed...)
	return unread
}

// groupHints returns a read for each key, in the order of the open hints, whose repeats it drops.
func (p *pass) groupHints() (reads []*read) {
	byKey, seen := map[record.Key]*read{}, map[record.Hint]bool{}
	for _, h := range p.Open {
		r := byKey[h.Key]
		if r == nil {
			r = &read{route: p.config.RouteOf(h.Key)}
			byKey[h.Key], reads = r, append(reads, r)
		}
		if !seen[h] {
			seen[h], r.hints = true, append(r.hints, h)
		}
	}
	return reads
}

// runReads leaves a route alone once one of its reads has failed, so that it does not hold up the others.
// It reads no key of a bucket that the consumer has yet to be told of, and no more once the caller has no memory left.
func (p *pass) runReads(reads []*read) {
	var failing sync.Map // of routes
	giveUp, lastNamed := p.rt.Elapsed()+readsFor, min(p.LastBucket, p.config.LastBucket)
	if p.isLatest {
		lastNamed = p.config.LastBucket
	}
	env.Each(p.rt, reads, readers, func(r *read) {
		key := r.hints[0].Key
		if _, fails := failing.Load(r.route); fails || key.Bucket > lastNamed || p.rt.Elapsed() >= giveUp || p.memory.out.Load() {
			return
		}
		found, err := p.records.Glance(key, readTimeout)
		if !p.memory.keep(key.Name, &found) {
			return
		}
		now := p.records.Config().RouteOf(key)
		r.tried = true
		switch {
		case now == nil: // only an empty bucket is deleted
			r.done, r.floor = true, ^record.WindowNum(0)
		case err == nil:
			r.done, r.found, r.floor = true, found, now.Floor()
		default:
			failing.Store(r.route, true)
		}
	})
}

// memory charges a pass's caller for the records that the pass keeps. It is safe for concurrent use.
type memory struct {
	mu     sync.Mutex
	charge coord.Listing // nil if the caller is not charged
	out    atomic.Bool
}

// keep may wait for memory. Once it has reported false, it always does.
func (m *memory) keep(name string, r *record.Record) bool {
	if m.charge == nil {
		return true
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.out.Load() && m.charge(&coord.Listed{Name: name, Record: *r}) != nil {
		m.out.Store(true)
	}
	return !m.out.Load()
}

// stillOpen goes by the floor in the pass's config. The read began later, so it ran under no lower one.
func (r *read) stillOpen() []record.Hint {
	if r.route == nil {
		return nil
	}
	return slices.DeleteFunc(r.hints, func(h record.Hint) bool { return closes(h, r.found.Ballot, r.route.Floor()) })
}

func (r *read) change() api.FileChange {
	c := changeOf(r.hints[0].Key, &r.found)
	if !r.found.Origin.IsZero() {
		return c
	}
	// The tombstone, if there was one, has been forgotten. It came no earlier than any hint that a floor has passed.
	var last record.Ballot
	for _, h := range r.hints {
		if h.Stamp < r.floor {
			last = last.Max(h.Ballot)
		}
	}
	if !last.IsZero() {
		c.Sequencer, c.Time = sequencer(last, 1), time.Unix(0, last.Date()).UTC()
	}
	return c
}

func changeOf(k record.Key, r *record.Record) api.FileChange {
	c, origin := api.FileChange{Bucket: k.Bucket, Key: k.Name, State: api.FileDeleted}, r.Origin
	switch {
	case r.Live:
		c.State, c.Size, c.ETag, origin = api.FileStored, r.Size, r.Meta.ETag, r.CurrentSince()
	case r.IsMarker():
		c.State, origin = api.FileMarked, r.CurrentSince()
	}
	if r.HasVersion() && r.History != nil {
		c.VersionID = r.Version().String()
	}
	if !origin.IsZero() {
		c.Sequencer, c.Time = sequencer(origin, 0), time.Unix(0, origin.Date()).UTC()
	}
	return c
}

// shown takes a config from after the read. It tells a standby's worker what the record is a copy of.
func shown(cfg *config.Config, forWorker bool, c api.FileChange, r *record.Record) api.FileChange {
	c.Sequencer = cfg.Site.ShownReign().Sequencer(c.Sequencer)
	if forWorker {
		c.Source = r.State().String()
	}
	if forWorker && r.Lost {
		c.Source += " lost" // so that a resync mends it
	}
	return c
}

// sequencer sorts as text in the order of ballots, and then of steps.
func sequencer(b record.Ballot, step uint8) string {
	return fmt.Sprintf("%08X%016X%016X%02X", uint32(b.Window), b.Counter, uint64(b.Write), step)
}
