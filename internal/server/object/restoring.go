package object

import (
	"errors"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// ErrRestoreEnded refuses a restore's write to a bucket that takes deletes, one of which it could undo.
var ErrRestoreEnded = errors.New("the bucket is not being restored")

// BeginRestore creates a bucket that refuses deletes. It is marked from its birth, so no server knows it without the mark.
func (s *Service) BeginRestore(name string) error {
	return s.createBucket(name, wire.BeginRestore)
}

// EndRestore lets a bucket take deletes.
func (s *Service) EndRestore(name string) error {
	_, b, err := s.Records.FindBucket(name)
	if err == nil && s.isBeingFilled(b) {
		_, err = s.change(wire.BucketChange{Action: wire.EndRestore, ID: b.ID})
	}
	return err
}

// Restoring reports whether a bucket has refused every delete so far.
func (s *Service) Restoring(name string) (bool, error) {
	if _, b, err := s.Records.FindBucket(name); err != nil || !b.Restoring {
		return false, err
	}
	cfg, err := s.Latest() // the restore may just have ended
	if err != nil {
		return false, err
	}
	b := cfg.BucketNamed(name)
	return b != nil && b.Restoring, nil
}

// isBeingFilled reports whether b is being restored, and is the bucket that the caller means.
func (s *Service) isBeingFilled(b *config.Bucket) bool {
	return b != nil && b.Restoring && (s.caller.Born == 0 || s.caller.Born == b.Created.Std().UnixMilli())
}

// checkFill goes by the latest config, since other servers may already take deletes.
func (s *Service) checkFill(bucket record.BucketID) error {
	if !s.caller.Fills {
		return nil
	}
	cfg, err := s.Latest()
	if err == nil && !s.isBeingFilled(cfg.Bucket(bucket)) {
		return ErrRestoreEnded
	}
	return err
}
