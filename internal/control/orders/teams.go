package orders

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// keysPage is about how many keys and grants one answer holds.
const keysPage = 10000

// CreateKey makes an access key. A repeated order returns the same one.
func (d *Draft) CreateKey(order *api.CreateKey) (*api.Key, error) {
	if err := order.Check(); err != nil {
		return nil, err
	}
	if k := d.Config.KeyWithToken(order.Token); k != nil {
		return new(describeKey(d.Config, k)), nil
	}
	if i := slices.IndexFunc(d.Delta.CreateKeys, func(k config.Key) bool { return k.ID.Token == order.Token }); i >= 0 {
		return new(describeKey(d.Config, &d.Delta.CreateKeys[i])), nil
	}
	if d.Config.KeyCount()+len(d.Delta.CreateKeys) >= config.MaxKeys {
		return nil, fmt.Errorf("the cluster has %d keys, the most that it can have", config.MaxKeys)
	}
	rights := map[record.BucketID]config.Right{}
	for right, names := range [][]string{config.Read: order.Read, config.Write: order.Write} {
		for _, name := range names {
			b, err := core.BucketNamed(d.Config, name)
			if err != nil {
				return nil, err
			}
			rights[b.ID] = config.Right(right)
		}
	}
	k := config.Key{ID: config.KeyID{Born: d.Config.Version + 1, Token: order.Token}, Name: order.Name, Created: d.Now, Admin: order.Admin}
	for _, id := range slices.Sorted(maps.Keys(rights)) {
		k.Grants = append(k.Grants, config.Grant{Bucket: id, Right: rights[id]})
	}
	d.Delta.CreateKeys = append(d.Delta.CreateKeys, k)
	return new(describeKey(d.Config, &k)), nil
}

// RevokeKey removes an access key, if it exists.
func (d *Draft) RevokeKey(order *api.RevokeKey) (*api.Revoked, error) {
	if d.Config.Key(order.Key) == nil {
		return &api.Revoked{Version: d.Config.Version}, nil
	}
	if !slices.Contains(d.Delta.RevokeKeys, order.Key) {
		d.Delta.RevokeKeys = append(d.Delta.RevokeKeys, order.Key)
	}
	return &api.Revoked{Version: d.Config.Version + 1}, nil
}

func describeKey(c *config.Config, k *config.Key) api.Key {
	key := api.Key{AccessKey: k.ID.String(), Name: k.Name, Created: k.Created.Std(), Admin: k.Admin, Read: []string{}, Write: []string{}}
	for _, g := range k.Grants {
		if b := c.Bucket(g.Bucket); b != nil && g.Right == config.Write {
			key.Write = append(key.Write, b.Name)
		} else if b != nil {
			key.Read = append(key.Read, b.Name)
		}
	}
	slices.Sort(key.Read)
	slices.Sort(key.Write)
	return key
}

// ListKeys returns a page of access keys.
func ListKeys(c *config.Config, query api.KeysQuery) (_ *api.KeysPage, err error) {
	var bucket *config.Bucket
	if query.Bucket != "" {
		if bucket, err = core.BucketNamed(c, query.Bucket); err != nil {
			return nil, err
		}
	}
	page, size := &api.KeysPage{}, 0
	for k := range c.KeysFrom(query.From) {
		if query.Only && k.ID.Token != query.From {
			break
		}
		if size >= keysPage {
			page.Next = k.ID.Token
			break
		}
		if (query.Name == "" || k.Name == query.Name) && (bucket == nil || k.RightOn(bucket) != config.NoRight) {
			page.Keys, size = append(page.Keys, describeKey(c, k)), size+1+len(k.Grants)
		}
	}
	return page, nil
}

// SetQuota changes a bucket's limits.
func (d *Draft) SetQuota(order *api.SetQuota) (*api.QuotaSet, error) {
	b, err := core.BucketNamed(d.Config, order.Bucket)
	if err != nil {
		return nil, err
	}
	old := b.Quota
	for _, change := range d.Delta.Quotas {
		if change.Bucket == b.ID {
			old = change.Quota
		}
	}
	quota := config.Quota{Bytes: *cmp.Or(order.Bytes, &old.Bytes), Files: *cmp.Or(order.Files, &old.Files)}
	if quota.Bytes < 0 || quota.Files < 0 {
		return nil, errors.New("a quota cannot be negative")
	}
	version := d.Config.Version
	if quota != old {
		d.Delta.Quotas = append(d.Delta.Quotas, config.QuotaChange{Bucket: b.ID, Quota: quota})
	}
	if len(d.Delta.Quotas) > 0 {
		version++
	}
	return &api.QuotaSet{Quota: api.Quota{Bucket: b.Name, MaxBytes: quota.Bytes, MaxFiles: quota.Files}, Version: version}, nil
}
