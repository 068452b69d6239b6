package sim

import (
	"errors"
	"slices"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/quota"
)

const (
	quotaRounds = 12
	// lull is a pause that lets the third owner receive a write that two have acknowledged.
	lull = 100 * ms
)

func (c *call) ofParts() bool { return c.content != c.Value && c.source == nil }

// held returns what the bucket's files added up to when they were last read.
func (s *sim) held(bucket string) (sum config.Quota) {
	for _, k := range s.keys {
		if put := s.puts[etag(k.lastSeen)]; k.Bucket == bucket && put != nil {
			sum.Files, sum.Bytes = sum.Files+1, sum.Bytes+put.size
			s.reachIf(partsCounted, !s.storming && put.ofParts())
		}
	}
	return sum
}

// drawQuota returns limits near what the bucket holds, and sometimes below it.
func (s *sim) drawQuota() config.Quota {
	held := s.held(filesBucket)
	q := config.Quota{Files: 1 + s.Int64N(int64(s.files)), Bytes: max(1, held.Bytes+world.Pick[int64](s.World, -50, 20, 300, 3*record.InlineLimit))}
	return world.Pick(s.World, q, config.Quota{Files: q.Files}, config.Quota{Bytes: q.Bytes}, config.Quota{Bytes: q.Bytes})
}

func (s *sim) setQuota(q config.Quota) {
	s.command(func() {
		_, err := s.operator().SetQuota(api.SetQuota{Bucket: filesBucket, Bytes: &q.Bytes, Files: &q.Files})
		s.Logf("operator: quota %+v: error %v", q, err)
	})
}

// checkUsage verifies that a calm cluster comes to count each bucket, and that the count is what reads have found.
func (p *prober) checkUsage() {
	for _, bucket := range p.buckets() {
		p.insist("an exact count of "+bucket, func(n *node, done then) {
			p.on(n, func(co *session) {
				u, err := co.Usage(bucket)
				p.Logf("%s: usage of %s: %+v, error %v", n.name, bucket, u, err)
				counted := err == nil && u.Certainty == wire.Counted
				if held := p.held(bucket); counted && (u.Files != held.Files || u.Bytes != held.Bytes) {
					p.failf(Usage, "%s counted %+v, and the files are %+v\n%s", n.name, u, held, p.describeRoutes())
				}
				p.reachIf(splitCounted, counted && len(p.config.BucketNamed(bucket).Routes) > 1)
				done(counted || errors.Is(err, coord.ErrNoSuchBucket))
			})
		}, func() {})
	}
	p.finish()
}

// fillQuota writes to a calm bucket that is near its quota.
func (s *sim) fillQuota() {
	p := &prober{sim: s, limit: restartLimit}
	p.checkUsage()
	if s.config.BucketNamed(filesBucket).Quota == (config.Quota{}) || s.Chance(0.7) {
		s.setQuota(s.drawQuota())
		s.await("setting a quota", refusalLimit, func() bool { return s.orders == 0 })
	}
	base := s.held(filesBucket)
	for range quotaRounds {
		if s.Err() == nil {
			p.writeTogether(world.Pick(s.World, 1, 1, 2, s.files), base)
			p.checkUsage()
		}
	}
	if s.Err() == nil && s.Chance(0.3) {
		p.outrunAllowance()
	}
}

// outrunAllowance gives one server an allowance, fills the bucket through another, and writes through the first again.
func (p *prober) outrunAllowance() {
	const room = 400 << 10 // a smaller quota allows too few records for each server to have a share
	base := p.held(filesBucket)
	limit := base.Bytes + room
	p.setQuota(config.Quota{Bytes: limit})
	p.await("setting a quota", refusalLimit, func() bool { return p.orders == 0 })
	put := func(n *node, k *key, size int64) {
		c := p.newChange(k, false)
		c.resize(size)
		p.writeRound([]*change{c}, []*node{n}, base)
	}
	first, small, large := p.coordinator(nil), p.keys[0], p.keys[1]
	put(first, large, 0)
	put(first, small, 1)
	put(first, small, 2)
	put(p.coordinator(first), large, limit-p.held(filesBucket).Bytes)
	put(first, small, world.Pick(p.World, 3, 3, limit/50))
}

// change is one write of a round.
type change struct {
	*call
	adds config.Quota // negative if it frees room
	// lingers is the size of the file of parts that it replaces. They count until they are freed, just after the write.
	lingers int64
	err     error
	// outwaited is set if it was given its room, but too late to rule out a later write to its key:
	// a delete may have been forgotten meanwhile, or the servers' clocks disagree.
	outwaited bool
}

// needs returns the room that must be left for the change. A new file needs a byte, even if it is empty.
func (c *change) needs() config.Quota {
	if c.adds.Files > 0 {
		return config.Quota{Files: 1, Bytes: max(c.adds.Bytes, 1)}
	}
	return c.adds
}

// writeTogether begins writes to several files in one instant, through one server or through any.
// base is what the bucket held before the first round.
func (p *prober) writeTogether(writes int, base config.Quota) {
	quota, before := p.config.BucketNamed(filesBucket).Quota, p.held(filesBucket)
	n, scattered := p.coordinator(nil), p.Chance(0.6)
	var changes []*change
	var through []*node
	for _, i := range p.Perm(p.files)[:writes] {
		changes = append(changes, p.drawChange(p.keys[i], max(quota.Bytes-before.Bytes, 0)))
		if scattered {
			n = p.coordinator(nil)
		}
		through = append(through, n)
	}
	p.writeRound(changes, through, base)
}

// writeRound gives each change to its server, and checks the outcome.
func (p *prober) writeRound(changes []*change, through []*node, base config.Quota) {
	quota, before := p.config.BucketNamed(filesBucket).Quota, p.held(filesBucket)
	var servers []*node
	for i, c := range changes {
		n := through[i]
		if !slices.Contains(servers, n) {
			servers = append(servers, n)
		}
		p.waiting++
		began := p.Elapsed()
		p.attempt(n, c.call, nil, func(ballot record.Ballot, err error) {
			p.answerWrite(c.call, ballot, err)
			c.err = err
			took := p.Elapsed() - began
			inDoubt := c.adds.Files > 0 && took > p.settings.GracePeriod() || p.ownClocks && p.skew > 0
			c.outwaited = errors.Is(err, coord.ErrLate) && took > coord.Prompt && inDoubt
			p.waiting--
		})
	}
	p.finish()
	p.Run(lull)
	if slices.ContainsFunc(changes, func(c *change) bool { return c.lingers > 0 }) {
		p.await("freeing a replaced file's parts", refusalLimit, func() bool { return !slices.ContainsFunc(p.nodes, p.keepsStrayPart) })
	}
	for _, c := range changes {
		p.read(c.key, func() {})
	}
	p.finish()
	p.checkQuota(quota, base, before, changes, len(servers))
}

func (s *sim) keepsStrayPart(n *node) (stray bool) {
	if err := n.store.Entries(record.Key{Bucket: s.config.BucketNamed(filesBucket).ID}, func(e *record.Entry) bool {
		stray = e.Record.Live && record.IsPart(e.Key.Name) && !s.isNamed(n.store, e.Key)
		return !stray
	}); err != nil {
		s.Fail(err)
	}
	return stray
}

// newChange returns a delete, or a put that has yet to be given its size.
func (s *sim) newChange(k *key, isDelete bool) *change {
	c := &change{call: s.newWrite(k, isDelete, false)}
	if old := s.puts[etag(k.lastSeen)]; old != nil {
		c.adds = config.Quota{Files: -1, Bytes: -old.size}
		if old.ofParts() {
			c.lingers = old.size
		}
	}
	return c
}

func (c *change) resize(size int64) {
	c.size = size
	c.adds.Files, c.adds.Bytes = c.adds.Files+1, c.adds.Bytes+size
}

// drawChange favors the sizes that just fit, that just do not, and that a server may admit without a count.
func (s *sim) drawChange(k *key, room int64) *change {
	c := s.newChange(k, s.Chance(0.15))
	if c.Kind == history.Put {
		same := -c.adds.Bytes
		c.resize(world.Pick(s.World, c.size, s.Int64N(8), s.Int64N(8), same, same+room, same+room, same+room+1, same+room*2/3))
	}
	return c
}

// checkQuota checks a round against docs/operate/teams.md. The history checks that a refused write changed nothing.
func (s *sim) checkQuota(set, base, before config.Quota, changes []*change, servers int) {
	after, fits := s.held(filesBucket), make([]int, len(changes))
	limits := []func(config.Quota) int64{func(q config.Quota) int64 { return q.Files }, func(q config.Quota) int64 { return q.Bytes }}
	for _, of := range limits {
		limit, most := of(set), of(before)
		for _, c := range changes {
			most += max(of(c.needs())+of(config.Quota{Bytes: c.lingers}), 0)
		}
		for i, c := range changes {
			// A write takes its room before it replaces anything, so only the parts of other files can be in its way.
			if limit == 0 || of(c.needs()) <= 0 || most-of(config.Quota{Bytes: c.lingers}) <= limit {
				fits[i]++
			}
		}
		if limit == 0 {
			continue
		}
		if margin := max(limit, min(of(base), of(before))) + limit/100; of(after) > margin {
			s.failf(Quota, "writes through %d servers took a bucket from %+v to %+v, under a quota of %+v", servers, before, after, set)
		}
		s.reachIf(withinMargin, of(after) > max(limit, of(before)))
		s.reachIf(shrunkOverQuota, of(before) > limit && of(after) < of(before))
	}
	s.checkSomeoneWon(set, before, changes, servers)
	for i, c := range changes {
		s.reachIf(refusedWhenCalm, errors.Is(c.err, quota.ErrOverQuota))
		if c.err != nil && !c.outwaited && (fits[i] == len(limits) || !errors.Is(c.err, quota.ErrOverQuota)) {
			s.failf(Quota, "%v adds %+v to %+v, under a quota of %+v, and got: %v", writeText{c.call}, c.adds, before, set, c.err)
		}
	}
}

// checkSomeoneWon checks that concurrent writes do not all block each other: if none was stored, none may have fitted.
func (s *sim) checkSomeoneWon(quota, before config.Quota, changes []*change, servers int) {
	fits := func(need, held, limit int64) bool { return limit == 0 || need <= 0 || held+need <= limit }
	for _, c := range changes {
		need := c.needs()
		if c.err == nil || !fits(need.Files, before.Files, quota.Files) || !fits(need.Bytes, before.Bytes, quota.Bytes) {
			continue
		}
		s.reachIf(lostTheRoom, servers > 1)
		if !slices.ContainsFunc(changes, func(c *change) bool { return c.err == nil || c.outwaited }) {
			s.failf(Quota, "no write was stored, though %v fits beside %+v under a quota of %+v", writeText{c.call}, before, quota)
		}
	}
}
