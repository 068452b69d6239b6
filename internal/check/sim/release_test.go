package sim

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/server/upload"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/env"
)

// These tests block the sweep, so what goes has gone by rule B4.

// releaseTime is enough for any owner to release what has waited out a script's grace.
const releaseTime = 15 * time.Second

func drops() requests { return func(p *world.Packet) bool { return p.Request.Drop != nil } }

func inspections() requests { return func(p *world.Packet) bool { return p.Request.Inspect != nil } }

// newReleaseScript stores a file, and returns its record.
func newReleaseScript(t *testing.T, grace time.Duration) (*script, *record.Record) {
	s := newScriptWithGrace(t, grace)
	s.block(sweeps())
	s.put()
	a, _, _ := s.owners()
	return s, s.shows(a)
}

func TestEachOwnerReleasesEachBlobOnceAndInBatches(t *testing.T) {
	const overwrites, owners = 60, 3
	s, _ := newReleaseScript(t, time.Second)
	writer, replaced := s.outsider(), []*record.Record{}
	a, _, _ := s.owners()
	var messages, questions, dropped, reads int
	s.onAnswer = func(p *world.Packet) {
		switch req := p.Request; {
		case req.Inspect != nil:
			messages, questions = messages+1, questions+len(req.Inspect.Questions)
		case req.Drop != nil:
			dropped += len(req.Drop.Blobs)
		case req.Query != nil && req.From.Server != writer.id:
			reads++
		}
	}
	for range overwrites {
		replaced = append(replaced, s.shows(a))
		s.awaitOK("a put", s.beginPut(writer, false))
		s.wait(5 * ms)
	}
	s.wait(releaseTime)
	for _, r := range replaced {
		s.mustBeGone(r)
	}
	// An owner's calls to itself do not cross the network.
	t.Logf("%d questions in %d messages, and %d drops", questions, messages, dropped)
	if questions > owners*2*overwrites || dropped > owners*config.Copies*overwrites || messages > overwrites/2 || reads > 0 {
		t.Errorf("%d overwrites cost %d questions in %d messages, %d drops and %d reads", overwrites, questions, messages, dropped, reads)
	}
}

func TestAReplacedFileWaitsOutGrace(t *testing.T) {
	s, old := newReleaseScript(t, time.Minute)
	s.put()
	s.wait(59 * time.Second)
	s.mustKeep(old)
	s.wait(3 * time.Second)
	s.mustBeGone(old)
}

func TestAFullDiskDoesNotWaitOutGrace(t *testing.T) {
	s, old := newReleaseScript(t, 30*time.Minute)
	s.put()
	s.wait(releaseTime)
	s.mustKeep(old)
	s.fill(s.holdersOf(old)[0], 0)
	s.wait(releaseTime)
	s.mustBeGone(old)
}

func TestNotesGatherOnlyWhileThereIsRoom(t *testing.T) {
	const grace, pass, gather = wire.HoldHeard, time.Second, 4 * time.Second
	s, _ := newReleaseScript(t, grace)
	writer := s.outsider()
	a, _, _ := s.owners()
	keptAtMost := func(limit time.Duration) {
		replacedAt := map[record.BlobID]time.Duration{}
		for range 60 {
			replacedAt[s.shows(a).Blobs[0].ID] = s.Elapsed()
			s.awaitOK("a put", s.beginPut(writer, false))
			s.wait(200 * ms)
			for id, at := range replacedAt {
				if kept := s.Elapsed() - at; kept > limit && len(s.stockOf(id).whole) > 0 {
					t.Fatalf("a replaced blob is kept for %v", kept)
				}
			}
		}
	}
	keptAtMost(grace + gather + pass)
	s.fill(s.holdersOf(s.shows(a))[0], 0)
	s.wait(releaseTime)
	keptAtMost(grace + pass)
}

func TestNotesOutliveAPowerLossOfEveryServer(t *testing.T) {
	s, old := newReleaseScript(t, time.Second)
	s.put()
	for _, n := range s.nodes {
		s.cutPower(n)
	}
	s.mustKeep(old)
	for _, n := range s.nodes {
		s.boot(n)
	}
	s.wait(2 * releaseTime)
	s.mustBeGone(old)
}

func TestNotesOutliveAHandoverAndAFloor(t *testing.T) {
	s, old := newReleaseScript(t, time.Second)
	release := s.block(inspections())
	s.put()
	s.plan(api.Move{Replace: 3})
	s.awaitComplete()
	s.wait(aWhile)
	s.mustKeep(old)
	release()
	s.wait(releaseTime)
	s.mustBeGone(old)
}

// The new owners get the overwrite before they have the record that it replaces, and the old owners never get it.
func TestAFileThatIsReplacedDuringAPullIsReleased(t *testing.T) {
	s, old := newReleaseScript(t, time.Second)
	copyAhead := s.block(scans())
	s.plan(api.Move{Replace: 3})
	settle := s.openUnsettled()
	s.put()
	copyAhead()
	settle()
	s.wait(releaseTime)
	s.mustBeGone(old)
}

func TestNotesOutliveADrainOfEveryOwner(t *testing.T) {
	s, old := newReleaseScript(t, 5*time.Minute)
	s.put()
	a, b, c := s.owners()
	for _, n := range []*node{a, b, c} {
		// Its routes and slots have left long before anybody takes its notes.
		s.After(2*releaseTime, s.block(func(p *world.Packet) bool { return p.Request.Notes != nil }))
		s.outside.Do(time.Hour, func() {
			moved, err := s.operator().Drain(api.Drain{Server: n.name})
			if err == nil {
				_, err = s.operator().Follow(t.Context(), moved.Plan, time.Minute, nil)
			}
			if err != nil {
				s.Fail(err)
			}
		})
		s.failOnBreach()
		s.kill(n)
		s.replaceDisk(n, nil)
	}
	s.mustKeep(old)
	s.wait(5*time.Minute + releaseTime)
	s.mustBeGone(old)
}

func TestAReleaseIsRepeatedUntilEveryMemberHasAnswered(t *testing.T) {
	s, old := newReleaseScript(t, time.Second)
	a, b, c := s.owners()
	holders := s.holdersOf(old)
	i := slices.IndexFunc(holders, func(n *node) bool { return n != a && n != b && n != c })
	if i < 0 {
		t.Fatal("the script needs a holder that is no owner")
	}
	back := s.block(drops().to(holders[i]))
	s.put()
	s.wait(4 * releaseTime)
	if left := s.holdersOf(old); !slices.Equal(left, holders[i:i+1]) {
		t.Fatalf("%d servers have the blob, and only the deaf one should", len(left))
	}
	back()
	s.wait(releaseTime)
	s.mustBeGone(old)
}

// uploadOf returns a call that begins an upload of "k" and sends parts of three blobs each.
func uploadOf(bucket string, parts uint16, u *record.Upload) func(*session) error {
	return func(co *session) (err error) {
		const size = 2*record.MaxBlobSize + 1
		u.File = "k"
		u.ID, err = co.CreateUpload(bucket, u.File, nil, nil)
		for number := uint16(1); number <= parts && err == nil; number++ {
			err = s3test.WritePart(co, bucket, *u, number, object.Write{Body: blob.From(bytes.NewReader(make([]byte, size))), Size: size}, record.Meta{})
		}
		return err
	}
}

func (s *sim) mustComeClean(t *testing.T) {
	t.Helper()
	s.Run(2 * releaseTime)
	if err := errors.Join(s.Err(), s.noGarbage()); err != nil {
		t.Fatal(err)
	}
}

// No floor rises, so the sweep finds nothing.
func TestTheUnfinishedUploadsOfADeletedBucketGo(t *testing.T) {
	s := scripted(t, 5, time.Hour, "other", "b")
	s.do(t, s.nodes[0], uploadOf("b", 1, new(record.Upload)))
	s.do(t, s.nodes[0], func(co *session) error { return co.DeleteBucket("b") })
	if s.noGarbage() == nil {
		t.Fatal("the test needs the bucket to leave blobs behind")
	}
	s.mustComeClean(t)
}

// slowClient takes its time over each blob, and calls began after the first.
type slowClient struct {
	rt    env.Runtime
	began func()
}

func (c *slowClient) Write(p []byte) (int, error) {
	if c.began != nil {
		c.began()
		c.began = nil
	}
	env.Sleep(c.rt, 5*time.Second)
	return len(p), nil
}

// The file is replaced as the download begins. Its route moves, and a new owner restarts.
func TestAMovingDownloadOutlastsItsFile(t *testing.T) {
	const size = 4 * (2*record.MaxBlobSize + 1)
	for name, store := range map[string]func(*session) error{
		"whole": putOf("b", "k", size),
		"parts": func(co *session) error {
			var u record.Upload
			if err := uploadOf("b", 4, &u)(co); err != nil {
				return err
			}
			_, err := co.Complete(upload.Completion{Bucket: "b", Upload: u, ETag: "e", Assemble: allParts})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := scripted(t, 7, 3*time.Second, "b")
			reader := s.nodes[0]
			s.do(t, reader, store)
			var got int64
			var err error
			began, ended := false, false
			s.on(reader, func(co *session) {
				var file *s3test.File
				file, err = s3test.Read(co, "b", "k", s3test.Whole)
				if err == nil {
					got, err = file.Body.SendTo(blob.Into(&slowClient{reader.process, func() { began = true }}))
				}
				began, ended = true, true
			})
			s.RunUntil(aWhile, func() bool { return began })
			s.do(t, s.nodes[1], putOf("b", "k", 1))
			s.Run(2 * aWhile)
			s.outside.Do(time.Minute, func() {
				if _, err := s.operator().Move(api.Move{Bucket: "b", Replace: 3}); err != nil {
					t.Error(err)
				}
			})
			s.Run(aWhile)
			owners := s.config.Route(1).Last().Owners
			restarted := s.node(owners[slices.IndexFunc(owners[:], func(id config.ServerID) bool { return id != reader.id })])
			s.kill(restarted)
			s.boot(restarted)
			s.RunUntil(3*time.Minute, func() bool { return ended })
			if err != nil || got != size {
				t.Fatalf("the download was cut after %d of %d bytes: %v", got, size, err)
			}
			s.mustComeClean(t)
		})
	}
}

func allParts(_ []record.Header, stored []upload.Part) (parts []record.Part, _ record.Meta, _ error) {
	for _, p := range stored {
		parts = append(parts, p.Part)
	}
	return parts, record.Meta{ETag: "e"}, nil
}

// The other two owners release the blob, so its group is empty and is deleted before the third has acted.
func TestANoteOnABlobOfADeletedGroupEnds(t *testing.T) {
	s, old := newReleaseScript(t, time.Second)
	a, _, _ := s.owners()
	lift := s.block(inspections().from(a))
	group := old.Blobs[0].ID.Group()
	s.closeGroupsOf(s.holdersOf(old)[0])
	s.wait(aWhile)
	s.put()
	s.until("deleting the group", func() bool { return s.config.GroupDeleted(group) })
	if !hasNotes(t, a) {
		t.Fatal("the script needs the owner to have kept its note")
	}
	lift()
	s.wait(releaseTime)
	if hasNotes(t, a) {
		t.Errorf("%s keeps a note for ever", a.name)
	}
}

func hasNotes(t *testing.T, n *node) (has bool) {
	if err := n.store.Notes(records.NoteID{}, env.Forever, func(records.Note) bool {
		has = true
		return false
	}); err != nil {
		t.Fatal(err)
	}
	return has
}
