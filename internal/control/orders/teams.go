package orders

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// keysPage is about how many keys and grants one answer holds.
const keysPage = 10000

// CreateKey makes an access key. A repeated order returns the same one.
func (d *Draft) CreateKey(order *api.CreateKey) (*api.Key, error) {
	if k := d.keyWithToken(order.Token); k != nil {
		return new(api.KeyOf(d.Config, k)), nil
	}
	k, err := d.draftKey(order)
	switch {
	case err != nil:
		return nil, err
	case k.Expires != 0 && !d.Timed:
		return nil, core.ErrUnmeasured
	case k.HasExpired(d.Now):
		return nil, fmt.Errorf("--expires has passed: the cluster's time is %s", d.Now.Std().Format(time.RFC3339))
	}
	return new(api.KeyOf(d.Config, &k)), d.addKey(k)
}

// keyWithToken also finds a key that this draft creates.
func (d *Draft) keyWithToken(token uint64) *config.Key {
	if i := slices.IndexFunc(d.Delta.CreateKeys, func(k config.Key) bool { return k.ID.Token == token }); i >= 0 {
		return &d.Delta.CreateKeys[i]
	}
	return d.Config.KeyWithToken(token)
}

// draftKey returns the key that an order asks for.
func (d *Draft) draftKey(order *api.CreateKey) (_ config.Key, err error) {
	k := config.Key{
		ID:   config.KeyID{Born: d.Config.Version + 1, Token: order.Token},
		Name: order.Name, Created: d.Now, Admin: order.Admin, ReadsAll: order.ReadAll, Secret: order.Secret,
		ReadsRoutes: order.Gateway, NoDestroy: order.NoDestroy, Prefix: *cmp.Or(order.Prefix, new("")),
	}
	if err := order.Check(); err != nil {
		return k, err
	}
	if k.Expires, err = order.ExpiresAt(d.Now); err != nil {
		return k, err
	}
	rights := map[record.BucketID]config.Right{}
	for right, names := range [][]string{config.Read: order.Read, config.Write: order.Write} {
		for _, name := range names {
			b, err := core.BucketNamed(d.Config, name)
			if err != nil {
				return k, err
			}
			if name == config.StandbyBucket {
				return k, errors.New("the bucket " + name + " is only for a standby's workers")
			}
			rights[b.ID] = config.Right(right)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(rights)) {
		k.Grants = append(k.Grants, config.Grant{Bucket: id, Right: rights[id]})
	}
	return k, nil
}

func (d *Draft) addKey(k config.Key) error {
	switch {
	case d.Config.KeyCount()+len(d.Delta.CreateKeys) >= config.MaxKeys:
		return fmt.Errorf("the cluster has %d keys, the most that it can have", config.MaxKeys)
	case d.keyWithToken(k.ID.Token) != nil:
		return fmt.Errorf("another key has the random part of %s", k.ID)
	}
	if err := d.Config.CheckBulk(&d.Delta, k.Bulk()); err != nil {
		return err
	}
	d.Delta.CreateKeys = append(d.Delta.CreateKeys, k)
	return nil
}

func (d *Draft) removeKey(id config.KeyID) {
	if !slices.Contains(d.Delta.RevokeKeys, id) {
		d.Delta.RevokeKeys = append(d.Delta.RevokeKeys, id)
	}
}

// RevokeKey removes an access key, if it exists. It leaves a credential alone.
func (d *Draft) RevokeKey(order *api.RevokeKey) (*api.Revoked, error) {
	if k := d.Config.Key(order.Key); k == nil || k.Role != config.NoRole {
		return &api.Revoked{Version: d.Config.Version, Repeated: d.Config.HasRevoked(order.Key)}, nil
	}
	d.removeKey(order.Key)
	return &api.Revoked{Version: d.Config.Version + 1}, nil
}

// expiredPage is how many keys one change of the config revokes.
const expiredPage = 1000

// RevokeExpired removes a page of the access keys that have expired.
func (d *Draft) RevokeExpired(order *api.RevokeExpired) (*api.KeysPage, error) {
	if !d.Timed {
		return nil, core.ErrUnmeasured
	}
	page, size := &api.KeysPage{}, 0
	for k := range d.Config.KeysFrom(order.From) {
		if len(page.Keys) == expiredPage || size >= keysPage {
			page.Next = k.ID.Token
			break
		}
		if k.HasExpired(d.Now) {
			d.removeKey(k.ID)
			page.Keys, size = append(page.Keys, api.KeyOf(d.Config, k)), size+1+len(k.Grants)
		}
	}
	return page, nil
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
		if k.Role == config.NoRole && (query.Name == "" || k.Name == query.Name) && (bucket == nil || k.RightOn(bucket) != config.NoRight) {
			page.Keys, size = append(page.Keys, api.KeyOf(c, k)), size+1+len(k.Grants)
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
	old := d.Delta.OptionsOf(b).Quota
	quota := config.Quota{Bytes: *cmp.Or(order.Bytes, &old.Bytes), Files: *cmp.Or(order.Files, &old.Files)}
	if quota.Bytes < 0 || quota.Files < 0 {
		return nil, errors.New("a quota cannot be negative")
	}
	version := d.Config.Version
	if quota != old {
		d.Delta.ChangeOptions(b, config.ItsQuota, func(o *config.Options) { o.Quota = quota })
	}
	if quota != old || quota != b.Quota {
		version++
	}
	return &api.QuotaSet{Quota: api.Quota{Bucket: b.Name, MaxBytes: quota.Bytes, MaxFiles: quota.Files}, Version: version}, nil
}

// SetLimit changes what a bucket may use each second.
func (d *Draft) SetLimit(order *api.SetLimit) (*api.LimitSet, error) {
	b, err := core.BucketNamed(d.Config, order.Bucket)
	if err != nil {
		return nil, err
	}
	old := d.Delta.OptionsOf(b).Limit
	limit := config.Limit{Calls: *cmp.Or(order.Calls, &old.Calls), Bytes: *cmp.Or(order.Bytes, &old.Bytes)}
	if err := limit.Check(d.Config.Format); err != nil {
		return nil, err
	}
	version := d.Config.Version
	if limit != old {
		d.Delta.ChangeOptions(b, config.ItsLimit, func(o *config.Options) { o.Limit = limit })
	}
	if limit != old || limit != b.Limit {
		version++
	}
	return &api.LimitSet{Limit: api.Limit(limit), Version: version}, nil
}
