package reclaim

import (
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/owner"
)

// judge decides on the blobs of one key.
type judge struct {
	*pass
	key       record.Key
	mine      record.Record
	route     *config.Route
	confirmed *record.Record // read at most once
}

func (j *judge) mayDrop(b owner.LooseBlob) (bool, error) {
	if j.route == nil {
		return b.Key.Bucket <= j.aged.LastBucket, nil // deleted, rather than not yet heard of
	}
	// A record that replaced this blob's may be a lone write that never wins. Only a confirmed one supersedes it.
	if !b.NamedBy.IsZero() && j.mine.Origin.Above(b.NamedBy) {
		if err := j.confirm(); err != nil {
			return false, err
		}
		named := slices.ContainsFunc(j.confirmed.OldBlobs, func(c record.Blob) bool { return c.ID == b.ID })
		if !named && j.confirmed.Origin.Above(b.NamedBy) {
			return true, nil
		}
	}
	floor := j.route.Floor()
	if b.Tag >= floor || j.incoming() {
		return false, nil
	}
	if j.mine.Stamp >= floor {
		if err := j.confirm(); err != nil || j.confirmed.Version != j.mine.Version {
			return false, err
		}
	}
	return true, j.raiseMark(j.key, j.route)
}

func (j *judge) confirm() error {
	if j.confirmed != nil {
		return nil
	}
	r, err := j.read(j.key, j.route)
	if err == nil {
		j.confirmed = &r
	}
	return err
}

// incoming reports whether the route is on its way to this server, whose loose blobs are then pre-copied ones:
// a floor rise drops a planned owner's records, and it need not fetch their bytes again.
func (j *judge) incoming() bool {
	r := j.Feed.Current().RouteOf(j.key)
	return r != nil && !r.Windows[0].Owners.Has(j.Self) && (r.Last().Owners.Has(j.Self) ||
		slices.ContainsFunc(r.Planned, func(p config.Planned) bool { return p.Owners.Has(j.Self) }))
}
