package sim

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/ops/standby"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/store/records"
)

const copiedKey = "a"

// twoSites scripts a pair with no faults and no feed. A third site stands for a source that has lost everything.
type twoSites struct {
	*pair
	t *testing.T
}

func scriptTwoSites(t *testing.T, versioned bool, script func(twoSites)) {
	site := profile{servers: 3, zones: 3, controls: 1, syncTime: ms,
		settings: config.Settings{RenewEvery: time.Hour, Grace: time.Minute, ReplaceAfter: time.Hour},
		tuning:   records.Tuning{SegmentSize: 64 << 10, Reserve: 256 << 10}}
	p := newPair(newWorld(t, 1), site, site, site)
	p.names = []string{copiedKey}
	if versioned {
		p.enableVersions()
	}
	p.pairUp()
	p.do("the script", func() { script(twoSites{p, t}) })
	succeeds(t, p.Err())
}

func withAndWithoutVersions(t *testing.T, script func(twoSites)) {
	t.Run("plain", func(t *testing.T) { scriptTwoSites(t, false, script) })
	t.Run("versioned", func(t *testing.T) { scriptTwoSites(t, true, script) })
}

func (s twoSites) must(err error) {
	if err != nil {
		s.Fail(err)
	}
}

func (s twoSites) put() object.Read {
	version, err := s.save(s.from, copiedKey, 100)
	s.must(err)
	return version
}

func (s twoSites) copyNow() error { return s.copy(copiedKey, func(bool) bool { return false }) }

// pauseAWorker leaves one that has read the source, and has yet to write.
func (s twoSites) pauseAWorker() {
	if err := s.copy(copiedKey, func(writes bool) bool { return writes }); !errors.Is(err, errPaused) {
		s.t.Errorf("the worker has not paused: %v", err)
	}
}

func (s twoSites) resync() {
	due, err := s.differences()
	s.must(err)
	if due[copiedKey] {
		s.must(s.copyNow())
	}
}

func (s twoSites) mustAgree() {
	s.wakePaused()
	if source, copied := s.view(s.from), s.view(s.to); !slices.Equal(source, copied) {
		s.to.failf(Standby, "the sites differ:\nsource  %.2000q\nstandby %.2000q", strings.Join(source, ", "), strings.Join(copied, ", "))
	}
	if due, err := s.differences(); err != nil || len(due) > 0 {
		s.to.failf(Standby, "a resync of equal sites would copy %v (error %v)", due, err)
	}
}

func (s twoSites) mustKeep() {
	before := s.view(s.to)
	err := s.copyNow()
	after := s.view(s.to)
	if slices.ContainsFunc(before, func(line string) bool { return !slices.Contains(after, line) }) {
		s.to.failf(Standby, "the only copy is gone: the standby had %q, and has %q", before, after)
	}
	if err == nil || !strings.Contains(err.Error(), "is kept") {
		s.to.failf(Standby, "a copy that is kept has the outcome %v", err)
	}
}

// turnRound promotes the standby as it is, and has the old site follow it.
func (s twoSites) turnRound() {
	s.setRole(s.to, nil)
	s.setRole(s.from, s.to)
	s.follow(s.to, s.from)
}

func TestAStandbyServesNoClient(t *testing.T) {
	withAndWithoutVersions(t, func(s twoSites) {
		s.put()
		s.must(s.copyNow())
		s.turnRound()
		for range 30 {
			s.request(s.to)
		}
		s.mustAgree()
	})
}

func TestAPausedWorkerPutsNoOlderFileOnTop(t *testing.T) {
	withAndWithoutVersions(t, func(s twoSites) {
		s.put()
		s.pauseAWorker()
		calls := 0
		_ = s.copy(copiedKey, func(bool) bool { // this one pauses as soon as it has read the source
			calls++
			return calls > 2
		})
		s.put()
		s.must(s.copyNow())
		s.mustAgree()
	})
}

// comeAndGo leaves a paused worker with a file that the source no longer has.
func (s twoSites) comeAndGo() {
	version := s.put()
	s.pauseAWorker()
	if s.versioned {
		s.must(s.removeVersion(s.from, version))
	} else {
		s.must(s.delete(s.from, copiedKey))
	}
}

func TestAPausedWorkerBringsNoFileBack(t *testing.T) {
	withAndWithoutVersions(t, func(s twoSites) {
		s.comeAndGo()
		s.must(s.copyNow())
		s.mustAgree()
	})
}

func TestAResyncStopsAPausedWorker(t *testing.T) {
	withAndWithoutVersions(t, func(s twoSites) {
		s.comeAndGo()
		s.resync()
		s.mustAgree()
	})
}

func TestAStandbyKeepsWhatItsSourceHasLost(t *testing.T) {
	withAndWithoutVersions(t, func(s twoSites) {
		s.put()
		s.put()
		s.must(s.copyNow())
		s.from = s.sites[2]
		s.mustKeep()
	})
}

func TestAnOldPrimaryKeepsItsLastWritesUntilTheyAreReleased(t *testing.T) {
	withAndWithoutVersions(t, func(s twoSites) {
		s.put()
		s.must(s.copyNow())
		s.put()
		s.turnRound()
		s.mustKeep()
		s.released = true
		s.resync()
		s.mustAgree()
	})
}

func TestAWorkerThatPausesBetweenVersionsAddsNoneTwice(t *testing.T) {
	scriptTwoSites(t, true, func(s twoSites) {
		s.put()
		s.put()
		hasWritten := false
		_ = s.copy(copiedKey, func(writes bool) (pauses bool) { // it pauses
			pauses, hasWritten = hasWritten, hasWritten || writes
			return pauses
		})
		s.must(s.copyNow())
		s.mustAgree()
	})
}

func TestChangesToOldVersionsReachTheStandby(t *testing.T) {
	scriptTwoSites(t, true, func(s twoSites) {
		first, second, _, last := s.put(), s.put(), s.put(), s.put()
		for _, change := range []func() error{
			func() error { return nil },
			func() error { return s.retag(s.from, first) },
			func() error { return s.removeVersion(s.from, second) },
			func() error { return s.retag(s.from, last) },
			func() error { return s.removeVersion(s.from, last) },
			func() error { return errors.Join(setMode(s.from, record.Suspended), s.delete(s.from, copiedKey)) },
		} {
			s.must(change())
			s.resync()
			s.mustAgree()
		}
	})
}

func TestAnOldPrimaryGetsBackAVersionThatItAloneRemoved(t *testing.T) {
	scriptTwoSites(t, true, func(s twoSites) {
		first, second, _ := s.put(), s.put(), s.put()
		s.must(s.copyNow())
		s.must(s.removeVersion(s.from, second))
		s.turnRound()
		s.released = true
		s.put()
		s.must(s.retag(s.from, first))
		s.resync()
		s.mustAgree()
	})
}

func TestAfterABreakEveryVersionIsComparedAgain(t *testing.T) {
	scriptTwoSites(t, true, func(s twoSites) {
		s.put()
		s.put()
		s.must(s.copyNow())
		s.must(s.loseARow())
		s.lastBreak = s.to.config.Version
		s.must(s.copyNow())
		s.mustAgree()
	})
}

func TestALostVersionIsCopiedAgain(t *testing.T) {
	scriptTwoSites(t, true, func(s twoSites) {
		first, _ := s.put(), s.put()
		s.must(s.copyNow())
		_, err := s.markLost(first, true)
		s.hasLost = true
		s.must(errors.Join(err, s.copyNow()))
		if stillLost, err := s.markLost(first, false); stillLost || err != nil {
			s.to.failf(Standby, "the version is still lost (error %v)", err)
		}
		s.mustAgree()
	})
}

// unreadable is a source whose bytes are lost, though no record says so.
type unreadable struct{ *keyCopy }

func (u unreadable) Original(v record.VersionRef, unless record.Source) (*remote.Original, error) {
	original, err := u.keyCopy.Original(v, unless)
	if err == nil {
		original.ReadCloser = io.NopCloser(iotest.ErrReader(object.ErrLost))
	}
	return original, err
}

// Tags never go back, so a version whose tags the new source lacks is cleared and copied again.
func TestNoVersionIsClearedThatCannotBeCopiedAgain(t *testing.T) {
	scriptTwoSites(t, true, func(s twoSites) {
		first, _ := s.put(), s.put()
		s.must(errors.Join(s.copyNow(), s.retag(s.from, first)))
		s.turnRound()
		before, released := s.view(s.to), func(*record.Record) bool { return true }
		err := standby.Attempt{Sites: unreadable{s.steadyWorker()}, Runtime: s.outside, HasLost: true, Release: released}.Copy()
		if after := s.view(s.to); !errors.Is(err, object.ErrLost) || !slices.Equal(before, after) {
			s.to.failf(Standby, "the only copy is gone: the standby has %q (error %v)", after, err)
		}
	})
}

func (s twoSites) steadyWorker() *keyCopy {
	return &keyCopy{following: s.following, key: copiedKey, pauses: func(bool) bool { return false }}
}

// loseARow takes the standby's newest noncurrent version away, under a head that still claims to be a whole copy.
func (s twoSites) loseARow() error {
	c := s.steadyWorker()
	slot, err := c.Reserve()
	if err != nil {
		return err
	}
	rows, err := c.StandbyVersions(slot.Present.VersionID(), 1)
	if err == nil {
		_, err = c.Edit(slot, api.VersionEdit{Remove: []record.Ballot{rows.Versions[0].ID}, Placing: slot.Present.Placing()})
	}
	return err
}

func TestACopyIsLocatedByItsSourcesID(t *testing.T) {
	scriptTwoSites(t, true, func(s twoSites) {
		versions := []object.Read{s.put(), s.put()}
		s.must(s.copyNow())
		for _, v := range versions {
			_, err := s.to.operator().LocateVersion(v.Bucket, v.Key, v.Version)
			s.must(err)
		}
	})
}

// The copy shows its source's id. That is from a later window than any at the standby, so it is above the site's own ids.
func TestAListingOfVersionsGoesOnPastACopyFromBeforeVersioning(t *testing.T) {
	scriptTwoSites(t, false, func(s twoSites) {
		source, site := s.from, s.to
		for range 3 {
			s.setRole(source, site)
			s.setRole(source, nil)
		}
		s.put()
		s.must(s.copyNow())
		s.setRole(site, nil)
		s.insist(func() error { return setMode(site, record.Enabled) })
		for versions := 1; versions <= 2; versions++ { // the copy is the head, and then a row
			q := object.VersionSelection{Selection: coord.Selection{From: copiedKey, Limit: versions}}
			list := func(n *node) (object.VersionPage, error) { return n.coord.ListVersions(asWorker(), filesBucket, q) }
			page, err := at(site, list)
			if err != nil || len(page.Versions) != versions {
				t.Errorf("the first page has %d versions of %d (error %v)", len(page.Versions), versions, err)
				return
			}
			last := page.Versions[versions-1]
			if !last.Record.ShownID().Above(page.Versions[0].Record.VersionID()) {
				t.Error("the source's id is not above the site's own")
			}
			q.Below = last.Place
			if page, err = at(site, list); err != nil || len(page.Versions) > 0 {
				site.failf(Standby, "the next page repeats %d versions (error %v)", len(page.Versions), err)
			}
			_, err = s.save(site, copiedKey, 100)
			s.must(err)
		}
	})
}

// The versions are too many for one page, one removal, or a search without bisecting.
func TestALongHistoryIsCopiedAndFoundByItsIDs(t *testing.T) {
	scriptTwoSites(t, true, func(s twoSites) {
		var versions []object.Read
		for i := range 560 {
			versions = append(versions, s.put())
			if i == 10 || i == 20 {
				s.resync()
			}
		}
		s.resync()
		for _, w := range slices.Concat(s.acknowledged[:24], s.acknowledged[44:52], s.acknowledged[555:]) {
			s.must(s.checkHas(w))
		}
		for _, v := range versions[3:] {
			s.must(s.removeVersion(s.from, v))
		}
		s.resync()
		s.mustAgree()
	})
}

// markLost sets or clears the mark of one of the standby's noncurrent versions.
func (s twoSites) markLost(version object.Read, mark bool) (wasLost bool, _ error) {
	return at(s.to, func(n *node) (bool, error) {
		file, err := n.coord.Service.Read(asWorker(), version)
		if err != nil {
			return false, err
		}
		row := record.Key{Bucket: 1, Name: copiedKey}.Row(file.Origin)
		return file.Lost, n.coord.Records.MarkLost(row, file.Origin, mark, time.Second)
	})
}

func TestALostVersionIsMendedBeneathTheNewerOnes(t *testing.T) {
	scriptTwoSites(t, true, func(s twoSites) {
		small := s.put()
		large, err := s.save(s.from, copiedKey, 30_000)
		s.put()
		s.must(errors.Join(err, s.copyNow()))
		whole := s.view(s.to)
		for _, version := range []object.Read{small, large} {
			_, err := s.markLost(version, true)
			s.must(err)
		}
		s.hasLost = true
		written := 0
		_ = s.copy(copiedKey, func(writes bool) bool { // the source is lost after two writes
			if writes {
				written++
			}
			return written > 2
		})
		if after := s.view(s.to); !slices.Equal(whole, after) {
			s.to.failf(Standby, "the only copy is gone: the standby had %q, and has %q", whole, after)
		}
		s.mustAgree()
	})
}
