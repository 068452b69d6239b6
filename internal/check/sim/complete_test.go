package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/server/upload"
)

func (s *script) sendUpload() (u *multipart) {
	s.t.Helper()
	s.beginUpload(s.key, func(sent *multipart) { u = sent })
	s.until("sending parts", func() bool { return u != nil })
	return u
}

// holdWrite blocks a server's writes of the key once it has claimed the upload, and lets its reads pass. held reports whether it has begun one.
func (s *script) holdWrite(n *node) (held func() bool, lift func()) {
	claimed, begun := false, false
	lift = s.block(func(p *world.Packet) bool {
		q := p.Request.Query
		claimed = claimed || p.From == n.name && p.Request.Commit != nil && record.Internal(p.Request.Commit.Key.Name)
		writes := claimed && p.From == n.name && q != nil && q.Key == s.storedKey() && q.Intent != wire.Look
		begun = begun || writes
		return writes
	})
	return func() bool { return begun }, lift
}

// dieInComplete runs a Complete whose server dies once it has claimed the upload, or once it has written the file too.
func (s *script) dieInComplete(u *multipart, withFile bool) {
	s.t.Helper()
	n := s.outsider()
	held, lift := s.holdWrite(n)
	s.complete(n, u)
	s.until("the claim", held)
	if withFile {
		s.block(func(p *world.Packet) bool {
			return p.From == n.name && p.Request.Commit != nil && record.Internal(p.Request.Commit.Key.Name)
		})
		lift()
		s.until("writing the file", s.hasFile)
		s.wait(100 * ms)
	}
	s.kill(n)
}

func (s *script) repeatComplete(u *multipart) *call {
	s.t.Helper()
	s.complete(s.outsider(), u)
	c := u.completes[len(u.completes)-1]
	s.until("the repeated Complete", func() bool { return c.Outcome != history.Unknown })
	return c
}

func (s *script) tryAbort(u *multipart) error {
	return s.try(s.outsider(), func(c *session) error { return c.Abort(filesBucket, u.Upload) })
}

func sendPartOf(u *multipart, text string, r *coord.Reservation) func(*session) error {
	return func(c *session) error {
		w := object.Write{Body: blob.From(strings.NewReader(text)), Size: int64(len(text)), Reserved: r}
		return s3test.WritePart(c, filesBucket, u.Upload, 99, w, record.Meta{ETag: text})
	}
}

// repeatAfterADelete repeats a Complete whose server died once it had written the file, and returns an error if the file is back.
func repeatAfterADelete(t *testing.T, between func(*script)) error {
	s := newScript(t)
	u := s.sendUpload()
	s.dieInComplete(u, true)
	// Nobody but the repeat gets to look at the upload.
	repeater := s.outsider()
	s.block(func(p *world.Packet) bool {
		return p.From != repeater.name && p.Request.Query != nil && record.Internal(p.Request.Query.Key.Name)
	})
	s.remove()
	between(s)
	s.complete(repeater, u)
	s.until("the repeat", func() bool { return u.completes[1].Outcome != history.Unknown })
	if got := s.read(); got != history.Absent {
		return fmt.Errorf("a read of the deleted file finds %v", got)
	}
	return nil
}

func TestARepeatedCompleteBringsNoFileBack(t *testing.T) {
	succeeds(t, repeatAfterADelete(t, func(*script) {}))
}

func TestARepeatedCompleteBringsNoFileBackOnceItsDeleteIsOld(t *testing.T) {
	for name, moves := range map[string][]api.Move{"a handover": {{}}, "three sets of owners": {{Replace: 3}, {Replace: 3}}} {
		t.Run(name, func(t *testing.T) {
			succeeds(t, repeatAfterADelete(t, func(s *script) {
				for _, n := range s.nodes {
					if !n.serving() {
						s.boot(n) // it may be a new owner
					}
				}
				for _, move := range moves {
					s.plan(move)
					s.awaitComplete()
					s.wait(2 * aWhile)
				}
			}))
		})
	}
}

func TestThePartsOfADeletedFileGoThoughItsCompleteDied(t *testing.T) {
	s := newScript(t)
	u := s.sendUpload()
	s.dieInComplete(u, true)
	s.remove()
	a, _, _ := s.owners()
	s.until("deleting the parts", func() bool {
		left := false
		_ = a.store.Entries(record.Key{Bucket: s.bucketID(s.key), Name: record.FirstInternal}, func(e *record.Entry) bool {
			left = left || e.Record.Live
			return true
		})
		return !left
	})
}

func TestAnUploadOutlivesTheDeathOfItsComplete(t *testing.T) {
	for name, next := range map[string]func(*script, *multipart) error{
		"a repeat": func(s *script, u *multipart) error {
			s.mustRead(s.repeatComplete(u))
			return nil
		},
		"an Abort": (*script).tryAbort,
		"a part":   func(s *script, u *multipart) error { return s.try(s.outsider(), sendPartOf(u, "more", nil)) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			u := s.sendUpload()
			s.dieInComplete(u, false)
			if err := next(s, u); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAnAbortFindsTheFileOfACompleteThatDied(t *testing.T) {
	s := newScript(t)
	u := s.sendUpload()
	s.dieInComplete(u, true)
	if err := s.tryAbort(u); !errors.Is(err, upload.ErrNoSuchUpload) || errors.Is(err, coord.ErrIndeterminate) {
		t.Errorf("got %v", err)
	}
	s.mustRead(u.completes[0])
}

func TestRefusedCompletesLeaveTheirUploadOpen(t *testing.T) {
	for apart := time.Duration(0); apart < 20*ms; apart += ms {
		s := newScript(t)
		u := s.sendUpload()
		s.pConditional, s.key.lastSeen = 1, u.content // which the key does not hold
		s.complete(s.outsider(), u)
		s.wait(apart)
		s.complete(s.outsider(), u)
		s.until("both refusals", func() bool {
			return u.completes[0].Outcome == history.ConditionFailed && u.completes[1].Outcome == history.ConditionFailed
		})
		s.do(t, s.outsider(), sendPartOf(u, "more", nil))
	}
}

func TestARepeatedCompleteKnowsItsFileBehindConditionalWrites(t *testing.T) {
	s := newScript(t)
	u := s.sendUpload()
	first := s.repeatComplete(u)
	s.mustRead(first)
	s.key.lastSeen = first.Value
	s.awaitOK("a conditional put", s.beginPut(s.outsider(), true))
	s.do(t, s.outsider(), func(c *session) error {
		_, err := c.Complete(upload.Completion{Bucket: filesBucket, Upload: u.Upload, ETag: "assembled"})
		return err
	})
}

// A second Complete joins the claim and fails, after the first has written the file.
func TestAFailedCompleteLeavesItsRivalsClaim(t *testing.T) {
	s := newScriptWithGrace(t, time.Hour)
	u := s.sendUpload()
	first, second := s.outsider(), s.outsider()
	claimed, lift := s.holdWrite(first)
	s.complete(first, u)
	s.until("the first claim", claimed)
	joined, _ := s.holdWrite(second)
	s.complete(second, u)
	s.until("the second claim", joined)

	s.block(func(p *world.Packet) bool {
		return p.From == first.name && p.Request.Commit != nil && record.Internal(p.Request.Commit.Key.Name)
	})
	lift()
	s.until("writing the file", s.hasFile)
	s.wait(100 * ms)
	s.kill(first)
	s.until("the second Complete", func() bool { return u.completes[1].Outcome != history.Unknown })
	if err := s.tryAbort(u); !errors.Is(err, upload.ErrNoSuchUpload) {
		t.Errorf("the upload was both completed and aborted: %v", err)
	}
}

func TestTheSendingOfAPartThatEndsLastCounts(t *testing.T) {
	s := newScript(t)
	u, n := s.sendUpload(), s.outsider()
	reserve := func() (r *coord.Reservation) {
		s.do(t, n, func(c *session) error {
			reserved, err := c.Reserve(filesBucket, u.PartName(record.Part{Number: 99}))
			r = &reserved
			return err
		})
		return r
	}
	counts := func(want string) {
		t.Helper()
		s.do(t, n, func(c *session) error {
			parts, _, err := c.Parts(filesBucket, u.Upload, 99, 1)
			if err == nil && parts[0].Meta.ETag != want {
				t.Errorf("%q counts, want %q", parts[0].Meta.ETag, want)
			}
			return err
		})
	}
	stray, slow := reserve(), reserve()
	var staged object.Staged
	s.do(t, n, func(c *session) error {
		upload, err := c.Resume(filesBucket, u.Upload)
		if err == nil {
			staged, err = upload.Stage(99, object.Write{Body: blob.From(strings.NewReader("slow")), Size: 4, Since: slow})
		}
		return err
	})
	s.do(t, n, sendPartOf(u, "quick", reserve()))
	*slow = *reserve() // the tail of its body
	s.do(t, n, func(*session) error {
		defer staged.Close()
		_, err := staged.Commit(record.Meta{ETag: "slow"})
		return err
	})
	counts("slow")
	if err := s.try(n, sendPartOf(u, "stray", stray)); !errors.Is(err, coord.ErrReservationExpired) {
		t.Errorf("an attempt that came after other sendings got %v", err)
	}
	counts("slow")

	// Another call's sending of the same bytes stands for this one only while it counts.
	overtaken := reserve()
	s.do(t, n, sendPartOf(u, "same", reserve()))
	s.do(t, n, sendPartOf(u, "other", reserve()))
	if err := s.try(n, sendPartOf(u, "same", overtaken)); !errors.Is(err, coord.ErrReservationExpired) {
		t.Errorf("a sending whose twin no longer counts got %v", err)
	}

	// A body that can be sent again is refused, and counts when it has been.
	s.do(t, n, func(c *session) error {
		reserved, err := c.Reserve(filesBucket, u.PartName(record.Part{Number: 99}))
		if err != nil {
			return err
		}
		upload, err := c.Resume(filesBucket, u.Upload)
		if err == nil {
			staged, err = upload.Stage(99, object.Write{Body: blob.From(strings.NewReader("again")), Size: 5, Reserved: &reserved})
		}
		return err
	})
	s.do(t, n, sendPartOf(u, "quick", reserve()))
	if err := s.try(n, func(*session) error {
		defer staged.Close()
		_, err := staged.Commit(record.Meta{ETag: "again"})
		return err
	}); !errors.Is(err, coord.ErrReservationExpired) {
		t.Errorf("the first sending got %v", err)
	}
	s.do(t, n, sendPartOf(u, "again", reserve()))
	counts("again")
}
