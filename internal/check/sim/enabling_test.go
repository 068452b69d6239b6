package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// A plain save or delete has reached one owner when its server dies. Enabling versioning does without that owner.
func TestASaveInDoubtFromBeforeVersioningReplacesNoFileThatIsSeenAfterwards(t *testing.T) {
	for seenBy, see := range map[string]func(*versionScene){
		"a listing": func(s *versionScene) { s.expect("old") },
		"a read":    func(s *versionScene) { s.do(s.t, s.other, reading(record.VersionRef{})) },
		"a condition": func(s *versionScene) {
			if err := s.try(s.other, saveK("new", ifAbsent)); !errors.Is(err, object.ErrPrecondition) {
				s.t.Fatalf("a create ends with %v", err)
			}
		},
	} {
		for write, size := range map[string]int{"a save": 1, "a delete": -1} {
			t.Run(write+" and "+seenBy, func(t *testing.T) {
				s := newUnversionedScene(t)
				s.save("old")
				s.block(scans(), commits().notTo(s.a))
				s.begin(saving("k", "plain", size, nil))
				s.kill(s.n)
				s.block(scans().to(s.a), scans().from(s.a), queries().to(s.a), listings().to(s.a))
				s.enable()
				see(s)
				s.block()
				s.Run(aWhile)
				s.expect("old")
			})
		}
	}
}

// saveFiles saves files with different keys, and returns what a listing of their versions shows.
func (s *versionScene) saveFiles(n int) string {
	for i := range n {
		s.do(s.t, s.n, saving(fmt.Sprint(i), "old", 1, nil))
	}
	return strings.TrimSpace(strings.Repeat("old ", n))
}

func TestAListingIsPromptAfterVersioningWasEnabledBesideADeadOwner(t *testing.T) {
	s := newUnversionedScene(t)
	want := s.saveFiles(500)
	s.kill(s.a)
	s.Run(aWhile)
	s.enable()
	s.syncEverywhereIn(20 * ms)
	for _, limit := range []time.Duration{4 * time.Second, 200 * ms} {
		began := s.Elapsed()
		s.expect(want)
		if took := s.Elapsed() - began; took > limit {
			t.Errorf("the listing takes %v, want at most %v", took, limit)
		}
	}
}

// The versioned window cannot complete, since one owner is not heard by the others.
func TestOlderFilesNeedNoRoundWhileAllTheirOwnersAnswer(t *testing.T) {
	s := newUnversionedScene(t)
	s.save("old")
	s.Run(aWhile)
	s.block(scans().to(s.a), scans().from(s.a))
	s.enable()
	s.block(scans().to(s.a), scans().from(s.a), func(p *world.Packet) bool {
		if commits()(p) {
			t.Error("a read has committed the file again")
		}
		return false
	})
	s.do(t, s.other, reading(record.VersionRef{}))
	var versions string
	s.do(t, s.other, listing(coord.Selection{Limit: 10}, &versions))
}

// enabledBesideADeadOwner returns three servers with a file from before versioning. The first is dead, the rest serve.
func enabledBesideADeadOwner(t *testing.T) *sim {
	s := scriptedWith(t, 3, config.Settings{RenewEvery: time.Hour, Grace: time.Second, ReplaceAfter: time.Hour}, "b")
	s.do(t, s.nodes[1], saving("k", "old", 1, nil))
	s.Run(aWhile)
	s.kill(s.nodes[0])
	s.Run(aWhile)
	s.do(t, s.nodes[1], enabling)
	s.Run(aWhile)
	return s
}

func TestAReadOfAFileFromBeforeVersioningIsNoChange(t *testing.T) {
	s := enabledBesideADeadOwner(t)
	follow := api.Pass{FromNow: true}
	pass := func() (changes []api.FileChange) {
		s.do(t, s.nodes[1], func(*session) error {
			passed, err := s.nodes[1].changes.Pass(access.Caller{}, follow)
			if err == nil {
				changes, follow.Checkpoint = passed.Changes, passed.Checkpoint
			}
			return err
		})
		return changes
	}
	pass()
	if changes := pass(); len(changes) > 0 {
		t.Fatalf("before any read the feed yields %v", changes)
	}
	s.do(t, s.nodes[1], reading(record.VersionRef{}))
	var repeated error
	if changes := pass(); len(changes) > 0 {
		repeated = fmt.Errorf("after a read the feed yields %v", changes)
	}
	known.Bug(t, repeated)
}

func TestFullDisksServeAFileFromBeforeVersioningBesideADeadOwner(t *testing.T) {
	s := enabledBesideADeadOwner(t)
	for _, n := range s.nodes[1:] {
		s.fill(n, 0)
	}
	s.Run(aWhile)
	known.Bug(t, only(t, coord.ErrFull, s.try(s.nodes[1], reading(record.VersionRef{}))))
}
