package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/server/coord"
)

const roomFile = 100 << 10

// smallDisks returns three servers with the default grace, each with room for about 100 files.
func smallDisks(t *testing.T) *sim { return smallDisksOf(t, 3) }

func smallDisksOf(t *testing.T, servers int) *sim {
	s := scriptedWith(t, servers, config.DefaultSettings(), "b")
	for _, n := range s.nodes {
		s.fill(n, 100*roomFile+2<<20)
	}
	s.Run(3 * time.Second)
	return s
}

// The writers would fill the disks many times over in the 2 s for which any replaced file is kept.
func TestOverwritesNeverFailForRoom(t *testing.T) {
	for _, controller := range []string{"up", "down"} {
		t.Run("controller "+controller, func(t *testing.T) {
			const writers, filesEach, rounds = 7, 10, 5
			s := smallDisks(t)
			if controller == "down" {
				s.stopLedger()
				for _, m := range s.members {
					m.process.Kill()
				}
			}
			running := writers
			for w := range writers {
				s.on(s.nodes[w%len(s.nodes)], func(co *session) {
					for i := range rounds * filesEach {
						if err := putOf("b", fmt.Sprint(w, "-", i%filesEach), roomFile)(co); err != nil {
							t.Errorf("put %d of writer %d: %v", i, w, err)
							break
						}
					}
					running--
				})
			}
			s.RunUntil(4*time.Minute, func() bool { return running == 0 })
			if running > 0 || s.Err() != nil {
				t.Fatalf("%d writers have not ended: %v", running, s.Err())
			}
		})
	}
}

func TestAFullClusterRefusesPromptlyAndTakesAFileRightAfterADelete(t *testing.T) {
	s := smallDisks(t)
	for i := 0; ; i++ {
		began := s.Elapsed()
		err := s.try(s.nodes[0], putOf("b", fmt.Sprint(i), roomFile))
		if err == nil {
			continue
		}
		if took := s.Elapsed() - began; !errors.Is(err, coord.ErrFull) || took > 1500*ms {
			t.Fatalf("after %v: %v", took, err)
		}
		break
	}
	for i := range 3 {
		s.do(t, s.nodes[1], putOf("b", fmt.Sprint(i), -1))
	}
	s.do(t, s.nodes[0], putOf("b", "new", roomFile))
}

// With a delete each second there is always garbage, and always too little. The writes that are to get it wait, and
// do get it. The others do not wait.
func TestRefusalsArePromptBesideATrickleOfDeletes(t *testing.T) {
	succeeds(t, trickleDeletes(t, smallDisks(t)))
}

// The garbage is dealt as if all groups shared it. That shows in about two runs of five.
func TestRefusalsArePromptBesideATrickleOfDeletesOnSixServers(t *testing.T) {
	takesMinutes(t)
	var slow error
	for offset := time.Duration(0); offset < 210*ms && slow == nil; offset += 7 * ms {
		s := smallDisksOf(t, 6)
		s.Run(offset)
		slow = trickleDeletes(t, s)
	}
	known.Bug(t, slow)
}

// trickleDeletes returns an error if a refusal was slow.
func trickleDeletes(t *testing.T, s *sim) error {
	const writers, deletes = 8, 30
	for files := 0; s.try(s.nodes[0], putOf("b", fmt.Sprint(files), roomFile)) == nil; {
		files++
	}
	var stored, refused, slow int
	var longest time.Duration
	running, end := writers, s.Elapsed()+(deletes+5)*time.Second
	for w := range writers {
		s.on(s.nodes[w%len(s.nodes)], func(co *session) {
			for i := 0; s.Elapsed() < end; i++ {
				began := s.Elapsed()
				err := putOf("b", fmt.Sprint(w, "-", i), roomFile)(co)
				took := s.Elapsed() - began
				switch {
				case err == nil:
					stored++
					continue
				case !errors.Is(err, coord.ErrFull):
					t.Errorf("put %d of writer %d: %v", i, w, err)
				case took > 2*time.Second:
					slow++
				}
				refused, longest = refused+1, max(longest, took)
			}
			running--
		})
		s.Run(130 * ms)
	}
	for i := range deletes {
		s.do(t, s.nodes[1], putOf("b", fmt.Sprint(i), -1))
		s.Run(time.Second)
	}
	s.RunUntil(time.Minute, func() bool { return running == 0 })
	if running > 0 || stored < deletes {
		t.Errorf("%d deletes made room for %d files, and %d writers have not ended", deletes, stored, running)
	}
	if slow > 0 {
		return fmt.Errorf("%d of %d refusals were slow, up to %v", slow, refused, longest)
	}
	return nil
}

// The owners' marks pass the window of its first query.
func TestANewFileThatWaitsForRoomOnDisksOutlastsRenewals(t *testing.T) {
	s := scriptedWith(t, 3, config.Settings{RenewEvery: 2 * time.Second, Grace: time.Second}, "b")
	for _, n := range s.nodes {
		s.fill(n, 100*roomFile+2<<20)
	}
	s.Run(3 * time.Second)
	for files := 0; s.try(s.nodes[0], putOf("b", fmt.Sprint(files), roomFile)) == nil; {
		files++
	}
	for i := range 3 {
		s.do(t, s.nodes[1], putOf("b", fmt.Sprint(i), -1))
	}
	began := s.Elapsed()
	s.net.Meddle = func(p *world.Packet) {
		p.Reset = p.Reply == nil && p.Request.Drop != nil && s.Elapsed() < began+6*time.Second
	}
	s.do(t, s.nodes[0], putOf("b", "new", roomFile))
	if took := s.Elapsed() - began; took < 2*time.Second {
		t.Errorf("the write has waited for only %v", took)
	}
}
