package sim

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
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

// The write may have been acknowledged, so the pull may not pass over it. It need not wait with the other keys, though.
func TestALoneDamagedWriteHoldsUpNoOwnerThatHasLostItsDisk(t *testing.T) {
	s, owners, _ := newSmallFileScript(t)
	a, b, c := owners[0], owners[1], owners[2]
	repair := s.block(scans())
	s.putSmallOn(a, b)
	s.kill(b)
	s.replaceDisk(b, nil)
	s.rotSmallFile(a)
	s.boot(b)
	repair()
	s.wait(aWhile)
	s.do(t, s.outsider(), putOf(filesBucket, "another", 1))
	s.kill(c)
	known.Bug(t, only(t, coord.ErrUnavailable, s.try(s.outsider(), getOf(filesBucket, "another"))))
}
