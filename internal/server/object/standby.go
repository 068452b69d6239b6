package object

import (
	"errors"
	"fmt"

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
}

// ReadOriginal is the second step of a copy, at the source. A bucket or a version that does not exist holds nothing.
func (s *Service) ReadOriginal(c access.Caller, req Read, trust api.Trust) (*Original, error) {
	before := s.Config()
	if before.Version < trust.Point.Version {
		var err error
		if before, err = s.Latest(); err != nil {
			return nil, err
		}
	}
	r := s.newOpener(c, req)
	r.began = s.rt.Elapsed()
	found, err := findVersion(r.records, coord.Named(req.Bucket, req.Key), req.Version, req.ToOpen)
	switch {
	case err == nil:
		r.key, r.file.Record = found.Key, found.Record
	case !errors.Is(err, coord.ErrNoSuchBucket) && !errors.Is(err, ErrNoSuchVersion):
		return nil, err
	}
	// This config knows of every salvage that the read has met.
	after := s.Config()
	intact := after.Site.BrokenAt <= trust.Accepted && after.HasMarksOf(trust.Point)
	if intact && !r.file.HasVersion() && (isFilling(before, req) || isFilling(after, req)) {
		return nil, fmt.Errorf("%w: the file may yet be restored", coord.ErrUnavailable)
	}
	return &Original{r.file, intact}, nil
}

// isFilling reports whether a file may be missing only because a restore or a salvage has yet to bring it.
func isFilling(cfg *config.Config, file Read) bool {
	b := cfg.BucketNamed(file.Bucket)
	return b != nil && (b.Restoring || cfg.RouteOf(record.Key{Bucket: b.ID, Name: file.Key}).IsRestoring())
}

// AnyValue is the condition of a copy, whose reservation alone says what it replaces.
func AnyValue(*record.Record) error { return nil }
