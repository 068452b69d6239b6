package sim

import (
	"fmt"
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

// stallAPart holds an attempt at a part back until the part has been sent anew. It returns an error if the attempt then counts.
func stallAPart(t *testing.T, write func(*coord.Reservation) object.Write) error {
	s := newScript(t)
	u, n := s.sendUpload(), s.outsider()
	var slow object.Staged
	s.do(t, n, func(c *object.Service) error {
		reserved, err := c.Reserve(filesBucket, u.PartName(record.Part{Number: 99}))
		if err != nil {
			return err
		}
		upload, err := c.Resume(filesBucket, u.Upload)
		if err == nil {
			w := write(&reserved)
			w.Body, w.Size = blob.From(strings.NewReader("old")), 3
			slow, err = upload.Stage(99, w)
		}
		return err
	})
	s.do(t, n, sendPartOf(u, "new", nil))
	var broken error
	s.do(t, n, func(c *object.Service) error {
		defer slow.Close()
		_, _ = slow.Commit(record.Meta{ETag: "old"}) // it may be refused
		parts, _, err := c.Parts(filesBucket, u.Upload, 99, 1)
		if err == nil && parts[0].Meta.ETag != "new" {
			broken = fmt.Errorf("%q counts", parts[0].Meta.ETag)
		}
		return err
	})
	return broken
}

func TestAStalledAttemptAtAPartUndoesNoLaterSending(t *testing.T) {
	if err := stallAPart(t, func(r *coord.Reservation) object.Write { return object.Write{Reserved: r} }); err != nil {
		t.Error(err)
	}
}
