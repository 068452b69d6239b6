package sim

import (
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// startOfASecond waits until a second has just begun.
func (s *script) startOfASecond() {
	s.wait(time.Second + 50*ms - time.Duration(s.Now().Nanosecond()))
}

func TestAFileSaysWhetherItsSecondIsShared(t *testing.T) {
	for name, c := range map[string]struct {
		writes func(s *script)
		want   bool
	}{
		"alone":          {func(s *script) { s.put() }, false},
		"a second later": {func(s *script) { s.put(); s.startOfASecond(); s.put() }, false},
		"at once":        {func(s *script) { s.put(); s.put() }, true},
		"after a delete": {func(s *script) { s.put(); s.remove(); s.put() }, true},
		"conditional": {func(s *script) {
			s.key.lastSeen = s.put().Value
			s.awaitOK("a conditional put", s.beginPut(s.outsider(), true))
		}, true},
		"after a future date": {func(s *script) {
			s.withClocksAhead(func() { s.put() })
			s.put()
			s.startOfASecond()
			s.put()
		}, true},
		"beside a write that has yet to commit": {func(s *script) {
			slow := s.outsider()
			s.block(commits().from(slow))
			first := s.beginPut(slow, false)
			s.until("sending the record", func() bool { return len(first.origins) > 0 })
			s.put()
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.keepInline()
			a, _, _ := s.owners()
			s.startOfASecond()
			c.writes(s)
			s.wait(100 * ms)
			if got := s.shows(a).Meta.SharedSecond; got != c.want {
				t.Errorf("got %v", got)
			}
		})
	}
}

func TestPartsOfOtherKeysShareNoFilesSecond(t *testing.T) {
	s, u := scripted(t, 4, time.Hour, "b"), record.Upload{File: "other"}
	s.do(t, s.nodes[0], func(c *session) (err error) { u.ID, err = c.CreateUpload("b", u.File, nil, nil); return err })
	s.Run(2*time.Second - time.Duration(s.Now().Nanosecond()) + 50*ms)
	for number := range uint16(300) {
		s.on(s.nodes[1], func(c *session) {
			if err := s3test.WritePart(c, "b", u, number+1, object.Write{Body: blob.From(strings.NewReader("x")), Size: 1}, record.Meta{ETag: "x"}); err != nil {
				s.Fail(err)
			}
		})
	}
	s.Run(500 * ms)
	if s.datedK(t).SharedSecond {
		t.Error("a file that was saved once would fail If-Unmodified-Since with its own date")
	}
}

// There are more parts than the owners' lists of proposals hold.
func TestPartsOfOtherKeysShareNoReservedFilesSecond(t *testing.T) {
	s, u := newSlowWriter(t), &multipart{Upload: record.Upload{File: "other"}}
	var reserved coord.Reservation
	s.do(t, s.n, func(c *session) (err error) {
		if u.ID, err = c.CreateUpload("b", u.File, nil, nil); err == nil {
			reserved, err = c.Reserve("b", "k")
		}
		return err
	})
	for number := range uint16(1200) {
		s.do(t, s.n, func(c *session) error {
			return s3test.WritePart(c, "b", u.Upload, number+1, object.Write{Body: blob.From(strings.NewReader("x")), Size: 1}, record.Meta{ETag: "x"})
		})
	}
	s.Run(4 * time.Second)
	s.do(t, s.n, writeK(object.Write{Reserved: &reserved}))
	if s.metaOfK().SharedSecond {
		t.Error("a file that was saved once would fail If-Unmodified-Since with its own date")
	}
}

func TestAHedgedReservationSharesNoSecond(t *testing.T) {
	s := newSlowWriter(t)
	s.Run(2*time.Second - time.Duration(s.Now().Nanosecond()) + 50*ms)
	var reserved coord.Reservation
	for _, n := range s.nodes[:2] {
		caller := s.arrive(n, nil)
		caller.Call = "one call"
		succeeds(t, s.tryFor(n, caller, func(c *session) (err error) { reserved, err = c.Reserve("b", "k"); return err }))
	}
	s.do(t, s.n, writeK(object.Write{Reserved: &reserved}))
	if s.metaOfK().SharedSecond {
		t.Error("the unused reservation counts as another save")
	}
}

func TestAFileInABucketThatWasMadeAgainSaysWhetherItsSecondIsShared(t *testing.T) {
	for pause, want := range map[time.Duration]bool{0: true, time.Second: false} {
		s := newSlowWriter(t)
		s.Run(2*time.Second - time.Duration(s.Now().Nanosecond()) + 50*ms)
		s.do(t, s.nodes[0], putOf("b", "k", 1))
		first := s.metaOfK()
		s.do(t, s.nodes[0], putOf("b", "k", -1))
		s.do(t, s.nodes[0], deleteB)
		s.Run(pause)
		s.do(t, s.nodes[0], createB)
		s.do(t, s.nodes[0], putOf("b", "k", 1))
		second := s.metaOfK()
		if same := first.Modified/int64(time.Second) == second.Modified/int64(time.Second); same != want {
			t.Fatalf("after %v, the two saves are in one second: %v", pause, same)
		}
		if second.SharedSecond != want {
			t.Errorf("after %v, the new file says %v", pause, second.SharedSecond)
		}
	}
}

// datedK saves the key "k", and returns what its record says of its date.
func (s *sim) datedK(t *testing.T) (meta record.Meta) {
	s.do(t, s.nodes[0], putOf("b", "k", 1))
	s.do(t, s.nodes[0], func(c *session) error {
		file, err := c.Read(object.Read{Bucket: "b", Key: "k"})
		if err == nil {
			meta = file.Meta
		}
		return err
	})
	return meta
}
