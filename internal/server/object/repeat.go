package object

import (
	"fmt"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
)

// FindWork returns what an earlier attempt at a write has made of a key.
func (s *Service) FindWork(c access.Caller, bucket, key string, id record.WriteID) (coord.Work, error) {
	return s.Gate.PassTo(c, access.Write, key).Records.FindWork(coord.Named(bucket, key), id)
}

// writeID returns the id that an SDK's attempts at a conditional removal share, or zero.
func (r *Removal) writeID() record.WriteID {
	if r.Call.Name == "" {
		return 0
	}
	return coord.Call{Name: fmt.Sprint(r.Call.Name, " removes ", r.Version), Whole: true}.WriteID(nil)
}

// wasMade reports whether an earlier attempt at a conditional removal has taken effect.
func (r *Removal) wasMade(records *coord.Coordinator) (bool, error) {
	if !r.Call.MayBeRetry() {
		return false, nil
	}
	work, err := records.FindWork(coord.Named(r.Bucket, r.Key), r.writeID())
	return !work.Origin.IsZero(), err
}
