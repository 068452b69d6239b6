package object

import (
	"errors"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
)

// ReserveCopy is the first step of a standby's copy (rule S2).
func (s *Service) ReserveCopy(c access.Caller, bucket, key string) (coord.Slot, error) {
	return s.Gate.PassTo(c, access.Write, key).Records.ReserveCopy(bucket, key)
}

// Original is whatever a key holds: a file, a delete marker, a tombstone or nothing.
type Original struct {
	*File
	// Intact says that the read has met no break in the history that the standby trusts (rule S4).
	Intact bool
	read   *opener
}

// Identity returns that of the bucket in which the record was read, or zero if there is none.
func (o *Original) Identity() config.Time {
	if b := o.read.records.Config().Bucket(o.read.key.Bucket); b != nil {
		return b.Identity()
	}
	return 0
}

// ReadOriginal is the second step of a copy, at the source. A bucket or a version that does not exist holds nothing.
func (s *Service) ReadOriginal(c access.Caller, req Read, trust api.Trust) (*Original, error) {
	r := s.newOpener(c, req)
	intact, err := s.readIntact(req, trust, func() (bool, error) {
		r.began = s.rt.Elapsed()
		found, err := findVersion(r.records, coord.Named(req.Bucket, req.Key), req.Version, req.ToOpen)
		if err == nil {
			r.key, r.file.Record = found.Key, found.Record
		}
		return r.file.HasVersion(), err
	})
	if err != nil {
		return nil, err
	}
	return &Original{r.file, intact, r}, nil
}

// readIntact runs a read of the source, and reports whether its history is intact (rule S4).
// read reports whether it has found all that it could.
func (s *Service) readIntact(file Read, trust api.Trust, read func() (bool, error)) (_ bool, err error) {
	before := s.Config()
	if before.Version < trust.Point.Version {
		if before, err = s.Latest(); err != nil {
			return false, err
		}
	}
	foundAll, err := read()
	if err != nil && !errors.Is(err, coord.ErrNoSuchBucket) && !errors.Is(err, ErrNoSuchVersion) {
		return false, err
	}
	// This config knows of every salvage that the read has met.
	after := s.Config()
	intact := after.BreakAfter(trust.Accepted) == config.Unbroken && after.Continues(trust.Point)
	return intact && (foundAll || !isFilling(before, file) && !isFilling(after, file)), nil
}

// isFilling reports whether a file may be missing only because a salvage has yet to bring it.
// One that a restore has yet to bring was never in the bucket, and a standby has it only from a history that was let go.
func isFilling(cfg *config.Config, file Read) bool {
	b := cfg.BucketNamed(file.Bucket)
	return b != nil && cfg.RouteOf(record.Key{Bucket: b.ID, Name: file.Key}).IsRestoring()
}

// AnyValue is the condition of a copy, whose reservation alone says what it replaces.
func AnyValue(*record.Record) error { return nil }
