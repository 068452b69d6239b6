package object

import (
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/access"
)

// BeginRestore creates a bucket that refuses deletes. It is marked from its birth, so no server knows it without the mark.
func (s *Service) BeginRestore(c access.Caller, name string) error {
	return s.createBucket(s.Gate.Pass(c), name, wire.BeginRestore)
}

// EndRestore lets a bucket take deletes.
func (s *Service) EndRestore(c access.Caller, name string) error {
	p := s.Gate.Pass(c)
	_, b, err := p.Records.FindBucket(name)
	if err == nil && p.Fills(b) {
		_, err = s.change(p, wire.BucketChange{Action: wire.EndRestore, ID: b.ID})
	}
	return err
}

// Restoring reports whether a bucket has refused every delete so far. A standby's workers are exempt.
func (s *Service) Restoring(c access.Caller, name string) (bool, error) {
	p := s.Gate.Pass(c)
	if _, b, err := p.Records.FindBucket(name); err != nil || !b.Restoring || c.Worker {
		return false, err
	}
	cfg, err := s.Latest() // the restore may just have ended
	if err != nil {
		return false, err
	}
	b := cfg.BucketNamed(name)
	return b != nil && b.Restoring, nil
}
