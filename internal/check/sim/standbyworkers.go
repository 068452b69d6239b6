package sim

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/ops/standby"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/sys/env"
)

func asWorker() access.Caller { return access.Caller{Worker: true, Unmetered: true} }

// following is the workers of one term. They copy each key by the product's code. The loop around that is their own.
type following struct {
	pair       *pair
	from, to   *sim
	term       config.Version
	trust      api.Trust
	lastBreak  config.Version
	acceptedAt config.Version
	hasLost    bool
	ofSource   config.Break // as far as the workers know
	cleared    config.Version
	released   bool // an operator has let every differing copy go

	started, stopped bool
	checkpoint       []byte
	began, resolved  time.Duration
}

// pauses steers the workers of every term.
type pauses struct {
	// In a storm, pPause is the chance that a worker pauses before a call, and pForget that the checkpoint is lost.
	pPause, pForget float64
	// paused counts the copies that have paused and not ended. They go on once waking is set, if not before.
	paused int
	waking bool
}

func (p *pair) follow(from, to *sim) {
	site := to.config.Site
	p.following = &following{pair: p, from: from, to: to, term: site.RoleAt, began: to.clock()}
	p.trust = api.Trust{Point: site.Source, Accepted: site.Accepted}
	p.cleared = site.Accepted
}

func (p *pair) wakePaused() {
	p.waking = true
	p.sleepUntil(func() bool { return p.paused == 0 })
	p.waking = false
}

func (f *following) awaitResolved() {
	now := f.to.clock()
	f.pair.sleepUntil(func() bool { return f.resolved > now })
}

// start runs one pass after another, unless that has been started.
func (f *following) start() {
	if f.started {
		return
	}
	f.started = true
	p := f.pair
	p.outside.Go(func() {
		for ; !f.stopped; env.Sleep(p.outside, p.Between(0, 500*ms)) {
			if err := f.pass(); err != nil {
				p.Logf("a pass fails: %v", err)
			}
			if p.storming && p.Chance(p.pForget) {
				f.checkpoint = nil
			}
		}
	})
}

// pass keeps its checkpoint only if every key has been copied. With none it gets no old hint, as after a gap.
func (f *following) pass() error {
	request := api.Pass{Checkpoint: f.checkpoint, FromNow: true, Sent: time.Unix(0, int64(f.to.clock()))}
	passed, err := at(f.from, func(n *node) (*api.Passed, error) { return n.changes.Pass(asWorker(), request) })
	if err != nil {
		return err
	}
	due := map[string]bool{}
	if request.Checkpoint == nil || len(passed.Resync) > 0 {
		if due, err = f.differences(); err != nil {
			return err
		}
	}
	for _, change := range passed.Changes {
		due[change.Key] = true
	}
	for _, key := range slices.Sorted(maps.Keys(due)) {
		err = errors.Join(err, f.copy(key, func(bool) bool { return f.pair.storming && f.pair.Chance(f.pair.pPause) }))
	}
	if err != nil {
		return err
	}
	f.checkpoint = passed.Checkpoint
	if !passed.Resolved.IsZero() {
		f.resolved = time.Duration(passed.Resolved.UnixNano())
	}
	for _, w := range slices.Backward(f.pair.acknowledged) {
		if w.ended < f.resolved {
			return f.checkHas(w)
		}
	}
	return nil
}

// differences is rule S3.
func (f *following) differences() (map[string]bool, error) {
	f.to.reachIf(standbyResynced, f.resolved > 0)
	whole := api.Resync{Range: api.KeyRange{Bucket: 1, To: math.MaxUint64}}
	operator := f.to.operator()
	if isFloor, err := operator.Renew(whole.Range.Bucket); err != nil {
		return nil, err
	} else if _, err := operator.AwaitConfig(context.Background(), isFloor); err != nil {
		return nil, err
	}
	differs, first := map[string]bool{}, map[string]string{}
	for _, s := range []*sim{f.to, f.from} {
		page, err := at(s, func(n *node) (*api.Resynced, error) { return n.changes.Resync(asWorker(), whole) })
		if err != nil {
			return nil, err
		}
		for _, file := range page.Files {
			differs[file.Key], first[file.Key] = first[file.Key] != file.Source, file.Source
		}
	}
	maps.DeleteFunc(differs, func(_ string, differs bool) bool { return !differs })
	return differs, nil
}

var errPaused = errors.New("the worker has paused, and another takes over")

// copy makes one attempt at a key. pauses is asked before each call, and told whether that writes.
func (f *following) copy(key string, pauses func(writes bool) bool) error {
	p, outcome := f.pair, errPaused
	c := &keyCopy{following: f, key: key, pauses: pauses, left: p.outside.NewSignal()}
	p.outside.Go(func() {
		release := func(*record.Record) bool { return f.released }
		outcome = standby.Attempt{
			Sites: c, Runtime: p.outside, Release: release, Break: f.lastBreak, HasLost: f.hasLost,
			OfSource: f.ofSource, Cleared: f.cleared, AcceptedAt: f.acceptedAt, Calendar: f.to.config.Calendar,
			Resolved: p.outside.Now().Add(f.resolved - f.to.clock()),
		}.Copy()
		p.Logf("a copy of %s (paused: %v) ends: %v", key, c.hasPaused, outcome)
		if c.hasPaused {
			f.to.reachIf(lateCopyRefused, errors.Is(outcome, coord.ErrReservationExpired))
			p.paused--
		}
		c.left.Notify()
	})
	c.left.Wait(time.Hour)
	return outcome
}

// keyCopy implements standby.Sites as the S3 front end does.
type keyCopy struct {
	*following
	key       string
	pauses    func(writes bool) bool
	hasPaused bool
	left      env.Signal // the copy has ended or paused
	reserved  coord.Reservation
}

func (c *keyCopy) mayPause(writes bool) {
	p := c.pair
	if !c.pauses(writes) {
		return
	}
	if !c.hasPaused {
		p.paused++
	}
	c.hasPaused = true
	c.left.Notify()
	until := p.Elapsed() + time.Hour
	if p.storming {
		until = world.Pick(p.World, until, p.Elapsed()+p.UpTo(4*time.Second))
	}
	p.sleepUntil(func() bool { return p.waking || p.Elapsed() > until })
}

func (c *keyCopy) Reserve() (*remote.Slot, error) {
	c.mayPause(false)
	slot, err := at(c.to, func(n *node) (coord.Slot, error) { return n.coord.ReserveCopy(asWorker(), filesBucket, c.key) })
	if err == nil && slot.Term != c.term {
		err = coord.ErrPrimary
	}
	c.reserved = slot.Reservation
	return &remote.Slot{Bucket: slot.Bucket, Term: slot.Term, Versioning: slot.Versioning, Present: slot.Present}, err
}

func (c *keyCopy) Original(version record.VersionRef, unless record.Source) (*remote.Original, error) {
	c.mayPause(false)
	read := object.Read{Bucket: filesBucket, Key: c.key, Version: version, ToOpen: true}
	return at(c.from, func(n *node) (*remote.Original, error) {
		found, err := n.coord.ReadOriginal(asWorker(), read, c.trust)
		if err != nil {
			return nil, err
		}
		var body []byte
		if found.Live && found.Source() != unless {
			body, err = bytesOf(found.File)
		}
		return &remote.Original{Record: found.Record, Intact: found.Intact, ReadCloser: io.NopCloser(bytes.NewReader(body))}, err
	})
}

func (c *keyCopy) Transfer(slot *remote.Slot, original *remote.Original) error {
	c.mayPause(true)
	r, present := &original.Record, slot.Present.Meta.ETag
	w := object.Write{Bucket: filesBucket, Key: c.key, Reserved: new(c.reserved), Copy: new(r.Source()), Placing: r.Placing()}
	w.Expects = coord.Expectation{Absent: present == "", ETag: present}
	if r.Live {
		w.Body, w.Size = blob.From(original), r.Size
	}
	c.to.reachIf(copyFilled, !w.Placing.Fills.IsZero())
	meta := r.Meta
	meta.Headers = record.WithTags(meta.Headers, meta.Tags())
	_, err := at(c.to, func(n *node) (record.Ballot, error) { return store(n.coord, asWorker(), w, meta) })
	return err
}

func (c *keyCopy) SourceVersions(below record.Ballot, limit int) (*api.Versions, error) {
	return c.versionsAt(c.from, api.VersionsBelow{ID: below, Limit: limit, Trust: c.trust})
}

func (c *keyCopy) StandbyVersions(below record.Ballot, limit int) (*api.Versions, error) {
	return c.versionsAt(c.to, api.VersionsBelow{ID: below, Limit: limit})
}

func (c *keyCopy) versionsAt(s *sim, q api.VersionsBelow) (*api.Versions, error) {
	c.mayPause(false)
	return at(s, func(n *node) (*api.Versions, error) { return n.coord.VersionsBelow(asWorker(), filesBucket, c.key, q) })
}

func (c *keyCopy) Edit(_ *remote.Slot, edit api.VersionEdit) (record.Ballot, error) {
	c.mayPause(true)
	c.to.reachIf(copyRemoved, len(edit.Remove) > 0)
	c.to.reachIf(copyRetagged, edit.Retag != nil)
	reserved := c.reserved
	return at(c.to, func(n *node) (record.Ballot, error) {
		return n.coord.EditVersions(asWorker(), filesBucket, c.key, &reserved, edit)
	})
}

func (c *keyCopy) Mend(_ *remote.Slot, id record.Ballot, original *remote.Original) error {
	c.mayPause(true)
	w := object.Write{Bucket: filesBucket, Key: c.key, Reserved: new(c.reserved), Copy: new(original.Record.Source())}
	w.Body, w.Size = blob.From(original), original.Record.Size
	_, err := at(c.to, func(n *node) (bool, error) {
		staged, err := n.coord.Service.Stage(asWorker(), w)
		if err != nil {
			return false, err
		}
		defer staged.Close()
		return true, n.coord.MendVersion(staged, id)
	})
	return err
}
