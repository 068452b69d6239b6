package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/sys/env"
	queue "baton.example/baton/internal/sys/turns"
)

// flood is calls that begin at an even rate on one server, whatever becomes of the earlier ones.
type flood struct {
	begun, served, refused int
	longest                time.Duration
}

// begin returns when the last call will begin.
func (f *flood) begin(t *testing.T, s *sim, n *node, gap time.Duration, calls func(name string) func(*session) error) (end time.Duration) {
	end = s.Elapsed() + 4*time.Second
	n.process.Go(func() {
		for ; s.Elapsed() < end; env.Sleep(n.process, gap) {
			call := calls(fmt.Sprint(f.begun))
			f.begun++
			s.on(n, func(c *session) {
				began, err := s.Elapsed(), call(c)
				f.longest = max(f.longest, s.Elapsed()-began)
				switch {
				case errors.Is(err, queue.ErrRefused) && errors.Is(err, coord.ErrUnavailable):
					f.refused++
				case err == nil:
					f.served++
				default:
					t.Errorf("a call of the flood has failed: %v", err)
				}
			})
		}
	})
	return end
}

func (f *flood) awaitEnd(t *testing.T, s *sim) {
	s.await("the end of the flood", time.Minute, func() bool { return f.served+f.refused == f.begun })
	succeeds(t, s.Err())
}

// beside has a light bucket make one call after another during the flood, and returns its longest wait.
func (f *flood) beside(t *testing.T, s *sim, n *node, gap time.Duration, heavy, light func(name string) func(*session) error) (longest time.Duration) {
	end := f.begin(t, s, n, gap, heavy)
	for i := 0; s.Elapsed() < end; i++ {
		began := s.Elapsed()
		s.do(t, n, light(fmt.Sprint(i)))
		longest = max(longest, s.Elapsed()-began)
	}
	f.awaitEnd(t, s)
	return longest
}

const answerDelay = 400 * ms

// delayAnswers holds up some answers.
func (s *sim) delayAnswers(answers requests) {
	s.net.Meddle = func(p *world.Packet) {
		if p.Reply != nil && answers(p) {
			p.Delay += answerDelay
		}
	}
}

func TestSlowHoldersRefuseWholeBlobsOfTheBucketThatFloodsThem(t *testing.T) {
	s, f := scripted(t, 3, time.Hour, "heavy", "light"), new(flood)
	s.delayAnswers(stages())
	copies, delay := 0, s.net.Meddle
	s.net.Meddle = func(p *world.Packet) {
		delay(p)
		if p.Reply == nil && stages()(p) && p.Request.Team() == s.config.BucketNamed("heavy").ID {
			copies++
		}
	}
	longest := f.beside(t, s, s.nodes[0], 10*ms,
		func(name string) func(*session) error { return putOf("heavy", name, record.MaxBlobSize) },
		func(name string) func(*session) error { return putOf("light", name, 20_000) })
	if longest > 5*answerDelay/2 {
		t.Errorf("the light bucket waited for %v", longest)
	}
	if f.refused < f.begun/4 || f.served < f.begun/4 || copies != 2*f.served {
		t.Errorf("the flood was not refused before it was sent: %+v, with %d copies to others", *f, copies)
	}
}

// The light bucket makes so many calls that luck cannot spare them all.
func TestSlowHoldersRefuseNoBlobOfALightBucketBesideAFlood(t *testing.T) {
	s, heavy, light := scripted(t, 3, time.Hour, "heavy", "light"), new(flood), new(flood)
	s.delayAnswers(stages())
	heavy.begin(t, s, s.nodes[0], 10*ms, func(name string) func(*session) error { return putOf("heavy", name, record.MaxBlobSize) })
	end := light.begin(t, s, s.nodes[0], 23*ms, func(name string) func(*session) error { return putOf("light", name, 20_000) })
	s.Run(end - s.Elapsed())
	heavy.awaitEnd(t, s)
	light.awaitEnd(t, s)
	if light.refused > 0 || light.longest > 5*answerDelay/2 || heavy.refused == 0 {
		t.Errorf("the light bucket got %+v, beside %+v", *light, *heavy)
	}
}

func TestSlowHoldersLetTheFloodsOwnReadsPassAndRefuseNothingAfterIt(t *testing.T) {
	s, f, later := scripted(t, 3, time.Hour, "heavy"), new(flood), new(flood)
	s.do(t, s.nodes[0], putOf("heavy", "k", 20_000))
	s.delayAnswers(stages())
	write := func(name string) func(*session) error { return putOf("heavy", name, record.MaxBlobSize) }
	read := func(string) func(*session) error { return getOf("heavy", "k") }
	if longest := f.beside(t, s, s.nodes[0], 10*ms, write, read); longest > answerDelay/4 || f.refused == 0 {
		t.Errorf("a read waited for %v, beside %+v", longest, *f)
	}
	later.beside(t, s, s.nodes[0], 40*ms, write, read)
	if later.refused > 0 || later.longest > 3*answerDelay/2 {
		t.Errorf("a load that fits then got %+v", *later)
	}
}

func TestSlowOwnersRefuseTheReadsOfTheBucketThatFloodsThem(t *testing.T) {
	s, f := scripted(t, 3, time.Hour, "heavy", "light"), new(flood)
	s.do(t, s.nodes[0], putOf("light", "k", 1))
	s.do(t, s.nodes[0], putOf("heavy", "k", 1))
	s.delayAnswers(queries())
	longest := f.beside(t, s, s.nodes[0], ms/5,
		func(string) func(*session) error { return getOf("heavy", "k") },
		func(string) func(*session) error { return getOf("light", "k") })
	if longest > 5*answerDelay/2 {
		t.Errorf("the light bucket waited for %v", longest)
	}
	if f.refused < f.begun/8 || f.served < f.begun/8 {
		t.Errorf("the flood was not refused: %+v", *f)
	}
}

func TestAThirdCopyThatExpiresInADisksQueueIsRepaired(t *testing.T) {
	const files = 24
	s := scripted(t, 3, time.Hour, "b")
	n, slow := s.nodes[0], s.nodes[1]
	expired := map[record.BlobID]bool{}
	s.net.Meddle = func(p *world.Packet) {
		if p.Reply != nil && stages()(p) && p.From == slow.name && p.Reply.Status == wire.NotReady {
			expired[p.Request.PutCopy.Blob] = true
		}
	}
	mend := s.slowDown(slow, 5*time.Second)
	s.do(t, n, putOf("b", "first", record.MaxBlobSize))
	mend()
	began := s.Elapsed()
	for i := range files {
		s.do(t, n, putOf("b", fmt.Sprint(i), record.MaxBlobSize))
	}
	if took := s.Elapsed() - began; took > time.Second {
		t.Errorf("the writes waited for the slow holder, and took %v", took)
	}
	s.Run(7 * time.Second)
	if len(expired) == 0 {
		t.Error("no copy has expired")
	}
	for blob := range expired {
		if !s.hasPiece(slow, blob) {
			t.Errorf("%s lacks its third copy", blobText(blob))
		}
	}
}
