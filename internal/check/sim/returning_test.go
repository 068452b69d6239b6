package sim

import (
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/env"
)

const smallestBlob = record.InlineLimit + 1

// swept is three servers of two disks, each of which has a piece of every file.
type swept struct {
	*sim
	t *testing.T
}

func newSwept(t *testing.T, files int, settings config.Settings) swept {
	settings.ReplaceAfter = 100 * time.Hour
	w := newWorld(t, 1)
	s := swept{newSim(w, profile{servers: 3, furtherDisks: 1, zones: 3, controls: 1, syncTime: ms, settings: settings,
		tuning: records.Tuning{SegmentSize: 64 << 10, Reserve: 256 << 10}}), t}
	s.startControlPlane()
	s.startNodes()
	s.do(t, s.nodes[0], func(co *session) error { return co.CreateBucket("b") })
	s.each(files, smallestBlob)
	return s
}

// each writes the first files, or with a negative size deletes them.
func (s swept) each(files, size int) {
	s.t.Helper()
	for i := range files {
		s.do(s.t, s.nodes[0], putOf("b", fmt.Sprint(i), size))
	}
}

// raiseFloor returns as soon as the floor is a window that was fixed after the eras of all blobs so far were closed.
func (s swept) raiseFloor() {
	s.t.Helper()
	era := s.config.Era()
	if !s.RunUntil(4*s.config.Settings.RenewalPeriod(), func() bool { return s.config.Route(1).Windows[0].OpenEra > era }) {
		s.t.Fatal("the floor does not rise", s.Err())
	}
}

func (s swept) count(n *node) (held int) {
	n.process.Do(time.Minute, func() { held = len(blobsOf(n.pieces)) })
	return held
}

func (s swept) erasing() (late api.Erasing) {
	s.outside.Do(time.Minute, func() {
		status, err := s.operator().Status()
		if err != nil {
			s.t.Error(err)
			return
		}
		late = status.Erasing
	})
	return late
}

// restart calls change while the server is down.
func (s swept) restart(n *node, change func()) {
	s.kill(n)
	change()
	s.boot(n)
	s.awaitOrFail(s.t, "booting", n.serving)
}

// The pieces have been found live, and the slow pass is not due again for minutes.
func TestDeadBlobsOnADiskThatReturnsAreSweptAtOnce(t *testing.T) {
	const files, deleted = 120, 100
	for name, leave := range map[string]func(s swept, n *node) (comeBack func()){
		"the whole server is restored": func(s swept, n *node) func() {
			var first, second *disk.Mem
			s.restart(n, func() { first, second = n.disk.Synced(s.Rand), n.bays[0].disk.Synced(s.Rand) })
			return func() {
				s.replaceDisk(n, first)
				s.load(n, n.bays[0], second)
			}
		},
		"one disk is restored from a copy made while it ran": func(s swept, n *node) func() {
			backup := n.bays[0].disk.Synced(s.Rand)
			return func() { s.load(n, n.bays[0], backup) }
		},
		"one disk was missing": func(s swept, n *node) func() {
			s.restart(n, func() { n.bays[0].absent = true })
			return func() { n.bays[0].absent = false }
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwept(t, files, config.Settings{RenewEvery: 40 * time.Minute, Grace: time.Second})
			s.raiseFloor()
			s.Run(2 * time.Minute)
			n := s.nodes[2]
			comeBack := leave(s, n)
			s.each(deleted, -1)
			s.Run(2 * releaseTime)
			if held := s.count(n); held > files-deleted {
				t.Fatalf("the test needs the release to have worked, and %d pieces are left", held)
			}
			s.restart(n, comeBack)
			if s.count(n) <= files-deleted {
				t.Fatal("the test needs the disk to bring dead pieces back")
			}
			s.Run(releaseTime)
			for _, n := range s.nodes {
				if held := s.count(n); held != files-deleted {
					t.Errorf("%s has %d pieces of %d files", n.name, held, files-deleted)
				}
			}
		})
	}
}

func TestASweepThatIsHeldUpIsReportedAsLate(t *testing.T) {
	s := newSwept(t, 10, config.Settings{RenewEvery: time.Hour, EraseWithin: 20 * time.Second})
	s.Run(releaseTime)
	n := s.nodes[2]
	var backup *disk.Mem
	s.restart(n, func() { backup = n.disk.Synced(s.Rand) })
	s.each(10, -1)
	s.Run(releaseTime)
	if late := s.erasing(); late.Late() {
		t.Fatalf("erasing is late with no cause: %+v", late)
	}
	s.net.Meddle = func(p *world.Packet) { p.Reset = p.Request.Inspect != nil }
	s.restart(n, func() { s.replaceDisk(n, backup) })
	s.Run(15 * time.Second)
	if late := s.erasing(); s.count(n) == 0 || !late.Late() {
		t.Fatalf("%s has %d dead pieces, and status says %+v", n.name, s.count(n), late)
	}
	s.net.Meddle = s.meddle
	s.Run(20 * time.Second)
	if late := s.erasing(); s.count(n) > 0 || late.Late() {
		t.Fatalf("%s has %d dead pieces, and status says %+v", n.name, s.count(n), late)
	}
}

// Floors rise and the stores keep up. Only the walk that ends expired uploads gets no answers, as under overload.
func TestALoopThatLagsIsReportedAsLate(t *testing.T) {
	s := newSwept(t, 0, config.Settings{RenewEvery: time.Hour, EraseWithin: 20 * time.Second, UploadExpiry: time.Second})
	s.do(t, s.nodes[0], func(co *session) error { return co.CreateBucket("parts") })
	s.do(t, s.nodes[0], uploadOf("parts", 1, new(record.Upload)))
	s.net.Meddle = func(p *world.Packet) { p.Lost = p.Request.Query != nil }
	s.Run(15 * time.Second)
	if late := s.erasing(); s.count(s.nodes[0]) == 0 || len(late.Servers) == 0 {
		t.Fatalf("%d pieces of an expired upload are left, and status says %+v", s.count(s.nodes[0]), late)
	}
	s.net.Meddle = s.meddle
	s.Run(30 * time.Second)
	if late := s.erasing(); s.count(s.nodes[0]) > 0 || late.Late() {
		t.Fatalf("%d pieces are left, and status says %+v", s.count(s.nodes[0]), late)
	}
}

// Each run of the server lasts for a third of its slow pass.
func TestTheSlowPassGoesOnWhereItStopped(t *testing.T) {
	const files, run = 1800, 6 * time.Second
	s := newSwept(t, files, config.Settings{RenewEvery: 4 * time.Second, Grace: time.Second})
	s.Run(time.Minute)
	n := s.nodes[2]
	if len(n.pieces.Groups()) < 6 {
		t.Fatal("the test needs more groups")
	}
	asked := map[record.BlobID]bool{}
	s.net.Meddle = func(p *world.Packet) {
		if p.From == n.name && p.Request.Inspect != nil && p.Reply == nil {
			for _, q := range p.Request.Inspect.Questions {
				asked[q.Blobs[0]] = true
			}
		}
	}
	for range 4 {
		s.restart(n, func() {})
		s.Run(run)
	}
	if len(asked) != files {
		t.Errorf("the sweep has asked about %d of %d pieces", len(asked), files)
	}
}

// The floor is too young to become a mark, as it is for minutes after each renewal.
func TestTheFirstPassWritesNoNoteOnALivePiece(t *testing.T) {
	const files = 20
	s := newSwept(t, files, config.Settings{RenewEvery: 10 * time.Minute, Grace: 4 * time.Minute})
	asked := 0
	s.net.Meddle = func(p *world.Packet) {
		if p.Request.Inspect != nil && p.Reply == nil {
			asked += len(p.Request.Inspect.Questions)
		}
	}
	s.raiseFloor()
	s.Run(time.Minute)
	if asked < files {
		t.Errorf("the sweep has asked only %d questions", asked)
	}
	for _, n := range s.nodes {
		if err := n.store.Notes(records.NoteID{}, env.Forever, func(note records.Note) bool {
			t.Errorf("%s has a note on %q", n.name, note.Key.Name)
			return false
		}); err != nil {
			t.Fatal(err)
		}
	}
}

// Each window takes longer to complete than the renewal period. So a floor is the open window only for as long as the
// controller fixes the next one ahead, which is half of that period.
func TestTheSweepGetsItsMarkBetweenWindowsThatCompleteLate(t *testing.T) {
	s := newSwept(t, 5, config.Settings{RenewEvery: 400 * ms, Grace: time.Second})
	s.loseReleases()
	for _, n := range s.nodes {
		s.slowDown(n, 100*ms)
	}
	s.Run(aWhile)
	s.each(5, -1)
	s.Run(time.Minute)
	if held := s.count(s.nodes[0]); held > 0 {
		t.Errorf("%d dead pieces are left", held)
	}
}
