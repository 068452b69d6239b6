package sim

import (
	"errors"
	"io"
	"slices"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/quota"
)

const markerRefused Mark = "delete marker refused for the quota"

// ExpectedOfVersionedQuotas is Expected for RunVersionedQuotas.
func ExpectedOfVersionedQuotas() []Mark {
	return []Mark{filledInStorm, refusedInStorm, markerRefused, versionRestored}
}

// RunVersionedQuotas is RunQuotas in a bucket with versions, where only a removal frees room.
func RunVersionedQuotas(seed uint64, trace io.Writer) Result {
	draw := func(w *world.World) profile {
		p := drawQuotasProfile(w)
		p.files, p.writes = world.Pick(w, 2, 4), 50
		return p
	}
	return run(versionedSeeds+seed, trace, draw, func(s *sim) []func() {
		impose := func() { s.imposeQuotaOf(2 + s.Int64N(8)) }
		return []func(){s.begin, s.enableVersioning, impose, s.storm, s.calmDown, s.useWhatVersionsLeave}
	})
}

// enableVersioning tries again if the controller has taken the call for one from before the lifecycle rules.
func (s *sim) enableVersioning() {
	set := func() bool {
		return slices.ContainsFunc(s.versioning.switches, func(call *modeSwitch) bool { return call.end != 0 })
	}
	for try := 0; try < 3 && !set(); try++ {
		s.switchMode(s.coordinator(nil))
		s.RunUntil(refusalLimit, set)
	}
	s.await("setting the versioning", refusalLimit, set)
}

// versionsHeld adds up the versions and markers that are decided, and that no head has set out to remove since.
func (s *sim) versionsHeld() (held config.Quota) {
	for _, k := range s.versioning.keys {
		states, _ := s.statesOf(k) // checkVersions reports the error
		if len(states) == 0 {
			continue
		}
		last := &states[len(states)-1]
		doomed := k.doomedAfter(last)
		for _, id := range last.ids {
			if !doomed[id] {
				held.Files, held.Bytes = held.Files+1, held.Bytes+k.heads[id].Size
			}
		}
	}
	return held
}

// checkVersionRefused counts every version that has been sent, unless its row was buried before the call began.
func (s *sim) checkVersionRefused(c *call) {
	most := config.Quota{Files: 1, Bytes: max(c.size, 1)}
	for _, k := range s.versioning.keys {
		var buried []record.Ballot
		for _, h := range k.heads {
			if h.decided != 0 && h.decided < c.Start {
				buried = append(buried, h.Head().Buried...)
			}
		}
		for id, h := range k.heads {
			if h.VersionID() == id && !slices.Contains(buried, id) {
				most.Files, most.Bytes = most.Files+1, most.Bytes+h.Size
			}
		}
	}
	if c.Kind == history.Delete {
		s.reach(markerRefused)
		most.Bytes = 0
	}
	if limit := s.quotaWatch.limit; !exceeds(most, limit) {
		s.failf(Quota, "%v makes at most %+v under a quota of %+v, and was refused", writeText{c}, most, limit)
	}
}

// useWhatVersionsLeave checks that a calm bucket counts each version once, and takes markers up to its quota.
func (s *sim) useWhatVersionsLeave() {
	p, limit := &prober{sim: s, limit: restartLimit}, s.quotaWatch.limit
	var held config.Quota
	p.insist("a count of just the versions that are listed", func(n *node, done then) {
		p.listVersions(n, p.versioned(p.keys[0].Key), 1000, func(listed bool) {
			held = config.Quota{}
			for _, k := range s.versioning.keys {
				for _, v := range k.listed {
					held.Files, held.Bytes = held.Files+1, held.Bytes+v.Record.Size
				}
			}
			u, err := n.coord.Usage(filesBucket)
			p.Logf("%s: usage %+v, error %v; the versions are %+v", n.name, u, err, held)
			done(listed && err == nil && u.Certainty == wire.Counted && u.Files == held.Files && u.Bytes == held.Bytes)
		})
	}, func() {})
	p.finish()
	if s.Err() != nil || s.versioning.keep > 0 { // a rule may free room at any time
		return
	}
	p.insist("a delete", func(n *node, done then) {
		c := p.newWrite(p.keys[0], true, false)
		p.attempt(n, c, nil, func(ballot record.Ballot, err error) {
			p.answerWrite(c, ballot, err)
			full := limit.Files > 0 && held.Files >= limit.Files
			done(err == nil && !full || errors.Is(err, quota.ErrOverQuota) && full)
		})
	}, func() {})
	p.finish()
}
