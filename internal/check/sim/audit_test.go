package sim

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/env"
)

// newAuditScript stores a file, and returns its record and the holders of its first blob.
func newAuditScript(t *testing.T) (*script, *record.Record, []*node) {
	s := newScript(t)
	s.put()
	s.wait(aWhile) // for every cursor to pass the blob
	a, _, _ := s.owners()
	file := s.shows(a)
	return s, file, s.holdersOf(file)
}

// takeAway removes the file's first blob from some servers, in a way that neither they nor repair can notice.
func (s *script) takeAway(file *record.Record, from ...*node) (taken pieces.Piece) {
	for _, n := range from {
		n.rotten = true
		n.process.Do(time.Minute, func() {
			var err error
			taken, err = n.pieces.Get(file.Blobs[0].ID)
			if err = errors.Join(err, n.pieces.Drop(taken.ID).Wait()); err != nil {
				s.Fail(err)
			}
		})
	}
	s.failOnBreach()
	return taken
}

func (s *script) audit() (found *api.Audited) {
	s.t.Helper()
	s.beginAudit(admin.Audit{}, func(a *api.Audited, err error) {
		found = a
		if err != nil {
			s.Fail(err)
		}
	})
	s.until("the audit", func() bool { return found != nil })
	return found
}

// beginWholeRead calls pause between the read of the record and that of the bytes.
func (s *script) beginWholeRead(pause func(env.Runtime)) (outcome func() error) {
	n, ended := s.outsider(), false
	var err error
	s.on(n, func(files *session) {
		var file *s3test.File
		file, err = s3test.Read(files, s.key.Bucket, s.key.Name, func(r *record.Record) (int64, int64) {
			pause(n.process)
			return 0, r.Size
		})
		ended = true
		if errors.Is(err, object.ErrLost) {
			s.calledLost(n.name, s.key.Key)
		} else if err == nil && file.Body == nil {
			err = errors.New("the file has no body")
		}
	})
	return func() error {
		s.t.Helper()
		s.until("the read", func() bool { return ended })
		return err
	}
}

func (s *script) lostByStatus() (lost int64) {
	s.wait(2 * time.Second)
	s.outside.Do(time.Minute, func() {
		if status, err := s.operator().Status(); err != nil {
			s.Fail(err)
		} else {
			lost = status.Lost
		}
	})
	return lost
}

func TestALostFileIsRefusedAtOnceAndServedAgainIfItsBytesReturn(t *testing.T) {
	s, file, holders := newAuditScript(t)
	s.keys = nil
	piece := s.takeAway(file, holders...)
	began := s.Elapsed()
	if err := s.beginWholeRead(func(env.Runtime) {})(); !errors.Is(err, object.ErrLost) || s.Elapsed()-began > time.Second {
		t.Fatalf("after %v the read gave %v", s.Elapsed()-began, err)
	}
	s.plan(api.Move{Replace: 3})
	s.awaitComplete()
	if lost := s.lostByStatus(); lost != 1 {
		t.Fatalf("after a handover, status counts %d lost files", lost)
	}

	// The mark spares a reader the wait, even while no verdict could be given.
	s.kill(holders[0])
	began = s.Elapsed()
	if err := s.beginWholeRead(func(env.Runtime) {})(); !errors.Is(err, object.ErrLost) || s.Elapsed()-began > aWhile {
		t.Fatalf("after %v the second read gave %v", s.Elapsed()-began, err)
	}

	holders[1].process.Do(time.Minute, func() {
		if err := holders[1].pieces.Put(piece); err != nil {
			s.Fail(err)
		}
	})
	if err := s.beginWholeRead(func(env.Runtime) {})(); err != nil || s.lostByStatus() != 0 {
		t.Fatalf("with a copy back the read gave %v, and status counts %d lost files", err, s.lostByStatus())
	}
}

func TestAnAuditRepairsWhatTheCursorsHavePassed(t *testing.T) {
	s, file, holders := newAuditScript(t)
	s.takeAway(file, holders[:2]...)
	s.wait(aWhile)
	if len(s.holdersOf(file)) != 1 {
		t.Fatal("the script needs repair not to notice")
	}
	if found := s.audit(); found.Checked != 1 || found.Short != 1 || len(s.holdersOf(file)) != 3 {
		t.Fatalf("the audit found %+v, and left %d copies", found, len(s.holdersOf(file)))
	}
}

func TestAFileThatIsReplacedUnderAReaderIsNotLost(t *testing.T) {
	s := newScript(t)
	s.put()
	a, _, _ := s.owners()
	old, paused := s.shows(a), false
	outcome := s.beginWholeRead(func(rt env.Runtime) {
		paused = true
		for len(s.holdersOf(old)) > 0 {
			env.Sleep(rt, time.Second)
		}
	})
	s.until("reading the record", func() bool { return paused })
	s.put()
	if err := outcome(); err != nil {
		t.Fatal(err)
	}
}

func TestAFileIsNotLostWhileAHolderIsSilent(t *testing.T) {
	s, file, holders := newAuditScript(t)
	s.takeAway(file, holders[:2]...)
	s.kill(holders[2])
	if found := s.audit(); found.Unreachable != 1 {
		t.Fatalf("the audit found %+v", found)
	}
}

// All three holders lack the blob, and say so under the latest epoch. The server that has just left has it.
func TestAFileIsNotLostWhileAnEpochIsIncomplete(t *testing.T) {
	s, file, holders := newAuditScript(t)
	s.takeAway(file, holders[:2]...)
	s.block(func(p *world.Packet) bool { return fetchesPieces(p.Request) })
	s.drain(holders[2], 0)
	s.until("moving the slot", func() bool { return !s.config.Group(file.Blobs[0].ID.Group()).HasHolder(holders[2].id) })
	s.wait(time.Second)
	if found := s.audit(); found.Short != 1 {
		t.Fatalf("the audit found %+v", found)
	}
	c := s.newCall(s.key, history.Get)
	s.runGet(s.outsider(), c, func(bool) {})
	s.awaitOK("a get", c)
}

// As above, but the server that has left does not answer the census.
func TestAFileIsNotLostWhileAFormerHolderIsSilent(t *testing.T) {
	s, file, holders := newAuditScript(t)
	s.takeAway(file, holders[:2]...)
	s.block(func(p *world.Packet) bool { return fetchesPieces(p.Request) })
	s.drain(holders[2], 0)
	s.until("moving the slot", func() bool { return !s.config.Group(file.Blobs[0].ID.Group()).HasHolder(holders[2].id) })
	s.wait(time.Second)
	s.block(func(p *world.Packet) bool { return p.Request.Census != nil && p.To == holders[2].name })
	if found := s.audit(); found.Unreachable != 1 {
		t.Fatalf("the audit found %+v", found)
	}
}
