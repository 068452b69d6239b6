package standby

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
)

// This file makes one key of the standby equal to the source's (rules S2 and S4).

// copyTries bounds the times that a copy, or one of its parts, starts again.
const copyTries = 5

var (
	errKept      = errors.New("the standby's copy is kept, since the source may have lost it")
	errHeld      = errors.New("the standby's copy is kept, since the source has changed it after a break")
	errRemoved   = errors.New("a version that the source has removed is kept, until the doubt about its disks has ended")
	errTerm      = errors.New("the standby's role has changed")
	errNoBucket  = errors.New("the standby does not have the bucket")
	errVersioned = errors.New("the standby's bucket does not keep versions yet")
)

// job is one key to copy.
type job struct {
	Bucket, Key string
	// Term is the standby's Site.RoleAt when the worker began. Under any other, the source may be the site that is behind.
	Term  config.Version
	Trust api.Trust
	// Release, when set, says whether an older record of the source may replace this one.
	Release func(present *record.Record) bool
	// Break is the standby's config version at its last break, or when it last accepted one of the source.
	Break config.Version
	// AcceptedAt and Calendar are the standby's, and say which of its locks it keeps (rule K5).
	AcceptedAt config.Version
	Calendar   *config.Calendar
	// Format is the standby's.
	Format format.Level
	// HasLost is as in an owedFile.
	HasLost bool
	// OfSource is the source's break, as far as the worker knows, and Resolved is the partition's resolved time.
	OfSource config.Break
	Resolved time.Time
	// Cleared is the version of the source's config up to which its doubts have ended, or have been accepted.
	Cleared config.Version
	// Reopen, when set, is called before the standby gives up versions that it will copy again (rule S7).
	Reopen func() error
	// Inherited says that an earlier worker or try may have left an upload of the key open.
	Inherited bool

	sentParts *atomic.Bool
}

// copyKey returns nil once the standby has what the source had when the call began, or something later.
func (p Pair) copyKey(ctx context.Context, j job) error {
	j.sentParts = new(atomic.Bool)
	err := untilSwapped(p.attempt(ctx, j).Copy)
	if errors.Is(err, errNoBucket) {
		return p.needNoBucket(ctx, j)
	}
	if err == nil && (j.Inherited || j.sentParts.Load()) {
		return p.abortUploads(ctx, j)
	}
	return err
}

// untilSwapped starts again for as long as either site's record changes under an attempt.
func untilSwapped(attempt func() error) (err error) {
	for range copyTries {
		if err = attempt(); !remote.IsRefusedSwap(err) && !errors.Is(err, remote.ErrChanged) {
			break
		}
	}
	return err
}

// Copy is rule S2.
func (a Attempt) Copy() error {
	a.Sites = &gate{Sites: a.Sites, known: a.OfSource, resolved: a.Resolved}
	slot, err := a.Reserve()
	if err != nil {
		return err
	}
	if slot.Versioning != record.Unversioned {
		return a.copyVersions(slot)
	}
	var unless record.Source
	if !slot.Present.Lost {
		unless = slot.Present.Source()
	}
	original, err := a.Original(record.VersionRef{}, unless)
	if err != nil {
		return err
	}
	defer original.Close()
	if original.Record.History != nil {
		return errVersioned
	}
	if a.showsLoss(&slot.Present, &original.Record) {
		return errKept
	}
	released := a.Release != nil && a.Release(&slot.Present)
	switch record.JudgeCopy(&slot.Present, &original.Record, original.Intact, released) {
	case record.CopyIsCurrent:
		return nil
	case record.CopyIsKept:
		return errKept
	case record.CopyIsDue:
	}
	return a.Transfer(slot, original)
}

// reserve is the first step of every change to the standby's files.
func (p Pair) reserve(ctx context.Context, j job) (*remote.Slot, error) {
	slot, err := p.To.Store.ReserveCopy(remote.Impatient(ctx), j.Bucket, j.Key)
	switch {
	case remote.HasCode(err, "NoSuchBucket"):
		return nil, errNoBucket
	case remote.HasCode(err, extension.PrimaryCode), err == nil && slot.Term != j.Term:
		return nil, errTerm
	case err != nil:
		return nil, fmt.Errorf("%s: %w", p.To.Name, err)
	}
	return slot, nil
}

// original reads the source. The caller closes it.
func (p Pair) original(ctx context.Context, of remote.OriginalOf) (*remote.Original, error) {
	original, err := p.From.Store.Original(remote.Impatient(ctx), of)
	if remote.HasCode(err, "NoSuchKey") || remote.HasCode(err, "NoSuchVersion") { // it went while it was being opened
		err = remote.ErrChanged
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", p.From.Name, err)
	}
	return original, nil
}

// needNoBucket returns errNoBucket unless the source has nothing under the key.
func (p Pair) needNoBucket(ctx context.Context, j job) error {
	original, err := p.original(ctx, remote.OriginalOf{Bucket: j.Bucket, Key: j.Key, NoBody: true})
	if err != nil {
		return err
	}
	defer original.Close()
	// If the bucket has come meanwhile, another worker may have read a file that has gone since. Only a tombstone stops it.
	if _, err := p.reserve(ctx, j); original.Record.HasVersion() || !errors.Is(err, errNoBucket) {
		return errNoBucket
	}
	return nil
}

// dropKey deletes a file from a bucket of the standby that the source has deleted.
func (p Pair) dropKey(ctx context.Context, j job, from record.BucketID) error {
	return untilSwapped(func() error {
		slot, err := p.reserve(ctx, j)
		switch {
		case errors.Is(err, errNoBucket), err == nil && slot.Bucket != from:
			return nil
		case err != nil:
			return err
		case slot.Versioning != record.Unversioned:
			return p.attempt(ctx, j).dropVersions(slot)
		}
		return p.transfer(ctx, j, slot, &remote.Original{ReadCloser: http.NoBody})
	})
}

// transfer writes an original on a slot that was reserved before the original was read.
func (p Pair) transfer(ctx context.Context, j job, slot *remote.Slot, original *remote.Original) error {
	if original.Identity != slot.Identity && !original.Record.Origin.IsZero() {
		return errNoBucket // the name now belongs to another bucket, and perhaps to another team
	}
	file := remote.Write{Bucket: j.Bucket, Key: j.Key}
	if original.Record.Manifest == nil {
		return p.To.Store.WriteCopy(remote.Impatient(ctx), file, slot, &original.Record, original)
	}
	j.sentParts.Store(true)
	upload, err := p.To.Store.Begin(ctx, file)
	if err != nil {
		return err
	}
	if err = p.sendParts(ctx, upload, original); err == nil {
		err = upload.CompleteCopy(ctx, slot, &original.Record)
	}
	for try := 0; remote.IsRefusedSwap(err) && try < copyTries; try++ {
		if slot, err = p.reserveAgain(ctx, j, slot, original); err == nil {
			err = upload.CompleteCopy(ctx, slot, &original.Record)
		}
	}
	if err != nil {
		upload.Abort(ctx)
	}
	return err
}

// reserveAgain saves the parts of a file whose transfer has outlasted a window. It repeats the reservation and then
// the read of the source, and returns remote.ErrChanged unless both show what they did before.
func (p Pair) reserveAgain(ctx context.Context, j job, old *remote.Slot, was *remote.Original) (*remote.Slot, error) {
	slot, err := p.reserve(ctx, j)
	if err != nil {
		return nil, err
	}
	if slot.Bucket != old.Bucket || slot.Versioning != old.Versioning || slot.Present.Origin != old.Present.Origin {
		return nil, remote.ErrChanged
	}
	of := was.Of
	of.NoBody = true
	again, err := p.sameOriginal(ctx, of, was)
	if err != nil {
		return nil, err
	}
	return slot, again.Close()
}

// sameOriginal reads the source again, and returns remote.ErrChanged unless it answers as before.
func (p Pair) sameOriginal(ctx context.Context, of remote.OriginalOf, was *remote.Original) (*remote.Original, error) {
	again, err := p.original(ctx, of)
	if err == nil && (again.Record.Source() != was.Record.Source() || was.Intact && !again.Intact) {
		_ = again.Close()
		return nil, remote.ErrChanged
	}
	return again, err
}

// sendParts takes all parts from one download, which the source finishes even if the file is replaced meanwhile.
// After a failure it goes on from the start of that part.
func (p Pair) sendParts(ctx context.Context, upload *remote.Upload, original *remote.Original) error {
	rest, download := original.Of, original
	send := func(size int64) (err error) {
		if download == nil {
			if download, err = p.sameOriginal(ctx, rest, original); err != nil {
				return err
			}
		}
		body, err := remote.Passing(download, size)
		if err != nil {
			return err
		}
		return upload.Send(ctx, body, nil)
	}
	hangUp := func() {
		if download != nil {
			_ = download.Close()
		}
		download = nil
	}
	defer hangUp()
	for _, part := range original.Record.Manifest.Parts {
		err := send(part.Blob.Size)
		for try := 1; err != nil && !errors.Is(err, remote.ErrChanged) && try < copyTries; try++ {
			hangUp()
			err = send(part.Blob.Size)
		}
		if err != nil {
			return err
		}
		rest.Offset += part.Blob.Size
	}
	return nil
}
