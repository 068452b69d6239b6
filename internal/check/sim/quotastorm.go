package sim

import (
	"io"
	"slices"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// The marks that only RunQuotas reaches.
const (
	filledInStorm Mark = "quota reached in a storm"
)

// ExpectedOfQuotas is Expected for RunQuotas.
func ExpectedOfQuotas() []Mark {
	return []Mark{filledInStorm, refusedInStorm, indeterminateWrite, disjointOwners, routeSplit, powerLoss, emptyDisk}
}

// RunQuotas is Run under one tight quota. Through the whole storm, the bucket must stay within the quota's margin,
// and no write that fits may be refused for it.
func RunQuotas(seed uint64, trace io.Writer) Result {
	return run(seed, trace, drawQuotasProfile, func(s *sim) []func() {
		return []func(){s.begin, s.imposeQuota, s.storm, s.calmDown, s.useWhatIsLeft}
	})
}

func drawQuotasProfile(w *world.World) profile {
	p := drawTeamsProfile(w)
	p.files, p.scratchFiles, p.writes, p.prefilled = world.Pick(w, 4, 8), 0, 120, false
	p.pRead, p.pDelete = 0.2, world.Pick(w, 0.15, 0.35)
	p.pMultipart, p.pLarge = 0, 0 // parts count until they are freed, which the check could not follow
	return p
}

// quotaWatch has every record that has been sent to the bucket under its quota.
type quotaWatch struct {
	limit config.Quota
	sent  map[string]map[record.Ballot]config.Quota
}

func (s *sim) imposeQuota() { s.imposeQuotaOf(1 + s.Int64N(int64(s.files)/2)) }

func (s *sim) imposeQuotaOf(files int64) {
	bytes := files * world.Pick[int64](s.World, 100, record.InlineLimit/2, record.InlineLimit+200)
	limit := world.Pick(s.World, config.Quota{Files: files}, config.Quota{Bytes: bytes})
	s.setQuota(limit)
	s.await("setting a quota", refusalLimit, func() bool {
		return s.orders == 0 && !slices.ContainsFunc(s.nodes, func(n *node) bool {
			b := n.coord.Config().BucketNamed(filesBucket)
			return b == nil || b.Quota != limit
		})
	})
	s.quotaWatch = &quotaWatch{limit, map[string]map[record.Ballot]config.Quota{}}
}

func (w *quotaWatch) observe(c *wire.Commit) {
	if w == nil || record.Internal(c.Key.Name) {
		return
	}
	if w.sent[c.Key.Name] == nil {
		w.sent[c.Key.Name] = map[record.Ballot]config.Quota{{}: {}}
	}
	var weight config.Quota
	if c.Record.Live {
		weight = config.Quota{Files: 1, Bytes: c.Record.Size}
	}
	w.sent[c.Key.Name][c.Record.Ballot] = weight
}

// acknowledgedBallots returns nil unless a quota is being watched.
func (s *sim) acknowledgedBallots() map[string]record.Ballot {
	if s.quotaWatch == nil {
		return nil
	}
	all := map[string]record.Ballot{}
	for _, k := range s.keys {
		all[k.Name] = s.fact(record.Key{Bucket: s.bucketID(k), Name: k.Name}).acknowledged
	}
	return all
}

// bounds returns the least and the most that some keys can have held since they had the given ballots.
func (w *quotaWatch) bounds(since map[string]record.Ballot) (least, most config.Quota) {
	for name, floor := range since {
		var files, bytes []int64
		for ballot, weight := range w.sent[name] {
			if !floor.Above(ballot) {
				files, bytes = append(files, weight.Files), append(bytes, weight.Bytes)
			}
		}
		if len(files) > 0 {
			least.Files, least.Bytes = least.Files+slices.Min(files), least.Bytes+slices.Min(bytes)
			most.Files, most.Bytes = most.Files+slices.Max(files), most.Bytes+slices.Max(bytes)
		}
	}
	return least, most
}

func exceeds(held, limit config.Quota) bool {
	return limit.Files > 0 && held.Files > limit.Files || limit.Bytes > 0 && held.Bytes > limit.Bytes
}

// checkWithinQuota follows each acknowledgement, of a write or of a read.
func (s *sim) checkWithinQuota() {
	w := s.quotaWatch
	if w == nil {
		return
	}
	held, _ := w.bounds(s.acknowledgedBallots())
	if s.versioning != nil {
		held = s.versionsHeld()
	}
	if exceeds(held, config.Quota{Files: w.limit.Files * 101 / 100, Bytes: w.limit.Bytes * 101 / 100}) {
		s.failf(Quota, "the bucket holds at least %+v, under a quota of %+v", held, w.limit)
	}
	s.reachIf(filledInStorm, s.storming && held.Files > 0 && held.Files == w.limit.Files)
}

// checkRefusal is given the ballots that had been acknowledged when a write began that has been refused for the quota.
func (s *sim) checkRefusal(c *call, before map[string]record.Ballot) {
	w := s.quotaWatch
	if w == nil || before == nil {
		return
	}
	if s.versioning != nil {
		s.checkVersionRefused(c)
		return
	}
	own, _ := w.bounds(map[string]record.Ballot{c.Key.Name: before[c.Key.Name]})
	if own.Files > 0 && own.Bytes >= c.size {
		s.failf(Quota, "%v is no larger than the file that it replaces, and was refused", writeText{c})
	}
	delete(before, c.Key.Name)
	_, others := w.bounds(before)
	if !exceeds(config.Quota{Files: others.Files + 1, Bytes: others.Bytes + max(c.size, 1)}, w.limit) {
		s.failf(Quota, "%v fits beside %+v under a quota of %+v, and was refused", writeText{c}, others, w.limit)
	}
}

// useWhatIsLeft checks that the storm has left no room held for good.
func (s *sim) useWhatIsLeft() {
	p := &prober{sim: s, limit: restartLimit}
	p.checkUsage()
	for range 3 {
		if s.Err() == nil {
			p.writeTogether(1, config.Quota{})
		}
	}
}
