package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// only returns an outcome that is nil or the bug's own error. Any other fails the test.
func only(t *testing.T, bug, outcome error) error {
	t.Helper()
	if outcome != nil && !errors.Is(outcome, bug) {
		t.Fatal(outcome)
	}
	return outcome
}

func TestMostServersRefuseAKeyThatWasRevokedWhileTheyWereCutOff(t *testing.T) {
	s := scripted(t, 6, time.Hour, "b")
	key := s.makeKey(t, api.CreateKey{Name: "team", Write: []string{"b"}})
	rest := s.nonOwners()[1:]
	most := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(rest, n) })
	s.cutApart(most...)
	s.outside.Do(time.Minute, func() { _, _ = s.operator().RevokeKey(key.ID.String()) }) // it says that the key may still work
	s.Run(time.Minute)
	if s.config.Key(key.ID) != nil {
		t.Fatal("the key is not revoked")
	}
	var broken error
	if s.tryFor(most[0], s.arrive(most[0], key), putOf("b", "f", 1)) == nil {
		broken = errors.New("a key writes a minute after its revocation")
	}
	known.Bug(t, broken)
}

// Nothing tells these servers from ones that are gone for good, as the operator has said that they are.
func TestNoRevocationIsConfirmedWhileServersThatWereWrittenOffTakeTheKey(t *testing.T) {
	known.Bug(t, revokeBehindACut(t, func(s *sim) { writeOff(t, s) }))
}

// Nothing tells these servers from ones that have all moved to new machines.
func TestNoRevocationIsConfirmedWhileServersWhoseNamesWereAllTakenTakeTheKey(t *testing.T) {
	known.Bug(t, revokeBehindACut(t, func(s *sim) { takeNames(s, s.nodes[:4], 4) }))
}

// Both were last heard before the member's history begins, so nothing says that they were not most together.
func TestARevocationIsConfirmedWithOneServerDownBesideADrainedOneAfterASnapshot(t *testing.T) {
	s := inZones(t, 6, 3)
	s.compactEvery = 5
	key := s.makeKey(t, api.CreateKey{Name: "team", Write: []string{"b"}})
	orderDrain(t, s, "s6", 0)
	s.Run(2 * time.Minute)
	s.kill(s.nodes[5])
	s.kill(s.nodes[4])
	s.changeController()
	for i := range 3 * s.compactEvery {
		s.makeKey(t, api.CreateKey{Name: fmt.Sprint("filler", i), Admin: true})
	}
	s.changeController()
	var err error
	s.outside.Do(time.Minute, func() { _, err = s.operator().RevokeKey(key.ID.String()) })
	if err != nil && !strings.Contains(err.Error(), "reconnect s5, s6,") {
		t.Fatal(err)
	}
	known.Bug(t, err)
}

func TestARebootedServerServesBesideADeadOwner(t *testing.T) {
	s, a, b, c := trio(t)
	s.kill(b)
	put := s.beginPut(a, false)
	s.awaitOK("the put", put)
	s.cutPower(a)
	s.boot(a)
	s.until("the boot", a.serving)
	var broken error
	if !s.readsOnly(put, c, 2*time.Minute) {
		broken = errors.New("two owners are up with whole disks, and the route refuses")
	}
	s.boot(b)
	s.mustServe(put, c)
	known.Bug(t, broken)
}

func TestAnUploadOutlastsALongPauseOfItsServer(t *testing.T) {
	const size = 12 * record.MaxBlobSize
	s := scripted(t, 4, 3*time.Second, "b")
	writer, ended := s.bystander(), false
	var err error
	s.on(writer, func(co *session) {
		body := trickle{bytes.NewReader(make([]byte, size)), writer.process}
		_, err = co.Write(object.Write{Bucket: "b", Key: "k", Body: blob.From(body), Size: size})
		ended = true
	})
	s.Run(30 * time.Second)
	writer.process.Pause()
	s.Run(11 * time.Minute)
	writer.process.Resume()
	if !s.RunUntil(5*time.Minute, func() bool { return ended }) {
		t.Fatal("the upload has not ended")
	}
	known.Bug(t, only(t, coord.ErrUnavailable, err))
}
