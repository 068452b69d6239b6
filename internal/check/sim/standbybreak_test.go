package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/object"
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

func TestADoubtTakesNoDeleteOfAnOlderFile(t *testing.T) {
	for writes := 1; writes <= 3; writes++ {
		scriptTwoSites(t, false, func(s twoSites) {
			s.put()
			s.must(s.copyNow())
			s.put()
			s.turnRound() // so the source lacks that save
			for range writes {
				s.expire()
			}
			s.mustFindLoss()
		})
	}
}

func TestADoubtTakesConditionalWritesThatFollowTheCopy(t *testing.T) {
	for _, switched := range []bool{false, true} {
		scriptTwoSites(t, false, func(s twoSites) {
			s.put()
			s.must(s.copyNow())
			if switched { // so the source's record is a copy, with an origin and a lineage of its own
				s.turnRound()
				env.Sleep(s.outside, 2*time.Minute)
			}
			s.ofSource, s.resolved = config.Doubted, s.from.clock()
			s.expire()
			s.expire()
			s.must(s.copyNow())
			s.mustAgree()
		})
	}
}

func TestADoubtSoonAfterASwitchTakesConditionalWrites(t *testing.T) {
	var broken error
	scriptTwoSites(t, false, func(s twoSites) {
		s.put()
		s.must(s.copyNow())
		s.turnRound()
		s.ofSource, s.resolved = config.Doubted, s.from.clock()
		s.expire()
		if broken = s.copyNow(); broken != nil && !strings.Contains(broken.Error(), "may have lost it") {
			s.must(broken)
		}
	})
	known.Bug(t, broken)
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
	var broken error
	scriptTwoSites(t, true, func(s twoSites) {
		s.put()
		s.put()
		s.must(errors.Join(s.copyNow(), s.loseARow()))
		before, hasWritten := s.view(s.to), false
		s.hasLost = true
		_ = s.copy(copiedKey, func(writes bool) (pauses bool) { // the source is lost after one write
			pauses, hasWritten = hasWritten, hasWritten || writes
			return pauses
		})
		if after := s.view(s.to); !slices.Contains(after, before[len(before)-1]) {
			broken = fmt.Errorf("the standby had %q, and has %q", before, after)
		}
		s.mustAgree()
	})
	known.Bug(t, broken)
}
