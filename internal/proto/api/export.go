package api

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// The commands behind export and import.
const (
	CommandBuckets      = "bucket list"   // BucketsQuery to a list of Bucket, which is empty after the last
	CommandImportBucket = "import bucket" // takes a Bucket
	CommandRevoked      = "key revoked"   // a RevokedQuery to a list of KeyToken, which is empty after the last
	CommandImportKey    = "import key"    // takes an ImportKey
)

// ExportFormat is the version of an Export.
const ExportFormat = 1

// Export is all that a cluster knows of its teams but their files. It holds no secret.
type Export struct {
	Format int `json:"format"`
	// Cluster and Point are in the files of earlier releases, and mean nothing now.
	Cluster uint64   `json:"cluster,string,omitempty"`
	Point   string   `json:"point,omitempty"`
	Buckets []Bucket `json:"buckets"`
	Keys    []Key    `json:"keys"`
	// Revoked outlasts a cluster that has forgotten its revocations, by going back to snapshots of its disks.
	Revoked []KeyToken `json:"revoked,omitempty"`
	// Term lets a site that has been a standby import its own export.
	Term config.Term `json:"term,omitempty"`
	// Untouched names the buckets that an import neither creates nor gives settings.
	Untouched map[string]bool `json:"-"`
}

// KeyToken is the last 16 digits of an access key, which is all that a cluster remembers of a revoked one.
type KeyToken string

func tokenText(token uint64) KeyToken { return KeyToken(fmt.Sprintf("%016X", token)) }

// RevokedQuery asks for a page of the revoked keys that sort above After.
type RevokedQuery struct {
	After KeyToken `json:"after"`
}

// RevokedIn returns the keys that a config remembers revoking, in order.
func RevokedIn(c *config.Config) (tokens []KeyToken) {
	for _, token := range c.Revoked() {
		tokens = append(tokens, tokenText(token))
	}
	return tokens
}

// ExportOf describes a config's teams. oldestSecret is the digest for which a key's zero Secret stands.
// It leaves out the keys whose buckets have all been deleted.
func ExportOf(c *config.Config, oldestSecret uint64) *Export {
	export := &Export{Format: ExportFormat, Buckets: []Bucket{}, Keys: []Key{}, Revoked: RevokedIn(c), Term: c.Term()}
	for b := range c.BucketsFrom("") {
		if b.Name != config.StandbyBucket {
			export.Buckets = append(export.Buckets, BucketOf(b))
		}
	}
	for k := range c.KeysFrom(0) {
		key := KeyOf(c, k)
		key.Secret = cmp.Or(key.Secret, oldestSecret)
		if k.Role == config.NoRole && key.HasRights() {
			export.Keys = append(export.Keys, key)
		}
	}
	return export
}

// Revoke adds the revocations that another export lists. It takes those keys out of e, and returns them.
func (e *Export) Revoke(tokens []KeyToken) (taken []Key) {
	e.Revoked = slices.Compact(slices.Sorted(slices.Values(slices.Concat(e.Revoked, tokens))))
	return e.TakeKeys(func(k Key) bool {
		id, _ := config.ParseKeyID(k.AccessKey) // an import refuses a bad id
		_, revoked := slices.BinarySearch(e.Revoked, tokenText(id.Token))
		return revoked
	})
}

// TakeKeys takes the chosen keys out of e, and returns them.
func (e *Export) TakeKeys(chosen func(Key) bool) (taken []Key) {
	kept := []Key{}
	for _, k := range e.Keys {
		if chosen(k) {
			taken = append(taken, k)
		} else {
			kept = append(kept, k)
		}
	}
	e.Keys = kept
	return taken
}

// TakeGarbledPolicies takes out each policy that was not UTF-8, which 0.5.0 accepted, if JSON has made it invalid.
// It says what it has taken.
func (e *Export) TakeGarbledPolicies() (left []string) {
	for i := range e.Buckets {
		b := &e.Buckets[i]
		if !strings.ContainsRune(b.Policy, utf8.RuneError) {
			continue
		}
		if _, err := config.NewPolicy(b.Bucket, b.Policy); err != nil {
			b.Policy, left = "", append(left, "the policy of the bucket "+b.Bucket+", which was not UTF-8")
		}
	}
	return left
}

// HasRights reports whether a key could be created again. One whose buckets have all been deleted could not.
func (k Key) HasRights() bool { return (*ImportKey)(&k).Order().Check() == nil }

// StaysRevoked is what an import says of a revoked key.
func (k Key) StaysRevoked() string {
	return fmt.Sprintf("the key %s (%q) stays revoked", k.AccessKey, k.Name)
}

// Imported is the result of an import, or of a part of one.
type Imported struct {
	Buckets int `json:"buckets"`
	Keys    int `json:"keys"`
	// Left says what of the export has not been applied, because the cluster has something newer.
	Left []string `json:"left,omitempty"`
	// Missing answers the import of a bucket that is to be created first.
	Missing bool `json:"missing,omitempty"`
}

// BucketsQuery asks for a page of the buckets named From or later.
type BucketsQuery struct {
	From string `json:"from"`
}

// Bucket is a bucket's name and its settings.
type Bucket struct {
	Quota
	CORS       []CORSRule             `json:"cors,omitempty"`
	Versioning record.Versioning      `json:"versioning,omitempty"`
	Lifecycle  []config.LifecycleRule `json:"lifecycle,omitempty"`

	Tags        record.Tags         `json:"tags,omitempty"`
	Policy      string              `json:"policy,omitempty"`
	PublicBlock *config.PublicBlock `json:"public_access_block,omitempty"`
	Limit       Limit               `json:"limit,omitzero"`

	Locks     bool                    `json:"object_lock,omitempty"`
	Retention config.DefaultRetention `json:"default_retention,omitzero"`

	// Term is only in an order to import, and is the export's.
	Term config.Term `json:"term,omitempty"`
}

// BucketOf describes a bucket.
func BucketOf(b *config.Bucket) Bucket {
	described := Bucket{Quota: Quota{Bucket: b.Name, MaxBytes: b.Quota.Bytes, MaxFiles: b.Quota.Files}}
	described.Versioning, described.Lifecycle = b.Versioning, b.Lifecycle
	described.Tags, described.PublicBlock, described.Limit = b.Tags, b.PublicBlock, Limit(b.Limit)
	described.Locks, described.Retention = b.Locks, b.Retention
	if b.Policy != nil {
		described.Policy = b.Policy.Text
	}
	for _, rule := range b.CORS {
		described.CORS = append(described.CORS, CORSRule(rule))
	}
	return described
}

// TagsAndAccess returns the bucket's tags, policy and public access block, unless S3 would refuse them.
func (b *Bucket) TagsAndAccess() (o config.Options, err error) {
	o.PublicBlock = b.PublicBlock
	if o.Tags, err = record.ParseTags(string(b.Tags), record.MaxBucketTags); err == nil && b.Policy != "" {
		o.Policy, err = config.NewPolicy(b.Bucket, b.Policy)
	}
	if err != nil {
		return o, fmt.Errorf("bucket %s: %w", b.Bucket, err)
	}
	return o, nil
}

// Arguments implements Logged.
func (b *Bucket) Arguments() (string, bool) { return b.Bucket, true }

// CORSRule is a config.CORSRule under the names that the AWS tools use.
type CORSRule struct {
	ID             string   `json:"ID,omitempty"`
	Origins        []string `json:"AllowedOrigins"`
	Methods        []string `json:"AllowedMethods"`
	Headers        []string `json:"AllowedHeaders,omitempty"`
	ExposedHeaders []string `json:"ExposeHeaders,omitempty"`
	MaxAge         *int32   `json:"MaxAgeSeconds,omitempty"`
}

// Rules converts the bucket's.
func (b *Bucket) Rules() (rules []config.CORSRule) {
	for _, r := range b.CORS {
		rules = append(rules, config.CORSRule(r))
	}
	return rules
}

// ImportKey orders a key under the id that another cluster gave it.
type ImportKey Key

// Order returns the order that would create a key with the same rights.
func (k *ImportKey) Order() *CreateKey {
	order := &CreateKey{
		Name: k.Name, Secret: k.Secret, NoDestroy: k.NoDestroy,
		Admin: k.Admin, ReadAll: k.ReadAll, Gateway: k.Gateway, Read: k.Read, Write: k.Write,
	}
	if k.Prefix != "" {
		order.Prefix = &k.Prefix
	}
	if !k.Expires.IsZero() {
		order.Expires = new(k.Expires.Format(time.RFC3339Nano))
	}
	return order
}

// Arguments implements Logged.
func (k *ImportKey) Arguments() (string, bool) {
	rights, _ := k.Order().Arguments()
	return k.AccessKey + " " + rights, true
}
