package orders

import (
	"errors"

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

// ImportBucket replaces a bucket's quota and CORS rules.
func (d *Draft) ImportBucket(order *api.Bucket) (*struct{}, error) {
	b, err := core.BucketNamed(d.Config, order.Bucket)
	if err != nil {
		return nil, err
	}
	if _, err := d.SetQuota(&api.SetQuota{Bucket: b.Name, Bytes: &order.MaxBytes, Files: &order.MaxFiles}); err != nil {
		return nil, err
	}
	if len(b.CORS)+len(order.CORS) > 0 {
		d.Delta.CORS = append(d.Delta.CORS, config.CORSChange{Bucket: b.ID, Rules: order.Rules()})
	}
	return &struct{}{}, nil
}

// ImportKey adds a key under its old id. One that is there already stays as it is.
func (d *Draft) ImportKey(order *api.ImportKey) (*struct{}, error) {
	id, ok := config.ParseKeyID(order.AccessKey)
	if !ok {
		return nil, errors.New("the access key is not one of Baton's")
	}
	if k := d.keyWithToken(id.Token); k != nil && k.ID == id {
		return &struct{}{}, nil
	}
	k, err := d.draftKey(order.Order())
	if err != nil {
		return nil, err
	}
	k.ID, k.Imported = id, true
	if !order.Created.IsZero() {
		k.Created = config.TimeOf(order.Created)
	}
	return &struct{}{}, d.addKey(k)
}
