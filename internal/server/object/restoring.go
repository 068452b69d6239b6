package object

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// BeginRestore creates a bucket that refuses deletes. It is marked from its birth, so no server knows it without the mark.
// Below config.RestoringFormat it is CreateBucket.
func (s *Service) BeginRestore(name string) error {
	if s.Config().Format < config.RestoringFormat {
		return s.CreateBucket(name)
	}
	return s.createBucket(name, wire.BeginRestore)
}

// EndRestore lets a bucket take deletes.
func (s *Service) EndRestore(name string) error {
	_, b, err := s.Records.FindBucket(name)
	if err == nil && b.Restoring {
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
