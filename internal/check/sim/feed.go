package sim

import (
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/changes"
)

// followedSeeds is the first seed that has a consumer of the change feed, with or without versionedSeeds added.
const followedSeeds = versionedSeeds / 2

// Feed is the check that a consumer has every write from before each resolved time.
const Feed Check = "feed"

const (
	feedResolved  Mark = "feed resolved in a storm"
	feedBehind    Mark = "feed behind"
	feedResynced  Mark = "feed resynced after it had resolved"
	feedGap       Mark = "gap in a change log"
	feedRestarted Mark = "change log read again from its first line"
	feedPaged     Mark = "change log read in pages"
	hintKeptOpen  Mark = "hint kept open"
	renewedEarly  Mark = "early renewal asked for"
	feedLostName  Mark = "feed told of a deleted bucket"
)

// ExpectedOfFeed returns the marks that a batch of RunFeed must reach.
func ExpectedOfFeed() []Mark {
	return []Mark{feedResolved, feedBehind, feedResynced, feedGap, feedRestarted, feedPaged, hintKeptOpen, renewedEarly,
		feedLostName, routeSplit}
}

// RunFeed is one of the other simulations, with a consumer of the change feed.
func RunFeed(seed uint64, trace io.Writer) Result {
	runs := []func(uint64, io.Writer) Result{Run, Run, Run, Run, Run, Run, RunStandIns, RunRedeploy, RunVersions}
	return runs[seed%uint64(len(runs))](followedSeeds+seed, trace)
}

// consumer follows every bucket. It sends the history's clock as the time of a pass.
type consumer struct {
	*sim
	fromNow bool
	// pUnheard is the chance that a request for hints is lost, besides the network's own.
	pUnheard float64
	stopped  bool

	checkpoint      []byte
	names           map[record.BucketID]string
	has             map[record.Key]history.Value
	highest         map[record.Key]string // sequencer
	began, resolved time.Duration

	// committed has each file that has crossed the network.
	committed map[sequenced]*record.Record
	// claims are reads that the history must allow: from a key's resolved time on, of what the consumer had.
	claims []*call
	// claimed is how many calls of each key had ended before its last claim.
	claimed map[*key]int
}

type sequenced struct {
	key       record.Key
	sequencer string
}

func (s *sim) newConsumer(fromNow bool) *consumer {
	s.consumer = &consumer{
		sim: s, fromNow: fromNow, names: map[record.BucketID]string{}, has: map[record.Key]history.Value{},
		highest: map[record.Key]string{}, committed: map[sequenced]*record.Record{}, claimed: map[*key]int{},
	}
	return s.consumer
}

func (s *sim) beginFeed() {
	if s.Seed%versionedSeeds < followedSeeds {
		return
	}
	c := s.newConsumer(s.Chance(0.4))
	c.pUnheard = world.Pick(s.World, 0, 0.15, 0.4)
	every, pNap := world.Pick(s.World, 50*ms, 300*ms, time.Second), world.Pick(s.World, 0, 0.03, 0.2)
	s.After(world.Pick(s.World, 0, 0, s.UpTo(s.length)), func() { c.keepPassing(every, pNap) })
}

// keepPassing runs one pass after another. It gives one up if its server takes too long, and then ignores its answer.
func (c *consumer) keepPassing(every time.Duration, pNap float64) {
	over := false
	next := func() {
		if over || c.stopped {
			return
		}
		over = true
		wait := c.Between(0, every)
		if !c.storming {
			wait = time.Second
		} else if c.Chance(pNap) {
			wait = c.Between(0, 10*time.Second)
		}
		c.After(wait, func() { c.keepPassing(every, pNap) })
	}
	n := c.coordinator(nil)
	if n == nil {
		next()
		return
	}
	c.After(refusalLimit, next)
	c.pass(n, func(passed *api.Passed) {
		if passed != nil && !over {
			c.apply(passed)
		}
		next()
	})
}

// pass runs a pass and its resyncs on a server, and adds their files to its changes. done gets nil if any has failed.
func (c *consumer) pass(n *node, done func(*api.Passed)) {
	service := n.changes
	request := api.Pass{Checkpoint: c.checkpoint, FromNow: c.fromNow, Sent: time.Unix(0, int64(c.clock()))}
	n.process.Go(func() {
		passed, err := service.Pass(access.Caller{}, request)
		for i := 0; err == nil && i < len(passed.Resync); i++ {
			passed.Changes, err = c.appendListing(passed.Changes, service, passed.Resync[i])
		}
		if err != nil {
			c.Logf("%s: a pass failed: %v", n.name, err)
			passed = nil
		}
		done(passed)
	})
}

func (c *consumer) appendListing(to []api.FileChange, from *changes.Service, r api.KeyRange) ([]api.FileChange, error) {
	page, err := from.Resync(access.Caller{}, api.Resync{Range: r})
	if err != nil {
		return nil, err
	}
	for _, k := range c.keys {
		listed := slices.ContainsFunc(page.Files, func(f api.FileChange) bool { return f.Key == k.Name })
		if !listed && record.Span(r).HasHash(record.Hash(k.Name)) {
			to = append(to, api.FileChange{Bucket: r.Bucket, Key: k.Name, State: api.FileDeleted})
		}
	}
	return append(to, page.Files...), nil
}

func (c *consumer) apply(p *api.Passed) {
	var checkpoint changes.Checkpoint
	if _, err := checkpoint.UnmarshalMsg(p.Checkpoint); err != nil {
		c.Fail(err)
	}
	c.Logf("a pass yields %v, resyncs %v, and leaves %+v", p.Changes, p.Resync, checkpoint)
	if c.checkpoint == nil {
		c.began = c.clock()
	}
	c.checkpoint = p.Checkpoint
	maps.Copy(c.names, p.Created)
	if p.Remaining != nil {
		c.reach(feedLostName)
		maps.DeleteFunc(c.names, func(id record.BucketID, _ string) bool { return !slices.Contains(p.Remaining, id) })
	}
	for _, change := range p.Changes {
		c.take(change)
	}
	c.reachIf(feedResynced, len(p.Resync) > 0 && c.resolved > 0)
	c.reachIf(feedBehind, p.Behind > 0)
	c.reachIf(feedResolved, p.Behind == 0 && c.storming)
	c.reachIf(hintKeptOpen, len(checkpoint.Open) > 0)
	if !p.Resolved.IsZero() {
		c.resolved = time.Duration(p.Resolved.UnixNano())
	}
	for _, k := range c.keys {
		c.claim(k, &checkpoint)
	}
}

// take checks that a file is one that was written, and that its sequencer is above all that its key has had.
func (c *consumer) take(change api.FileChange) {
	k, value := record.Key{Bucket: change.Bucket, Name: change.Key}, history.Absent
	if change.State == api.FileStored {
		file := &record.Record{Live: true, Size: change.Size, Meta: record.Meta{ETag: change.ETag}}
		if sent := c.committed[sequenced{k, change.Sequencer}]; sent != nil && sent.Manifest != nil {
			file = sent // its ETag does not say which Complete wrote it
		}
		value = c.valueOf(file)
		if highest := c.highest[k]; change.Sequencer < highest || change.Sequencer == highest && value != c.has[k] {
			c.failf(Feed, "%v has the sequencer %s after %s", k, change.Sequencer, highest)
		}
	}
	c.has[k], c.highest[k] = value, max(c.highest[k], change.Sequencer)
}

// claim puts the promise of a key's resolved time into the history.
func (c *consumer) claim(k *key, checkpoint *changes.Checkpoint) {
	stored, resolved := record.Key{Name: k.Name}, c.resolved
	for id, name := range c.names {
		if name == k.Bucket {
			stored.Bucket = max(stored.Bucket, id)
		}
	}
	if stored.Bucket != 0 {
		resolved = max(resolved, time.Duration(checkpoint.BaselineAt(stored.Bucket, record.Hash(k.Name)).Resolved))
	}
	value, promised := c.has[stored]
	ended := 0
	for _, other := range c.calls {
		if other.key == k && other.Outcome != history.Unknown && other.End < resolved {
			ended++
			wrote := other.Kind == history.Put && other.Outcome == history.OK
			promised = promised || wrote && other.Start >= c.began
		}
	}
	if ended > c.claimed[k] && (promised || !c.fromNow) {
		c.claimed[k] = ended
		c.Logf("the consumer has %v of %v as of %.6f", value, k.Key, resolved.Seconds())
		c.claims = append(c.claims, &call{key: k, Op: history.Op{
			Key: k.Key, Kind: history.Head, Outcome: history.OK, Value: value, Start: resolved, End: c.clock(),
		}})
	}
}

// observe sees every packet as it is sent. The consumer may be nil.
func (c *consumer) observe(p *world.Packet) {
	switch req := p.Request; {
	case c == nil:
	case req.Commit != nil && req.Commit.Record.Live:
		ballot := strings.ReplaceAll(req.Commit.Record.CurrentSince().String(), ".", "")
		c.committed[sequenced{req.Commit.Key, strings.ToUpper(ballot) + "00"}] = new(req.Commit.Record)
	case req.Bucket != nil:
		c.reachIf(renewedEarly, len(req.Bucket.Floors) > 0)
	case req.Hints != nil && p.Reply == nil:
		p.Reset = p.Reset || c.storming && c.Chance(c.pUnheard)
	case req.Hints != nil && p.Reply.Hints != nil:
		page := p.Reply.Hints
		c.reachIf(feedGap, page.Gap != 0)
		c.reachIf(feedRestarted, page.Restarted && page.Gap == 0 && req.Hints.After.Run != 0)
		c.reachIf(feedPaged, !page.AtHead)
	}
}

// awaitFeed ends a run: once every fault has ended, the consumer resolves every route.
func (s *sim) awaitFeed() {
	if c, now := s.consumer, s.clock(); c != nil {
		s.await("resolving the feed", settleLimit, func() bool { return c.resolved > now })
		c.stopped = true
	}
}
