package access

import (
	"errors"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
)

// This file guards the writes of restores and rewinds, and the buckets that a restore fills.

// With each of these errors, the request has changed nothing.
var (
	// ErrRestoreEnded refuses a restore's write to a bucket that takes deletes, one of which it could undo.
	ErrRestoreEnded = errors.New("the bucket is not being restored")
	// ErrBeingRestored refuses any other use of a bucket whose versions a restore is writing.
	ErrBeingRestored = errors.New("the bucket's versions are being restored")
	// ErrWouldDestroy refuses a write that would destroy a version which its caller Keeps.
	ErrWouldDestroy = errors.New("the write would destroy a version")
)

// Keeping says which of a key's versions a write must not destroy.
type Keeping uint8

// The zero Keeping is that of an ordinary write.
const (
	KeepsOlder Keeping = iota + 1 // all but the current one
	KeepsAll
)

// guard has a write refused under a window whose mode would have it destroy what is to be kept.
func (k Keeping) guard(w *coord.Write) {
	if k == 0 {
		return
	}
	// With versioning suspended, a write destroys the null version, however old. Only a condition sees the head.
	nullIsOlder := true
	if condition := w.If; condition != nil {
		w.If = func(present *record.Record) error {
			head := present.Head()
			nullIsOlder = !head.Null.IsZero() && head.Null != head.ID
			return condition(present)
		}
	}
	w.Under = func(mode record.Versioning) error {
		if k == KeepsAll && mode != record.Enabled || mode == record.Suspended && nullIsOlder {
			return ErrWouldDestroy
		}
		return nil
	}
}

// Restores reports whether the caller's write puts a file back. In a bucket that is in use, only such a write KeepsOlder.
func (c Caller) Restores() bool { return c.Fills || c.Keeps == KeepsOlder }

// RestoresVersions reports whether a bucket, which may be nil, is its restore's alone. Each key's old versions are
// current in turn then, and anybody else's write would end up among them.
func RestoresVersions(b *config.Bucket) bool {
	return b != nil && b.Restoring && b.Versioning != record.Unversioned
}

// CheckOpen refuses a bucket that RestoresVersions, unless the latest config shows that the restore has ended.
func CheckOpen(b *config.Bucket, latest func() (*config.Config, error)) error {
	if !RestoresVersions(b) {
		return nil
	}
	cfg, err := latest()
	if err == nil && RestoresVersions(cfg.Bucket(b.ID)) {
		return ErrBeingRestored
	}
	return err
}

// Fills reports whether b is being restored, and is the bucket that the caller means.
func (p *Pass) Fills(b *config.Bucket) bool {
	return b != nil && b.Restoring && (p.Caller.Born == 0 || p.Caller.Born == b.Created.Std().UnixMilli())
}

// checkFill goes by the latest config, since other servers may already take deletes.
func (p *Pass) checkFill(bucket record.BucketID) error {
	if p.Caller.Worker {
		return nil
	}
	if !p.Caller.Fills {
		return CheckOpen(p.Records.Config().Bucket(bucket), p.Records.Latest)
	}
	cfg, err := p.Records.Latest()
	if err == nil && !p.Fills(cfg.Bucket(bucket)) {
		return ErrRestoreEnded
	}
	return err
}
