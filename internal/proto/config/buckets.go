package config

import (
	"errors"
	"iter"
	"slices"

	"baton.example/baton/internal/proto/record"
)

// bucketState is the buckets' part of a Config.
type bucketState struct {
	LastBucket record.BucketID // every id up to this one has been given out

	buckets bucketTable  `msg:"Buckets"`
	spent   []Token      `msg:"Spent,omitempty"` // oldest first
	calls   []BucketCall `msg:"Calls,omitempty"` // oldest first
	removed numberSet    `msg:"Removed"`         // see HasRemoved

	names tree[string, *Bucket] `msg:"-"`
}

type bucketTable struct {
	table[record.BucketID, Bucket, *Bucket]
}

func (b *Bucket) tableKey() record.BucketID { return b.ID }

// Bucket is a named key space. Its routes are sorted, and together cover every hash.
type Bucket struct {
	ID      record.BucketID
	Name    string
	Created Time
	Routes  []RouteRef
	Token   Token `msg:",omitempty"`
	// CopyOf is the Identity of the other site's bucket, if a standby has made this one as its copy.
	CopyOf Time `msg:",omitempty"`

	Options `msg:",flatten"`
}

// RouteRef says that a route serves the hashes from From up to the next route's.
type RouteRef struct {
	From uint64
	ID   RouteID
}

// Token is a random number that names one call to create a bucket, or to set its CORS rules. Zero names none.
type Token uint64

// keptTokens is how many tokens a config remembers besides those of its buckets.
const keptTokens = 1024

// Spent reports whether a call has lately set CORS rules, marked the history, or created a bucket that has lately been deleted.
func (c *Config) Spent(token Token) bool { return slices.Contains(c.spent, token) }

// Created reports whether a call has created its bucket, which may have been deleted since.
func (c *Config) Created(name string, token Token) bool {
	b := c.BucketNamed(name)
	return token != 0 && (b != nil && b.Token == token || c.Spent(token))
}

// Bucket returns nil for an unknown id.
func (c *Config) Bucket(id record.BucketID) *Bucket { return c.buckets.Get(id) }

// BucketNamed returns nil for an unknown name.
func (c *Config) BucketNamed(name string) *Bucket { return c.names.Get(name) }

// Buckets yields the buckets in order of name.
func (c *Config) Buckets() iter.Seq[*Bucket] { return c.BucketsFrom("") }

// BucketsByID yields the buckets in order of id.
func (c *Config) BucketsByID() iter.Seq[*Bucket] { return c.buckets.From(0) }

// BucketsFrom yields the buckets in order of name, from the given name on.
func (c *Config) BucketsFrom(name string) iter.Seq[*Bucket] { return c.names.From(name) }

func (e *editor) createBucket(n NewBucket) error {
	if n.Name == "" || e.BucketNamed(n.Name) != nil {
		return errors.New("a bucket needs a name of its own")
	}
	e.LastBucket++
	e.LastRoute++
	options, versionedFrom := Options{Restoring: n.Restoring, Snapshot: n.Snapshot, Tags: n.Tags}, record.WindowNum(0)
	if n.Locks {
		options.Locks, options.Versioning, versionedFrom = true, record.Enabled, 1
	}
	e.addBucket(&Bucket{
		ID: e.LastBucket, Name: n.Name, Created: n.Created, Token: n.Token, Routes: []RouteRef{{ID: e.LastRoute}},
		Options: options, CopyOf: n.CopyOf,
	})
	if n.Restoring {
		e.forgetRemovals(n.Name)
	}
	e.routes.edit(e.Config).Set(e.LastRoute, &Route{
		ID: e.LastRoute, Born: e.Version, Span: record.Span{Bucket: e.LastBucket, To: 1<<64 - 1}, Settled: 1, AllPulled: 1,
		Windows: []Window{{
			Num: 1, Start: n.Created, Owners: n.Owners, FixedAt: e.Version, OpenEra: e.OpenEra, Standby: e.Site.Standby,
			Versioning: options.Versioning,
		}},
		VersionedFrom: versionedFrom,
	})
	e.changed = append(e.changed, e.LastRoute)
	return errors.Join(e.checkOwners(n.Owners), new(Options).CheckLock(&options, e.Format))
}

func (c *Config) addBucket(b *Bucket) {
	c.names.edit(c).Set(b.Name, b)
	c.bulk += b.Bulk()
	if old, replaced := c.buckets.edit(c).Set(b.ID, b); replaced {
		c.bulk -= old.Bulk()
	}
}

func (e *editor) spend(token Token) error {
	if token != 0 {
		e.spent = slices.Concat(e.spent[max(0, len(e.spent)+1-keptTokens):], []Token{token})
	}
	return nil
}

func (e *editor) deleteBucket(id record.BucketID) error {
	b, ok := e.buckets.edit(e.Config).Delete(id)
	if !ok {
		return errors.New("no such bucket")
	}
	e.names.edit(e.Config).Delete(b.Name)
	e.forgetOverruled(b)
	e.rememberRemoved(WholeBucket, b.Name)
	e.bulk -= b.Bulk()
	for _, ref := range b.Routes {
		e.routes.edit(e.Config).Delete(ref.ID)
		e.changed = append(e.changed, ref.ID)
	}
	return e.spend(b.Token)
}
