package sim

import (
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

func TestASlowAttemptAtAPartThatHasLandedUndoesNoLaterSending(t *testing.T) {
	s := newScript(t)
	u, n := s.sendUpload(), s.outsider()
	var reserved coord.Reservation
	var slow object.Staged
	s.do(t, n, func(c *object.Service) (err error) {
		if reserved, err = c.Reserve(filesBucket, u.PartName(record.Part{Number: 99})); err != nil {
			return err
		}
		upload, err := c.Resume(filesBucket, u.Upload)
		if err == nil {
			slow, err = upload.Stage(99, object.Write{Body: blob.From(strings.NewReader("old")), Size: 3, Reserved: &reserved})
		}
		return err
	})
	s.do(t, n, sendPartOf(u, "old", &reserved))
	s.do(t, n, sendPartOf(u, "new", nil))
	s.do(t, n, func(c *object.Service) error {
		defer slow.Close()
		if _, err := slow.Commit(record.Meta{ETag: "old"}); err != nil {
			return err
		}
		parts, _, err := c.Parts(filesBucket, u.Upload, 99, 1)
		if err == nil && parts[0].Meta.ETag != "new" {
			t.Errorf("%q counts", parts[0].Meta.ETag)
		}
		return err
	})
}

func TestALongCopySucceedsBehindASaveThatCameMeanwhile(t *testing.T) {
	s := newScript(t)
	n := s.outsider()
	s.put()
	start := s.Now()
	var began coord.Reservation
	s.do(t, n, func(c *object.Service) (err error) {
		began, err = c.ReserveSwap(filesBucket, s.key.Name, nil)
		return err
	})
	s.wait(500 * ms)
	saved := s.put()
	s.wait(500 * ms)
	s.do(t, n, func(c *object.Service) error {
		copying := c.For(object.Caller{Waited: func() time.Duration { return s.Now().Sub(start) }})
		staged, err := copying.Stage(object.Write{Bucket: filesBucket, Key: s.key.Name, Body: blob.From(strings.NewReader("copy")), Size: 4, Began: &began})
		if err != nil {
			return err
		}
		defer staged.Close()
		_, err = staged.Commit(record.Meta{ETag: "copy"})
		return err
	})
	s.mustRead(saved)
}
