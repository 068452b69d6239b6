package admin

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/s3"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/secret"
)

// importsAtOnce lets the controller put many in one change of the config.
const importsAtOnce = 64

// Teams gives the commands that need the cluster's secret, because access keys derive from it.
type Teams struct {
	Client *Client
	Secret secret.Secret
	// HasNewest asks whether the cluster has no newer secret than those of Secret. It is nil if the caller knows that.
	HasNewest func() bool
}

// NewKey is a key that has just been created.
type NewKey struct {
	*api.Key
	SecretKey string `json:"secret_key"`
}

// CreateKey returns a key that works on every server at once.
func (t Teams) CreateKey(order api.CreateKey) (*NewKey, error) {
	// With the token of a key that exists, the answer would be that key's secret.
	order.Token, order.Secret = 0, t.Secret.Digest()
	key, err := t.Client.CreateKey(order)
	if err != nil {
		return nil, err
	}
	return &NewKey{key, t.Secret.ByDigest()[key.Secret].S3SecretKey(key.AccessKey)}, nil
}

// keys lists the access keys, each with the digest of its secret.
func (t Teams) keys() ([]api.Key, error) {
	keys, err := t.Client.Keys(api.KeysQuery{})
	oldest := t.Secret.All()[0].Digest()
	for i := range keys {
		if keys[i].Secret == 0 {
			keys[i].Secret = oldest
		}
	}
	return keys, err
}

// KeysOfRetiredSecrets lists the keys that whoever has a retired secret could derive.
func (t Teams) KeysOfRetiredSecrets() ([]api.Key, error) {
	retired := map[uint64]bool{}
	for _, s := range t.Secret.Retired() {
		retired[s.Digest()] = true
	}
	keys, err := t.keys()
	return slices.DeleteFunc(keys, func(k api.Key) bool { return !retired[k.Secret] }), err
}

// Export leaves out the keys whose buckets have all been deleted, and those that have ended with their secret.
func (t Teams) Export() (*api.Export, error) {
	status, err := t.Client.Status() // first, so that nothing in the export is from before its term
	if err != nil {
		return nil, err
	}
	keys, err := t.keys()
	if err != nil {
		return nil, err
	}
	export, exists := &api.Export{Format: api.ExportFormat, Buckets: []api.Bucket{}, Term: status.Term}, map[string]bool{}
	for query := (api.BucketsQuery{}); ; {
		page, err := call[[]api.Bucket](t.Client, api.CommandBuckets, query, patience)
		if err != nil {
			return nil, err
		}
		if len(*page) == 0 {
			break
		}
		for _, b := range *page {
			export.Buckets, exists[b.Bucket], query.From = append(export.Buckets, b), true, b.Bucket+"\x00"
		}
	}
	gone := func(bucket string) bool { return !exists[bucket] } // since the keys were listed
	for i, k := range keys {
		keys[i].Read, keys[i].Write = slices.DeleteFunc(k.Read, gone), slices.DeleteFunc(k.Write, gone)
	}
	secrets := t.Secret.ByDigest()
	ended := func(k api.Key) bool { _, works := secrets[k.Secret]; return !works }
	// To the holder of an older secret file, the newest keys look ended too.
	if slices.ContainsFunc(keys, ended) && t.HasNewest != nil && !t.HasNewest() {
		return nil, errors.New("some keys derive from a secret that may be newer than the one in use here: " +
			"export with the present secret file, or restart the console with it")
	}
	export.Keys = slices.DeleteFunc(keys, func(k api.Key) bool { return ended(k) || !k.HasRights() })
	revoked, err := t.Client.revoked()
	export.Revoke(revoked)
	return export, err
}

// revoked lists the revoked keys.
func (c *Client) revoked() (tokens []api.KeyToken, _ error) {
	for query := (api.RevokedQuery{}); ; query.After = tokens[len(tokens)-1] {
		page, err := call[[]api.KeyToken](c, api.CommandRevoked, query, patience)
		if err != nil || len(*page) == 0 {
			return tokens, err
		}
		tokens = append(tokens, *page...)
	}
}

// Import creates the buckets, keys, quotas and CORS rules that are missing, and were not removed here.
// It changes nothing unless the whole export is valid. If it is interrupted, running it again finishes it.
func (t Teams) Import(export *api.Export) (*api.Imported, error) {
	garbled := export.TakeGarbledPolicies()
	if err := t.check(export); err != nil {
		return nil, err
	}
	buckets := slices.DeleteFunc(slices.Clone(export.Buckets), func(b api.Bucket) bool { return export.Untouched[b.Bucket] })
	ofBuckets, err := importAll(buckets, func(b api.Bucket) (*api.Imported, error) {
		b.Term = export.Term
		return t.Client.importBucket(b)
	})
	if err != nil {
		return nil, err
	}
	ofKeys, err := importAll(export.Keys, func(k api.Key) (*api.Imported, error) {
		k.Term = export.Term
		return call[api.Imported](t.Client, api.CommandImportKey, k, patience)
	})
	if err != nil {
		return nil, err
	}
	status, err := t.Client.Status()
	if err == nil {
		err = t.Client.awaitEverywhere(status.Version)
	}
	return &api.Imported{Buckets: len(buckets), Keys: len(export.Keys) - len(ofKeys), Left: slices.Concat(garbled, ofBuckets, ofKeys)}, err
}

func (t Teams) check(export *api.Export) error {
	if export.Format != api.ExportFormat {
		return fmt.Errorf("the export has format %d, and this build reads %d", export.Format, api.ExportFormat)
	}
	named, secrets := map[string]bool{}, t.Secret.ByDigest()
	for _, b := range export.Buckets {
		if err := s3.CheckBucket(b.Bucket, b.Rules()); err != nil {
			return err
		}
		if _, err := b.TagsAndAccess(); err != nil {
			return err
		}
		if b.MaxBytes < 0 || b.MaxFiles < 0 || min(b.Limit.Calls, b.Limit.Bytes) < 0 || named[b.Bucket] {
			return fmt.Errorf("bucket %s: it is there twice, or its quota or limit is negative", b.Bucket)
		}
		named[b.Bucket] = true
	}
	for i, k := range export.Keys {
		err := (*api.ImportKey)(&k).Order().Check()
		if _, valid := config.ParseKeyID(k.AccessKey); !valid {
			err = errors.New("its access_key is not one of Baton's")
		} else if _, known := secrets[k.Secret]; !known || k.Secret == 0 {
			err = errors.New("it derives from a secret that this cluster lacks: start the cluster with the secret file as it was at the export, or take the key out of the export")
		} else if slices.ContainsFunc(slices.Concat(k.Read, k.Write), func(bucket string) bool { return !named[bucket] }) {
			err = errors.New("it has a right to a bucket that the export lacks")
		}
		if err != nil {
			return fmt.Errorf("key %d (%.128q): %w", i+1, k.Name, err)
		}
	}
	return nil
}

// importAll returns what has been left out.
func importAll[T any](items []T, do func(T) (*api.Imported, error)) (left []string, _ error) {
	var group errgroup.Group
	for page := range slices.Chunk(items, importsAtOnce) {
		results := make([]*api.Imported, len(page))
		for i, item := range page {
			group.Go(func() (err error) { results[i], err = do(item); return err })
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		for _, r := range results {
			left = append(left, r.Left...)
		}
	}
	return left, nil
}

func (c *Client) importBucket(b api.Bucket) (*api.Imported, error) {
	if result, err := call[api.Imported](c, api.CommandImportBucket, b, patience); err != nil || !result.Missing {
		return result, err
	}
	create := &wire.Request{Bucket: &wire.BucketChange{Action: wire.CreateBucket, Name: b.Bucket}}
	for began := c.rt.Elapsed(); ; env.Sleep(c.rt, time.Second) {
		reply, err := c.plane.Call(create, attempt, patience)
		if err == nil && reply.Status == wire.NotReady && c.rt.Elapsed()-began < patience {
			c.waiting(reply.Problem)
			continue
		}
		if err != nil || reply.Status != wire.OK && reply.Status != wire.Exists {
			return nil, fmt.Errorf("creating the bucket %s: %w", b.Bucket, refusal(reply, err))
		}
		return call[api.Imported](c, api.CommandImportBucket, b, patience)
	}
}
