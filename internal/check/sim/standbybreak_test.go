package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/env"
)

func (s twoSites) mustAddNothing() {
	before := s.view(s.to)
	err := s.copyNow()
	if after := s.view(s.to); err == nil || !slices.Equal(before, after) {
		s.to.failf(Standby, "a deleted file is back: the standby had %q, and has %q (error %v)", before, after, err)
	}
}

func TestABreakLetsNoNewerWriteTakeACopy(t *testing.T) {
	withAndWithoutVersions(t, func(s twoSites) {
		s.ofSource = config.Broken
		s.put()
		s.must(s.copyNow())
		s.put()
		if s.versioned {
			s.must(s.copyNow())
		} else {
			s.mustKeep()
		}
		s.must(s.delete(s.from, copiedKey))
		s.mustKeep()
		s.ofSource = config.Unbroken
		s.must(s.copyNow())
		s.mustAgree()
	})
}

func TestASourceThatWentBackRevivesNothing(t *testing.T) {
	withAndWithoutVersions(t, func(s twoSites) {
		s.put()
		last := s.put()
		s.must(s.copyNow())
		source := s.from
		if s.versioned {
			s.must(s.removeVersion(source, last))
			env.Sleep(s.outside, 2*time.Minute)
		} else {
			s.must(s.delete(source, copiedKey))
		}
		s.turnRound() // so the source is as it was before the delete
		if s.versioned {
			s.resolved = source.clock()
		}
		for _, s.ofSource = range []config.Break{config.Doubted, config.Broken} {
			s.mustAddNothing()
		}
	})
}

func TestABreakAddsNothingFromBeforeTheResolvedTime(t *testing.T) {
	withAndWithoutVersions(t, func(s twoSites) {
		s.put()
		env.Sleep(s.outside, 5*time.Second)
		s.ofSource, s.resolved = config.Broken, s.to.clock()
		s.mustAddNothing()
	})
}

func TestADoubtLetsWritesThroughAndKeepsRemovedVersions(t *testing.T) {
	withAndWithoutVersions(t, func(s twoSites) {
		s.ofSource = config.Doubted
		first := s.put()
		s.must(s.copyNow())
		s.put()
		s.must(errors.Join(s.copyNow(), s.delete(s.from, copiedKey), s.copyNow()))
		s.mustAgree()
		if s.versioned {
			s.must(s.removeVersion(s.from, first))
			s.mustKeep()
		}
	})
}

// mustFindLoss checks that the key makes a doubt a break.
func (s twoSites) mustFindLoss() {
	s.ofSource = config.Doubted
	if err := s.copyNow(); err == nil || !strings.Contains(err.Error(), "may have lost it") {
		s.to.failf(Standby, "a lost version lets the doubt end: %v", err)
	}
	s.mustKeep()
}

func TestADoubtTakesNoRemovalForAnother(t *testing.T) {
	scriptTwoSites(t, true, func(s twoSites) {
		s.put()
		s.must(s.copyNow())
		s.put()
		s.turnRound() // so the source lacks that version
		other := s.put()
		s.put()
		s.must(s.removeVersion(s.from, other))
		s.mustFindLoss()
	})
}

// expire deletes the key with a condition, as a lifecycle rule does.
func (s twoSites) expire() {
	_, err := at(s.from, func(n *node) (record.Ballot, error) {
		expiry := object.Write{Bucket: filesBucket, Key: copiedKey, If: object.AnyValue}
		return store(n.coord, access.Caller{}, expiry, record.Meta{})
	})
	s.must(err)
}

// doubtTheSource cuts the source's power, with the loss of what the function does. The workers then learn of a doubt.
func (s twoSites) doubtTheSource(lost func()) {
	source, snapshots := s.from, map[*node]*disk.Mem{}
	env.Sleep(s.outside, time.Second) // for every disk to sync
	for _, n := range source.nodes {
		snapshots[n] = n.disk.Clone(source.Rand)
	}
	mend := source.stopLedger() // so the config takes no position of the logs
	if lost != nil {
		lost()
	}
	restart := source.killMember(source.controller())
	for _, n := range source.nodes {
		source.cutPower(n)
	}
	mend()
	restart()
	for _, n := range source.nodes {
		source.replaceDisk(n, snapshots[n].Synced(source.Rand))
		source.boot(n)
	}
	env.Sleep(s.outside, 10*time.Second)
	s.ofSource, s.trust = source.config.BreakAfter(s.cleared), api.Trust{Point: source.config.Point(), Accepted: source.config.Version}
	if s.ofSource != config.Doubted {
		s.t.Errorf("the power cut is a break of the kind %v", s.ofSource)
	}
}

// laterWrites are what clients and rules may do to a key before the workers have compared it.
func laterWrites() map[string]func(twoSites) {
	expiries := func(n int) func(twoSites) {
		return func(s twoSites) {
			for range n {
				s.expire()
			}
		}
	}
	return map[string]func(twoSites){
		"a save":   func(s twoSites) { s.put() },
		"a delete": func(s twoSites) { s.must(s.delete(s.from, copiedKey)) },
		"1 expiry": expiries(1), "2 expiries": expiries(2), "3 expiries": expiries(3), "20 expiries": expiries(20),
		"saves and further power cuts": func(s twoSites) {
			for range 2 {
				s.put()
				s.doubtTheSource(nil)
			}
			s.put()
		},
	}
}

// withEachLaterWrite runs a script in each mode in which a write replaces a file.
func withEachLaterWrite(t *testing.T, script func(s twoSites, write func(twoSites))) {
	for name, write := range laterWrites() {
		t.Run(name, func(t *testing.T) {
			withAndWithoutVersions(t, func(s twoSites) {
				if s.versioned {
					s.must(setMode(s.from, record.Suspended))
				}
				script(s, write)
			})
		})
	}
}

func TestADoubtLetsNoLaterWriteHideALoss(t *testing.T) {
	for name, isNew := range map[string]bool{"an overwrite": false, "a new file": true} {
		t.Run(name, func(t *testing.T) {
			withEachLaterWrite(t, func(s twoSites, write func(twoSites)) {
				if !isNew {
					s.put()
				}
				s.doubtTheSource(func() {
					s.put()
					s.must(s.copyNow())
				})
				write(s)
				s.mustFindLoss()
			})
		})
	}
}

func TestADoubtLetsNoChangeOfTagsHideALoss(t *testing.T) {
	withAndWithoutVersions(t, func(s twoSites) {
		file := s.put()
		s.doubtTheSource(func() { s.must(errors.Join(s.retag(s.from, file), s.copyNow())) })
		s.must(s.retag(s.from, file))
		s.mustFindLoss()
	})
}

func TestADoubtTakesWritesThatFollowTheCopy(t *testing.T) {
	withEachLaterWrite(t, func(s twoSites, write func(twoSites)) {
		s.put()
		s.must(s.copyNow())
		s.put() // the standby lags
		s.doubtTheSource(nil)
		for range 3 {
			write(s)
			if err := s.copyNow(); !s.versioned || err != nil && !strings.Contains(err.Error(), "until the doubt") {
				s.must(err)
			}
		}
		if s.versioned { // a replaced null version waits for the doubt's end
			s.ofSource = config.Unbroken
			s.must(s.copyNow())
		}
		s.mustAgree()
	})
}

func TestADoubtTakesChangesOfTagsThatFollowTheCopy(t *testing.T) {
	withAndWithoutVersions(t, func(s twoSites) {
		file := s.put()
		s.must(errors.Join(s.retag(s.from, file), s.copyNow()))
		s.doubtTheSource(nil)
		for range 3 {
			s.must(errors.Join(s.retag(s.from, file), s.copyNow()))
		}
		s.mustAgree()
	})
}

func TestADoubtSoonAfterASwitchTakesConditionalWrites(t *testing.T) {
	scriptTwoSites(t, false, func(s twoSites) {
		s.put()
		s.must(s.copyNow())
		s.turnRound() // so the source's record is a copy, with an origin and a lineage of its own
		s.resolved = s.from.clock()
		s.doubtTheSource(nil)
		s.expire()
		s.expire()
		s.must(s.copyNow())
		s.mustAgree()
	})
}

func TestADoubtLooksBeneathEqualHeads(t *testing.T) {
	scriptTwoSites(t, true, func(s twoSites) {
		s.put()
		s.put()
		s.must(errors.Join(s.copyNow(), s.loseARow()))
		s.turnRound()
		s.mustFindLoss()
	})
}

func TestAHoleIsFilledBeneathTheNewerVersions(t *testing.T) {
	for _, size := range []int{100, 30_000} {
		for writes := 1; writes <= 3; writes++ {
			scriptTwoSites(t, true, func(s twoSites) {
				_, err := s.save(s.from, copiedKey, size)
				s.put()
				s.must(errors.Join(err, s.copyNow(), s.loseARow()))
				before, written := s.view(s.to), 0
				s.hasLost = true
				_ = s.copy(copiedKey, func(isWrite bool) bool { // the source is lost after some writes
					if isWrite {
						written++
					}
					return written > writes
				})
				if after := s.view(s.to); !slices.Contains(after, before[len(before)-1]) {
					s.to.failf(Standby, "the only copy is gone: the standby had %q, and has %q", before, after)
				}
				s.mustAgree()
			})
		}
	}
}

// The holes are of a large file, a delete marker and the null version. A worker has paused at each step of filling them.
func TestFilledHolesAreFoundByTheirIDsAndOutlastTheSweep(t *testing.T) {
	scriptTwoSites(t, true, func(s twoSites) {
		s.put()
		_, err := s.save(s.from, copiedKey, 30_000)
		s.must(errors.Join(err, s.delete(s.from, copiedKey), setMode(s.from, record.Suspended)))
		s.put()
		s.must(setMode(s.from, record.Enabled))
		last := s.put()
		s.must(errors.Join(s.copyNow(), s.loseARow(), s.loseARow(), s.loseARow()))
		s.hasLost = true
		for writes := range 3 {
			_ = s.copy(copiedKey, func(isWrite bool) bool {
				if isWrite {
					writes--
				}
				return writes < 0
			})
		}
		s.must(s.copyNow())
		for range 3 { // each comparison raises the floor
			s.mustAgree()
			env.Sleep(s.outside, 35*time.Second)
		}
		for _, w := range s.acknowledged {
			s.must(s.checkHas(w))
		}
		s.must(errors.Join(s.removeVersion(s.from, last), s.copyNow()))
		s.mustAgree()
	})
}

// The write of the row reaches only its own server, and loses. The source then removes the version.
func TestAFillThatHasLostBringsNoVersionBack(t *testing.T) {
	scriptTwoSites(t, true, func(s twoSites) {
		first, _ := s.put(), s.put()
		s.must(errors.Join(s.copyNow(), s.loseARow()))
		s.hasLost = true
		var lone *node
		s.to.net.Meddle = func(p *world.Packet) {
			s.to.meddle(p)
			if c := p.Request.Commit; lone == nil && c != nil && c.Record.Carried() != nil {
				lone = s.to.nodeNamed(p.From)
			}
			if lone != nil && (p.From == lone.name) != (p.To == lone.name) {
				p.Reset = true
			}
		}
		s.outside.Go(func() { _ = s.copyNow() })
		s.sleepUntil(func() bool { return lone != nil })
		env.Sleep(s.outside, 200*ms)
		s.to.kill(lone)
		s.to.net.Meddle = s.to.meddle
		s.must(s.removeVersion(s.from, first))
		s.insist(s.copyNow)
		s.to.boot(lone)
		env.Sleep(s.outside, 20*time.Second)
		s.mustAgree()
	})
}
