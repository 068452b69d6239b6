package routes

import (
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// Renew gives a route that the draft has not claimed a new window, which opens at once.
func (d *Draft) Renew(r *config.Route) {
	d.Claimed[r.ID] = struct{}{}
	d.renewNow(r, false)
}

// RenewAfter renews those of a bucket's routes that have no window from after a version.
func (d *Draft) RenewAfter(b *config.Bucket, after config.Version) error {
	due := slices.DeleteFunc(OfBucket(d.Config, b), func(r *config.Route) bool { return r.Last().FixedAt > after })
	if slices.ContainsFunc(due, func(r *config.Route) bool { return len(r.Windows) >= maxChainToClose }) {
		return fmt.Errorf("the bucket %s cannot be renewed until its handovers complete", b.Name)
	}
	for _, r := range due {
		d.Renew(r)
	}
	return nil
}

// isTheSources reports whether a request would change what a standby takes from its source alone.
// A worker deletes buckets as a client does, since only the servers can tell that one is empty.
func isTheSources(req *wire.BucketChange) bool {
	settings := []wire.BucketAction{wire.BeginRestore, wire.SetCORS, wire.SetLifecycle, wire.SetOption, wire.SetVersioning, wire.SetLock}
	return slices.Contains(settings, req.Action) || req.Action == wire.CreateBucket && req.Name != config.StandbyBucket
}

// CarryBucket takes a standby's bucket one step towards its source's: it creates it, or else replaces its settings.
func (d *Draft) CarryBucket(from api.CarriedBucket) error {
	b := d.Config.BucketNamed(from.Name)
	if b == nil {
		reply := d.createBucket(&wire.BucketChange{Name: from.Name}, 0)
		if reply != nil && reply.Status == wire.OK {
			d.Delta.CreateBuckets[len(d.Delta.CreateBuckets)-1].CopyOf = from.Identity
		}
		return problemOf(reply)
	}
	var options config.Options
	if _, err := options.UnmarshalMsg(from.Options); err != nil {
		return err
	}
	if err := errors.Join(d.Config.CheckBulk(&d.Delta, options.Bulk()-b.Bulk()), options.Limit.Check(d.Config.Format)); err != nil {
		return err
	}
	if b.Restoring && !options.Restoring { // the mode may change only once the restore has ended
		options.Versioning = b.Versioning
	}
	if err := b.CheckLock(&options, d.Config.Format); err != nil {
		return fmt.Errorf("bucket %s: %w", b.Name, err)
	}
	if mode := options.Versioning; mode != b.Versioning {
		if reply := d.setVersioning(b, &wire.BucketChange{Versioning: mode}); reply == nil || reply.Status != wire.OK {
			return problemOf(reply)
		}
	}
	d.Delta.ReplaceOptions(b, options)
	if from.Removed != nil && d.Config.RecordsRemovals() {
		d.Delta.TakeRemovals = append(d.Delta.TakeRemovals, config.Removals{Bucket: b.Name, What: from.Removed})
	}
	return nil
}

func problemOf(reply *wire.Reply) error {
	switch {
	case reply == nil || reply.Status == wire.OK:
		return nil
	case reply.Problem != "":
		return errors.New(reply.Problem)
	}
	return fmt.Errorf("refused with status %v", reply.Status)
}
