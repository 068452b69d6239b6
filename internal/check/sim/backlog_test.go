package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/server/upload"
)

// expiring returns a bucket of files that a rule has just made due.
func expiring(t *testing.T, files int, meddle func(*world.Packet)) *bigFolder {
	settings := config.Settings{RenewEvery: time.Hour, Grace: time.Second, ReplaceAfter: time.Hour, LifecycleDay: 10 * time.Second}
	f := &bigFolder{sim: scriptedWith(t, 3, settings, "b"), t: t}
	f.store(0, files, true)
	f.Run(2 * settings.LifecycleDay)
	f.net.Meddle = meddle
	f.do(t, f.nodes[0], func(c *session) error {
		return c.SetLifecycle(access.Caller{}, "b", []config.LifecycleRule{{Days: 1}})
	})
	return f
}

func (f *bigFolder) expired() (files int, overdue time.Duration) {
	for _, n := range f.nodes {
		files, overdue = files+int(n.expired.Files.Load()), max(overdue, time.Duration(n.expired.Overdue.Load()))
	}
	return files, overdue
}

func TestSlowCommitsDoNotBoundTheRateOfExpiry(t *testing.T) {
	const files = 3000
	f := expiring(t, files, func(p *world.Packet) {
		if commits()(p) {
			p.Delay += 20 * ms
		}
	})
	f.Run(5 * time.Second)
	if expired, _ := f.expired(); expired != files {
		t.Errorf("%d of %d files have expired", expired, files)
	}
}

func TestABacklogOfExpiryShowsUntilItIsGone(t *testing.T) {
	cut := true
	f := expiring(t, 10, func(p *world.Packet) { p.Reset = cut && queries()(p) })
	f.Run(3 * coord.Patience)
	if expired, overdue := f.expired(); expired > 0 || overdue < coord.Patience {
		t.Errorf("with no quorum, %d files have expired, and the others are overdue by %v", expired, overdue)
	}
	cut = false
	f.Run(2 * coord.Patience)
	if expired, overdue := f.expired(); expired != 10 || overdue != 0 {
		t.Errorf("then %d files have expired, and the others are overdue by %v", expired, overdue)
	}
}

func TestARangeFetchesTheRecordsOfItsOwnParts(t *testing.T) {
	const parts, size = 40, 4
	f, u := newBigFolder(t, 4), record.Upload{File: "k"}
	f.do(t, f.outsider(), func(c *session) (err error) {
		if u.ID, err = c.CreateUpload("b", u.File, nil, nil); err != nil {
			return err
		}
		for i := range parts {
			w := object.Write{Body: blob.From(bytes.NewReader(make([]byte, size))), Size: size}
			if err := s3test.WritePart(c, "b", u, uint16(i+1), w, record.Meta{}); err != nil {
				return err
			}
		}
		_, err = c.Complete(upload.Completion{Bucket: "b", Upload: u, ETag: "whole",
			Assemble: func(_ []record.Header, stored []upload.Part) (all []record.Part, _ record.Meta, _ error) {
				for _, p := range stored {
					all = append(all, p.Part)
				}
				return all, record.Meta{ETag: "whole"}, nil
			}})
		return err
	})
	f.Run(time.Second)
	f.requests, f.entries = 0, 0
	f.do(t, f.outsider(), func(c *session) error {
		file, err := c.Records.Get(coord.Named("b", u.File), false)
		if err != nil {
			return err
		}
		extents, err := c.Locator(c.Records).Extents(&file, size-1, 2)
		if err == nil && (len(extents) != 2 || f.entries > 3*4) {
			err = fmt.Errorf("%d extents took %d entries", len(extents), f.entries)
		}
		return err
	})
}
