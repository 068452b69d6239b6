package object

import (
	"errors"
	"fmt"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/quota"
)

// FindWork returns what an earlier attempt at a write has made of a key.
func (s *Service) FindWork(c access.Caller, bucket, key string, id record.WriteID) (coord.Work, error) {
	return s.Gate.PassTo(c, access.Write, key).Records.FindWork(coord.Named(bucket, key), id)
}

// unlessWritten ends a write that has got no room. It succeeds if an earlier attempt at its call has taken that room.
func (c *Content) unlessWritten(refusal error) (none record.Ballot, _ error) {
	var id record.WriteID
	switch req := &c.Request; {
	case !errors.Is(refusal, quota.ErrOverQuota):
		return none, refusal
	case req.If != nil && (req.Call.MayBeRetry() || req.Call.Name != "" && req.Reserved != nil):
		id = req.Call.WriteID(&c.value)
	case req.Reserved != nil:
		id = req.Reserved.Ballot.Write
	default:
		return none, refusal
	}
	work, err := c.pass.Records.FindWork(c.ref, id)
	if err != nil {
		return none, err
	}
	if work.Origin.IsZero() {
		return none, refusal
	}
	if c.Request.Made != nil {
		*c.Request.Made = work.Version
	}
	return work.Origin, nil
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
