package orders

import (
	"errors"
	"fmt"
	"reflect"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// bucketsPage is about how many buckets and CORS rules one answer holds. A bucket's rules take up to 64 KiB.
const bucketsPage = 1000

// ListBuckets returns a page of buckets with their settings.
func ListBuckets(c *config.Config, query api.BucketsQuery) (*[]api.Bucket, error) {
	page, size := []api.Bucket{}, 0
	for b := range c.BucketsFrom(query.From) {
		described := api.Bucket{Quota: api.Quota{Bucket: b.Name, MaxBytes: b.Quota.Bytes, MaxFiles: b.Quota.Files}}
		for _, rule := range b.CORS {
			described.CORS = append(described.CORS, api.CORSRule(rule))
		}
		page, size = append(page, described), size+1+len(b.CORS)
		if size >= bucketsPage {
			break
		}
	}
	return &page, nil
}

// ImportBucket gives a bucket the quota and the CORS rules that it lacks. What it has is newer than any export.
func (d *Draft) ImportBucket(order *api.Bucket) (*api.Imported, error) {
	b, err := core.BucketNamed(d.Config, order.Bucket)
	if err != nil {
		return nil, err
	}
	if len(b.CORS) == 0 {
		if err := d.Config.CheckBulk(&d.Delta, config.BulkOf(order.Rules())); err != nil {
			return nil, err
		}
	}
	result := &api.Imported{}
	if b.Quota == (config.Quota{}) {
		if _, err := d.SetQuota(&api.SetQuota{Bucket: b.Name, Bytes: &order.MaxBytes, Files: &order.MaxFiles}); err != nil {
			return nil, err
		}
	} else if b.Quota != (config.Quota{Bytes: order.MaxBytes, Files: order.MaxFiles}) {
		result.Left = append(result.Left, "the bucket "+b.Name+" keeps the quota that it has")
	}
	if len(b.CORS) == 0 && len(order.CORS) > 0 {
		d.Delta.CORS = append(d.Delta.CORS, config.CORSChange{Bucket: b.ID, Rules: order.Rules()})
	} else if len(b.CORS) > 0 && !reflect.DeepEqual(b.CORS, order.Rules()) {
		result.Left = append(result.Left, "the bucket "+b.Name+" keeps the CORS rules that it has")
	}
	return result, nil
}

// ImportKey adds a key under its old id, unless this cluster has revoked it. One that is there already stays as it is.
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
	k, err := d.draftKey(order.Order())
	if err != nil {
		return nil, err
	}
	k.ID, k.Imported = id, true
	if !order.Created.IsZero() {
		k.Created = config.TimeOf(order.Created)
	}
	return &api.Imported{}, d.addKey(k)
}
