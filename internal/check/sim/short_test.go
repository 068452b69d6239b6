package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/store/records"
)

// putUntilFull stores files under a prefix until one is refused or it has the most, and returns how many it stored.
func (s *sim) putUntilFull(t *testing.T, prefix string, size, most int) (files int) {
	t.Helper()
	for ; files < most; files++ {
		err := s.try(s.nodes[files%len(s.nodes)], putOf("b", fmt.Sprint(prefix, files), size))
		if errors.Is(err, coord.ErrFull) {
			break
		} else if err != nil {
			t.Fatal(err)
		}
	}
	return files
}

func startWith(t *testing.T, p profile) *sim { return startIn(t, newWorld(t, 1), p) }

func startIn(t *testing.T, w *world.World, p profile) *sim {
	p.zones, p.controls, p.syncTime, p.settings = 3, 1, ms, config.DefaultSettings()
	p.tuning = records.Tuning{SegmentSize: 64 << 10, Reserve: 512 << 10}
	s := newSim(w, p)
	s.startControlPlane()
	s.startNodes()
	s.do(t, s.nodes[0], func(c *session) error { return c.CreateBucket("b") })
	return s
}

// Shards at 3+3 take two thirds of the room of copies. Early coding stops once no zone is short of room, and how far it
// has come by then varies with the seed, so the test tries three.
func TestDisksThatFillBeforeTheirFilesAreDueAreCoded(t *testing.T) {
	for seed := range uint64(3) {
		s := startIn(t, newWorld(t, seed+1), profile{servers: 6})
		for _, n := range s.nodes {
			s.fill(n, 60*roomFile+2<<20)
		}
		s.Run(3 * time.Second)
		burst := s.putUntilFull(t, "burst-", roomFile, 1000)
		s.Run(2 * time.Minute)
		later := s.putUntilFull(t, "later-", roomFile, 1000)
		if burst < 100 || later < burst/4 {
			t.Fatalf("a burst stored %d files, and then there was room for %d more", burst, later)
		}
	}
}

func TestSmallFilesGoToTheOtherDisksBeforeTheyFillTheFirst(t *testing.T) {
	const size, files = 15_000, 500
	s := startWith(t, profile{servers: 3, furtherDisks: 1})
	for _, n := range s.nodes {
		n.disk.SetCapacity(files * size / 2)
	}
	s.Run(3 * time.Second)
	for round := range files / 10 {
		if stored := s.putUntilFull(t, fmt.Sprint(round, "-"), size, 10); stored < 10 {
			t.Fatalf("only %d files of %d fit", round*10+stored, files)
		}
		s.Run(time.Second)
	}
	for round := range files / 10 {
		s.do(t, s.nodes[0], getOf("b", fmt.Sprint(round, "-0")))
	}
}

func TestThePartsOfFilesThatAreDeletedInBulkAreFreedAtOnce(t *testing.T) {
	const files = 200
	s := startWith(t, profile{servers: 3})
	n := s.nodes[0]
	s.do(t, n, func(c *session) error { return c.CreateBucket(filesBucket) })
	for i := range files {
		s.do(t, n, putInParts(fmt.Sprint(i)))
	}
	for i := range files {
		s.on(n, func(c *session) {
			if err := putOf(filesBucket, fmt.Sprint(i), -1)(c); err != nil {
				t.Error(err)
			}
		})
	}
	s.Run(5 * time.Second)
	if s.keepsStrayPart(n) {
		t.Error("a part is still live")
	}
}
