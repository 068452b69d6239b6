package sim

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// throughAGateway lets a write of "k" reach a gateway, which follows rule P1. Either the gateway or the server that it
// asks is paused, and the key is saved meanwhile if later is set. It returns the write's outcome.
func (s slowWriter) throughAGateway(serverPauses bool, later string) error {
	caller := s.arrive(s.n, nil)
	var reserved *coord.Reservation
	reserve := func() {
		s.on(s.n, func(c *session) {
			r, err := c.Reserve("b", "k")
			if err != nil {
				s.t.Errorf("the reservation: %v", err)
			}
			reserved = &r
		})
	}
	wake := reserve
	if serverPauses {
		wake = s.pause(s.n.process)
		reserve()
	}
	s.Run(coord.Lenient + 100*ms)
	if later != "" {
		s.do(s.t, s.nonOwners()[1], saveK(later, nil))
	}
	wake()
	s.awaitOrFail(s.t, "the reservation", func() bool { return reserved != nil })
	if extension.InTime(caller.Waited()) {
		return s.try(s.n, writeK(object.Write{Reserved: reserved}))
	}
	return s.tryFor(s.n, caller, writeK(object.Write{}))
}

func TestAWriteThatAGatewayHeldBackUndoesNoLaterOne(t *testing.T) {
	if extension.InTime(coord.Lenient) == extension.InTime(coord.Lenient-time.Nanosecond) {
		t.Error("gateways and servers differ on when a call is overdue")
	}
	for name, serverPauses := range map[string]bool{"a paused gateway": false, "a paused server": true} {
		t.Run(name, func(t *testing.T) {
			s := newSlowWriter(t)
			s.do(t, s.n, saveK("first", nil))
			succeeds(t, s.throughAGateway(serverPauses, ""))
			err := s.throughAGateway(serverPauses, "later")
			if got := s.metaOfK().ETag; got != "later" || !errors.Is(err, coord.ErrLate) {
				t.Errorf("the write ends with %v, and a read finds %q", err, got)
			}
		})
	}
}

// A dated PUT's server is healthy throughout, and a conditional save comes while it waits for the body's end.
func TestADatedPutOutlastsASaveOnlyIfItsClientDoes(t *testing.T) {
	for name, test := range map[string]struct {
		newerDate, knownBug bool
		want                string
	}{
		"the gateway pauses": {want: "save"},
		"the client is slow": {newerDate: true, want: "put"},
		"the server is slow": {knownBug: true, want: "put"}, // it cannot tell that from the gateway's pause
	} {
		t.Run(name, func(t *testing.T) {
			s := newSlowWriter(t)
			s.do(t, s.n, saveK("first", nil))
			caller, sent := s.arrive(s.n, nil), s.Elapsed()
			caller.Waited = func() time.Duration { return s.Elapsed() - sent }
			var staged object.Staged
			s.do(t, s.n, func(c *session) (err error) {
				const size = record.MaxBlobSize + 1
				body := blob.From(bytes.NewReader(make([]byte, size)))
				staged, err = c.For(caller).Stage(object.Write{Bucket: "b", Key: "k", Body: body, Size: size})
				return err
			})
			s.Run(coord.Prompt + 100*ms)
			s.do(t, s.nonOwners()[1], saveK("save", ifAnything))
			if test.newerDate {
				sent = s.Elapsed()
			}
			err := s.try(s.n, func(*session) error {
				defer staged.Close()
				_, err := staged.Commit(record.Meta{ETag: "put"})
				return err
			})
			if test.knownBug {
				known.Bug(t, only(t, coord.ErrLate, err))
				test.want = "save"
			}
			if got := s.metaOfK().ETag; got != test.want || errors.Is(err, coord.ErrLate) != (got == "save") {
				t.Errorf("the PUT ends with %v, and a read finds %q", err, got)
			}
		})
	}
}
