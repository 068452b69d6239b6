package orders

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// bucketsPage is about how many buckets and CORS rules one answer holds. A bucket's rules take up to 64 KiB.
const bucketsPage = 1000

// ListBuckets returns a page of buckets with their settings.
func ListBuckets(c *config.Config, query api.BucketsQuery) (*[]api.Bucket, error) {
	page, size := []api.Bucket{}, 0
	for b := range c.BucketsFrom(query.From) {
		if b.Name == config.StandbyBucket {
			continue
		}
		page, size = append(page, api.BucketOf(b)), size+1+len(b.CORS)+len(b.Lifecycle)
		if size >= bucketsPage {
			break
		}
	}
	return &page, nil
}

// revokedPage is how many revoked keys one answer holds.
const revokedPage = 20_000

// ListRevoked returns a page of the keys that the cluster remembers revoking.
func ListRevoked(c *config.Config, query api.RevokedQuery) (*[]api.KeyToken, error) {
	later := slices.DeleteFunc(api.RevokedIn(c), func(token api.KeyToken) bool { return token <= query.After })
	return new(later[:min(len(later), revokedPage)]), nil
}

// ImportBucket gives a bucket the settings that it lacks, unless they were removed here.
// What it has is newer than any export. If the bucket is to be created first, the result says so.
func (d *Draft) ImportBucket(order *api.Bucket) (*api.Imported, error) {
	result, b := &api.Imported{}, d.Config.BucketNamed(order.Bucket)
	if b == nil {
		if d.Config.HasRemoved(config.WholeBucket, order.Bucket) {
			return &api.Imported{Left: []string{"the bucket " + order.Bucket + " stays deleted"}}, nil
		}
		return &api.Imported{Missing: true}, d.checkKnowsRemovals(order.Term, "the bucket "+order.Bucket, order.Bucket)
	}
	// takes decides on a setting that differs from the export's.
	takes := func(what config.Removable, name string, has bool) bool {
		switch {
		case has:
			result.Left = append(result.Left, "the bucket "+b.Name+" keeps the "+name+" that it has")
		case d.Config.HasRemoved(what, b.Name), d.Config.HasRemoved(config.WholeBucket, b.Name):
			result.Left = append(result.Left, "the bucket "+b.Name+" stays without the "+name+" that it had")
		default:
			return true
		}
		return false
	}
	quota := b.Quota != config.Quota{Bytes: order.MaxBytes, Files: order.MaxFiles} && takes(config.ItsQuota, "quota", b.Quota != config.Quota{})
	limit := b.Limit != config.Limit(order.Limit) && takes(config.ItsLimit, "limit", b.Limit != config.Limit{})
	cors := len(b.CORS)+len(order.CORS) > 0 && !reflect.DeepEqual(b.CORS, order.Rules()) && takes(config.ItsCORS, "CORS rules", len(b.CORS) > 0)
	lifecycle := !slices.Equal(b.Lifecycle, order.Lifecycle) &&
		takes(config.ItsLifecycle, "lifecycle rules", len(b.Lifecycle) > 0)
	versioning := b.Versioning != order.Versioning &&
		takes(config.WholeBucket, "versioning", b.Versioning != record.Unversioned)
	if err := config.Limit(order.Limit).Check(d.Config.Format); err != nil {
		return nil, fmt.Errorf("bucket %s: %w", b.Name, err)
	}
	if quota || limit || cors || lifecycle {
		if err := d.checkKnowsRemovals(order.Term, "a setting of "+b.Name, b.Name); err != nil {
			return nil, err
		}
	}
	if slices.ContainsFunc(order.Lifecycle, func(r config.LifecycleRule) bool { return !r.IsValid() }) {
		return nil, fmt.Errorf("a lifecycle rule of %s has a number that is out of range", b.Name)
	}
	if lifecycle && config.HasDate(order.Lifecycle) && !d.Timed {
		return nil, core.ErrUnmeasured
	}
	if cors || lifecycle {
		bulk := config.BulkOf(order.Rules()) + config.BulkOfLifecycle(order.Lifecycle)
		if err := d.Config.CheckBulk(&d.Delta, bulk); err != nil {
			return nil, err
		}
	}
	// Versioning comes first, since without it a rule would destroy the files that it expires.
	if versioning {
		if err := d.importVersioning(b, order.Versioning); err != nil {
			return nil, err
		}
	}
	// So does the lock, since a rule would remove the versions that it had yet to protect.
	if err := d.importLock(b, order, result, takes); err != nil {
		return nil, fmt.Errorf("the bucket %s does not take its object lock: %w", b.Name, err)
	}
	if lifecycle {
		d.Delta.SetLifecycle(d.Config, b, order.Lifecycle, d.Now)
	}
	if quota {
		if _, err := d.SetQuota(&api.SetQuota{Bucket: b.Name, Bytes: &order.MaxBytes, Files: &order.MaxFiles}); err != nil {
			return nil, err
		}
	}
	if limit {
		d.Delta.ChangeOptions(b, config.ItsLimit, func(o *config.Options) { o.Limit = config.Limit(order.Limit) })
	}
	if cors {
		d.Delta.ChangeOptions(b, config.ItsCORS, func(o *config.Options) { o.CORS = order.Rules() })
	}
	return result, d.importTagsAndAccess(b, order, takes)
}

// importTagsAndAccess sets the policy ahead of the export's block, which may have come after it.
// A block that the bucket has already keeps the policy out.
func (d *Draft) importTagsAndAccess(
	b *config.Bucket, order *api.Bucket, takes func(what config.Removable, name string, has bool) bool,
) error {
	from, err := order.TagsAndAccess()
	if err != nil {
		return err
	}
	blocks := b.PublicBlock != nil && b.PublicBlock.BlockPublicPolicy
	for _, o := range []struct {
		what         config.Removable
		differs, has bool
	}{
		{config.ItsTags, b.Tags != from.Tags, b.Tags != ""},
		{config.ItsPolicy, !reflect.DeepEqual(b.Policy, from.Policy), b.Policy != nil || blocks},
		{config.ItsPublicBlock, !reflect.DeepEqual(b.PublicBlock, from.PublicBlock), b.PublicBlock != nil},
	} {
		if !o.differs || !takes(o.what, string(o.what), o.has) {
			continue
		}
		if err := d.checkKnowsRemovals(order.Term, "a setting of "+b.Name, b.Name); err != nil {
			return err
		}
		if err := d.Delta.TakeOption(d.Config, b, o.what, &from); err != nil {
			return err
		}
	}
	return nil
}

func (d *Draft) importLock(
	b *config.Bucket, order *api.Bucket, result *api.Imported, takes func(what config.Removable, name string, has bool) bool,
) error {
	switch {
	case !order.Locks, !b.Locks && !takes(config.WholeBucket, "object lock", false):
		return nil
	case d.Delta.OptionsOf(b).Versioning != record.Enabled:
		result.Left = append(result.Left, "the bucket "+b.Name+" gets no object lock, since its versioning is not enabled")
		return nil
	}
	retention := b.Retention
	if retention != order.Retention && takes(config.ItsRetention, "default retention", retention.Mode != 0) {
		retention = order.Retention
	} else if b.Locks {
		return nil
	}
	if err := d.checkKnowsRemovals(order.Term, "a setting of "+b.Name, b.Name); err != nil {
		return err
	}
	return d.Routes.ImportLock(b, retention)
}

func (d *Draft) importVersioning(b *config.Bucket, mode record.Versioning) error {
	if b.Restoring { // each version that the restore writes would destroy the one before
		mode = record.Enabled
	}
	change := &wire.BucketChange{Action: wire.SetVersioning, ID: b.ID, Versioning: mode}
	switch reply := d.Routes.ChangeBucket(change); {
	case reply == nil:
		return fmt.Errorf("the bucket %s is being changed: import again", b.Name)
	case reply.Status != wire.OK:
		return fmt.Errorf("the bucket %s does not take its versioning: %v %s", b.Name, reply.Status, reply.Problem)
	}
	return nil
}

// checkKnowsRemovals needs only this site's removals for buckets that an operator has had a restore create here,
// and for an export from since the site's last promotion.
func (d *Draft) checkKnowsRemovals(of config.Term, what string, buckets ...string) error {
	inherited := slices.ContainsFunc(buckets, func(name string) bool {
		b := d.Config.BucketNamed(name)
		return b == nil || b.Snapshot == ""
	})
	isOwn := of != "" && of == d.Config.Term()
	if d.Config.KnowsEveryRemoval() || d.Config.RecordsRemovals() && (isOwn || !inherited) {
		return nil
	}
	return fmt.Errorf("this cluster does not know all that has been removed from it, and %s may have been: import into a new cluster, or make it anew", what)
}

// ImportKey adds a key under its old id, unless this cluster has revoked it. One that is there already stays as it is.
// It gets no right to a bucket that was deleted here, whose name may now be somebody else's.
func (d *Draft) ImportKey(order *api.ImportKey) (*api.Imported, error) {
	id, ok := config.ParseKeyID(order.AccessKey)
	if !ok {
		return nil, errors.New("the access key is not one of Baton's")
	}
	switch k := d.keyWithToken(id.Token); {
	case k != nil && k.ID == id:
		return &api.Imported{}, nil
	case d.Config.HasRevoked(id):
		return &api.Imported{Left: []string{fmt.Sprintf("the key %s (%q) stays revoked", id, order.Name)}}, nil
	case !d.Config.KnowsEveryRevocation():
		return nil, fmt.Errorf("this cluster does not know all the keys that it has revoked, and %s may be one: import into a new cluster, or create the key anew", id)
	}
	result, rights := &api.Imported{}, order.Order()
	deleted := func(bucket string) bool { return d.Config.HasRemoved(config.WholeBucket, bucket) }
	if all := slices.Concat(rights.Read, rights.Write); len(all) > 0 {
		if err := d.checkKnowsRemovals(order.Term, "a bucket of "+id.String(), all...); err != nil {
			return nil, err
		}
		if slices.ContainsFunc(all, deleted) {
			result.Left = []string{fmt.Sprintf("the key %s (%q) gets no right to the buckets that were deleted", id, order.Name)}
			rights.Read, rights.Write = slices.DeleteFunc(slices.Clone(rights.Read), deleted), slices.DeleteFunc(slices.Clone(rights.Write), deleted)
			if rights.Check() != nil { // it has no other
				return result, nil
			}
		}
	}
	k, err := d.draftKey(rights)
	if err != nil {
		return nil, err
	}
	k.ID, k.Imported = id, true
	if !order.Created.IsZero() {
		k.Created = config.TimeOf(order.Created)
	}
	return result, d.addKey(k)
}
