package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/sys/env"
)

// swapK saves "k" on condition that it is still what a read has found. It does not mind if that condition fails.
func swapK(s *versionScene, etag string) func(*session) error {
	return func(c *session) error {
		file, err := c.Read(object.Read{Bucket: "b", Key: "k"})
		if err != nil {
			return err
		}
		err = saveK(etag, func(present *record.Record) error {
			if present.Meta.ETag != file.Meta.ETag {
				return object.ErrPrecondition
			}
			return nil
		})(c.For(s.arrive(s.other, nil)))
		if errors.Is(err, object.ErrPrecondition) {
			return nil
		}
		return err
	}
}

// The Complete is late by the syncs of its own claim. The bucket has no versions.
func TestSlowDisksRefuseNoCompleteBesideSwapsOrChangesOfTags(t *testing.T) {
	for name, rival := range map[string]func(*versionScene, *session, int) error{
		"swaps": func(s *versionScene, c *session, i int) error { return swapK(s, fmt.Sprint(i))(c) },
		"changes of tags": func(_ *versionScene, c *session, _ int) error {
			err := tagging(record.VersionRef{}, "a=1")(c)
			if errors.Is(err, coord.ErrLate) {
				return nil // its own syncs can make it late too
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, going, made := newUnversionedScene(t), true, 0
			s.save("first")
			s.syncEverywhereIn(300 * ms)
			s.on(s.other, func(c *session) {
				for ; going; env.Sleep(s.other.process, 100*ms) {
					succeeds(t, rival(s, c, made))
					made++
				}
			})
			s.Run(aWhile)
			for range 10 {
				before := made
				s.awaitOrFail(t, "the rival's next write", func() bool { return made > before+1 })
				s.Run(s.UpTo(time.Second))
				s.do(t, s.n, saveKInParts("parts"))
			}
			going = false
			s.Run(aWhile)
		})
	}
}

// beginSlowComplete has a Complete arrive at a key that was saved with a condition.
func (s *versionScene) beginSlowComplete() (end func() error) {
	var u record.Upload
	s.do(s.t, s.n, func(c *session) (err error) {
		u, err = sendK(c)
		return err
	})
	s.syncEverywhereIn(300 * ms)
	caller := s.arrive(s.n, nil)
	return s.begin(func(c *session) error { return completeK(c.For(caller), u, "parts") })
}

// Its server pauses at some point, and its client gives up unseen and writes again.
func TestAnAbandonedCompleteThatHoldsATurnUndoesNothing(t *testing.T) {
	for name, later := range map[string]func(*session) error{
		"a swap": saveK("later", ifAnything), "a plain save": saveK("later", nil), "a Complete": saveKInParts("later"),
	} {
		t.Run(name, func(t *testing.T) {
			s := newUnversionedScene(t)
			for pauseAt := time.Duration(0); pauseAt < 1500*ms; pauseAt += 100 * ms {
				s.do(t, s.other, saveK("first", ifAnything))
				end := s.beginSlowComplete()
				s.Run(pauseAt)
				s.n.process.Pause()
				s.Run(coord.Prompt)
				s.syncEverywhereIn(ms)
				for tries := 1; s.try(s.other, later) != nil; tries++ {
					if tries == 3 {
						t.Fatalf("after a pause at %v, the key takes no write", pauseAt)
					}
				}
				s.n.process.Resume()
				_ = end() // nobody is waiting for it
				if got := s.metaOfK().ETag; got != "later" {
					t.Fatalf("after a pause at %v, a read finds %q", pauseAt, got)
				}
				s.Run(2 * aWhile)
			}
		})
	}
}

// A rival has died after its promise, so the Complete's read of the key needs a round.
func TestACompleteDoesNotWaitForItsOwnHeldTurn(t *testing.T) {
	s := newUnversionedScene(t)
	s.do(t, s.other, saveK("first", ifAnything))
	var u record.Upload
	s.do(t, s.other, func(c *session) (err error) {
		u, err = sendK(c)
		return err
	})
	s.syncEverywhereIn(100 * ms)
	for range 20 {
		s.do(t, s.other, saving("another", "x", 1, nil)) // so that this server expects slow rounds
	}
	s.block(commits().from(s.n))
	s.begin(saveK("rival", ifAnything))
	s.Run(200 * ms)
	s.kill(s.n)
	began := s.Elapsed()
	s.do(t, s.other, func(c *session) error { return completeK(c, u, "parts") })
	if took := s.Elapsed() - began; took > 3*time.Second {
		t.Errorf("the Complete takes %v", took)
	}
}
