package sim

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/store/records"
)

// smallFiles of smallSize take four times the reserve of a scripted cluster's disks, so no full server can store them.
const (
	smallFiles = 128
	smallSize  = 8 << 10
)

func smallName(i int) string { return fmt.Sprintf("small-%03d", i) }

func smallBody(i int) []byte { return bytes.Repeat([]byte{byte(i)}, smallSize) }

func (s *sim) putSmallFiles(t *testing.T, n *node) {
	t.Helper()
	for i := range smallFiles {
		s.do(t, n, func(c *session) error {
			_, err := c.Write(object.Write{Bucket: "b", Key: smallName(i), Body: blob.From(bytes.NewReader(smallBody(i))), Size: smallSize})
			return err
		})
	}
}

// expectSmallFiles lists and reads them all through each of the servers.
func (s *sim) expectSmallFiles(t *testing.T, through ...*node) {
	t.Helper()
	for _, n := range through {
		s.do(t, n, func(c *session) error {
			page, err := c.List("b", coord.Selection{Prefix: "small", Limit: 1000})
			if err != nil || len(page.Files) != smallFiles {
				return fmt.Errorf("a listing through %s: %d files, error %w", n.name, len(page.Files), err)
			}
			for i := range smallFiles {
				var got bytes.Buffer
				file, err := s3test.Read(c, "b", smallName(i), s3test.Whole)
				if err == nil {
					_, err = file.Body.SendTo(blob.Into(&got))
				}
				if err != nil || !bytes.Equal(got.Bytes(), smallBody(i)) {
					return fmt.Errorf("%s through %s: %d bytes, error %w", smallName(i), n.name, got.Len(), err)
				}
			}
			return nil
		})
	}
}

// readK asks for the bytes of the file "k" too, so that a record without its body does not pass.
func readK(c *session) error {
	_, err := s3test.Read(c, "b", "k", s3test.Whole)
	return err
}

// fillUp returns once the stores have noticed.
func (s *sim) fillUp(nodes ...*node) (mend func()) {
	var mends []func()
	for _, n := range nodes {
		mends = append(mends, s.fill(n, s.tuning.Reserve*9/10))
	}
	s.Run(3 * time.Second)
	return func() {
		for _, mend := range mends {
			mend()
		}
	}
}

// ownersOfB returns the last owners of bucket "b", and the other servers.
func (s *sim) ownersOfB() (owners, others []*node) {
	for _, n := range s.nodes {
		if s.config.Route(1).Last().Owners.Has(n.id) {
			owners = append(owners, n)
		} else {
			others = append(others, n)
		}
	}
	return owners, others
}

func (s *sim) awaitOrFail(t *testing.T, what string, done func() bool) {
	t.Helper()
	s.await(what, settleLimit, done)
	if err := s.Err(); err != nil {
		t.Fatal(err)
	}
}

func TestAFullOwnerAndACrashServeEveryRead(t *testing.T) {
	for _, restart := range []bool{false, true} {
		s := scripted(t, 3, time.Hour, "b")
		full, dead, sound := s.nodes[0], s.nodes[1], s.nodes[2]
		s.fillUp(full)
		s.putSmallFiles(t, sound)
		if restart { // it then has to pull before it serves
			s.kill(full)
			s.boot(full)
		}
		s.Run(5 * time.Second)
		s.kill(dead)
		s.expectSmallFiles(t, full, sound)
		if err := s.try(sound, putOf("b", "new", 10)); err == nil || errors.Is(err, coord.ErrIndeterminate) {
			t.Errorf("a new file with room on one server: %v", err)
		}
		s.do(t, full, putOf("b", smallName(0), -1))
	}
}

// The full owner has not heard of the files when the other dies, so each read has to write its file back.
func TestAWriteBackUsesTheReserve(t *testing.T) {
	s := scripted(t, 3, time.Hour, "b")
	full, dead, sound := s.nodes[0], s.nodes[1], s.nodes[2]
	s.fill(full, s.tuning.Reserve*7/10)
	s.Run(3 * time.Second)
	s.net.Meddle = func(p *world.Packet) { p.Reset = p.Request.Scan != nil }
	s.do(t, sound, putOf("b", "k", smallSize))
	s.kill(dead)
	s.do(t, sound, readK)
}

// A conditional write that died after its promise makes every later read commit the file again.
func TestALargeFileBehindAPromiseIsReadWithAFullOwnerAndACrash(t *testing.T) {
	s := scripted(t, 3, time.Hour, "b")
	full, dead, sound := s.nodes[0], s.nodes[1], s.nodes[2]
	s.fillUp(full)
	s.do(t, sound, putOf("b", "k", 1<<20))
	key := record.Key{Bucket: 1, Name: "k"}
	promise := s.recordOf(sound.store, key).Ballot
	promise.Counter++
	sound.process.Do(time.Second, func() {
		_ = sound.store.Submit(records.Batch{Merge: []record.Entry{{Key: key, Promise: promise}}}).Wait()
	})
	s.kill(dead)
	s.do(t, sound, readK)
}

// moveToTwoThatFillUp moves bucket "b" to two servers that fill up too late for the controller to hold the move back.
func (s *sim) moveToTwoThatFillUp(t *testing.T) (newcomers []*node, mend func()) {
	t.Helper()
	before := s.config.Route(1).Last().Owners
	s.net.Meddle = func(p *world.Packet) { p.Reset = p.Request.Scan != nil && !p.Request.Scan.Pull } // nothing is copied ahead
	s.outside.Do(time.Minute, func() {
		if _, err := s.operator().Move(api.Move{In: 3 * time.Second, Bucket: "b", Replace: 2}); err != nil {
			t.Error(err)
		}
	})
	s.awaitOrFail(t, "fixing the move", func() bool { return s.config.Route(1).Last().Num == 2 })
	for _, id := range s.config.Route(1).Last().Owners {
		if !before.Has(id) {
			newcomers = append(newcomers, s.node(id))
		}
	}
	mend = s.fillUp(newcomers...)
	s.net.Meddle = s.meddle
	return newcomers, mend
}

func TestAMoveToTwoFullServersSettlesAndServes(t *testing.T) {
	s := scripted(t, 5, time.Hour, "b")
	s.putSmallFiles(t, s.nodes[0])
	newcomers, mend := s.moveToTwoThatFillUp(t)
	s.awaitOrFail(t, "settling", func() bool { return s.config.Route(1).Settled == 2 })
	s.expectSmallFiles(t, s.nodes...)
	s.Run(time.Minute)
	if floor := s.config.Route(1).Floor(); floor != 1 {
		t.Fatal("the floor rose although two owners lack the bodies")
	}

	mend()
	s.awaitOrFail(t, "completing", func() bool { return s.config.Route(1).Floor() == 2 })
	for _, n := range s.nodes {
		if n != newcomers[0] && n != newcomers[1] {
			s.kill(n)
		}
	}
	s.expectSmallFiles(t, newcomers...)
}

func TestWritesFindNewOwnersAfterAFullDiskAndACrash(t *testing.T) {
	settings := config.DefaultSettings()
	s := scriptedWith(t, 5, settings, "b")
	owners, others := s.ownersOfB()
	s.fillUp(owners[0])
	s.putSmallFiles(t, others[0])
	s.Run(2 * time.Second)
	s.kill(owners[1])
	s.Run(15 * time.Second)
	s.do(t, others[0], putOf("b", "new", smallSize))
	s.expectSmallFiles(t, others...)
}

// Or the full server would replace its copy of a file with a record whose body is on one disk.
func TestAFullServerKeepsNoRecordWhoseBodyOnlyOneServerHas(t *testing.T) {
	s := scripted(t, 3, time.Hour, "b")
	full, lone, other := s.nodes[0], s.nodes[1], s.nodes[2]
	s.do(t, lone, putOf("b", "k", 10))
	s.fill(full, s.tuning.Reserve*7/10)
	s.Run(3 * time.Second)
	s.net.Meddle = func(p *world.Packet) {
		p.Reset = p.To == other.name && p.Request.Commit != nil || p.From == other.name && p.Request.Scan != nil
	}
	if err := s.try(lone, putOf("b", "k", 20)); !errors.Is(err, coord.ErrIndeterminate) {
		t.Fatalf("a write that only one owner takes: %v", err)
	}
	s.kill(lone)
	s.net.Meddle = s.meddle
	s.do(t, other, readK)
}
