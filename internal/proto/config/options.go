package config

import (
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
)

//msgp:replace record.LockMode with:uint8
//msgp:vartuple Quota Limit CORSRule DefaultRetention

// Options are all that can be set on a bucket. A new setting is one more field here.
type Options struct {
	Quota Quota      `msg:",omitempty"`
	CORS  []CORSRule `msg:",omitempty"`
	// Restoring is set from a bucket's creation by a restore until that ends.
	// The bucket takes no deletes meanwhile, which the restore could undo.
	Restoring bool `msg:",omitempty"`
	// Snapshot names the one whose restore has created the bucket.
	Snapshot string `msg:",omitempty"`
	// Versioning is the mode of the windows that are fixed from now on.
	Versioning record.Versioning `msg:",omitempty"`
	Lifecycle  []LifecycleRule   `msg:",omitempty"`
	// RulesOffset, from format 6, is the cluster's time less the calendar's count when rules with a Date were set.
	RulesOffset Time `msg:",omitempty"`

	Tags        record.Tags  `msg:",omitzero"`
	Policy      *Policy      `msg:",omitempty"`
	PublicBlock *PublicBlock `msg:",omitempty"`

	// Limit is from format 7.
	Limit Limit `msg:",omitempty"`
	// These are from format 7 too. Locks says that versions can be locked, and is never cleared.
	Locks     bool             `msg:",omitempty"`
	Retention DefaultRetention `msg:",omitempty"`
}

// Quota limits what a bucket holds. Zero is no limit.
type Quota struct{ Bytes, Files int64 }

// Limit is what a bucket may use each second, in the whole cluster. Zero is no limit.
type Limit struct{ Calls, Bytes int64 }

// DefaultRetention is what a bucket gives each new version that brings none. It has Days or Years, or is zero.
type DefaultRetention struct {
	Mode  record.LockMode `json:"mode"`
	Days  int32           `json:"days,omitempty"`
	Years int32           `json:"years,omitempty"`
}

// Check returns why a cluster of some format cannot have the limit.
func (l Limit) Check(level format.Level) error {
	if l != (Limit{}) && level < format.Seven {
		return fmt.Errorf("limits need format 7, and the cluster has format %d: finish its upgrade first", level)
	}
	return require(l.Calls >= 0 && l.Bytes >= 0, "a limit cannot be negative")
}

// CORSRule lets pages from other origins use a bucket. The fields are S3's.
type CORSRule struct {
	ID                                        string
	Origins, Methods, Headers, ExposedHeaders []string
	MaxAge                                    *int32 // seconds
}

func (q Quota) check() error {
	return require(q.Bytes >= 0 && q.Files >= 0, "a quota cannot be negative")
}

// Bulk returns what the options add to a config's.
func (o *Options) Bulk() int {
	n := BulkOf(o.CORS) + BulkOfLifecycle(o.Lifecycle) + len(o.Tags)
	if o.Policy != nil {
		n += o.Policy.Msgsize()
	}
	return n
}

func (o *Options) lacks(what Removable) bool {
	return what == ItsQuota && o.Quota == (Quota{}) || what == ItsCORS && len(o.CORS) == 0 ||
		what == ItsLifecycle && len(o.Lifecycle) == 0 || what == ItsTags && o.Tags == "" ||
		what == ItsPolicy && o.Policy == nil || what == ItsPublicBlock && o.PublicBlock == nil ||
		what == ItsLimit && o.Limit == (Limit{}) || what == ItsRetention && o.Retention == (DefaultRetention{})
}

// OptionsChange replaces a bucket's options.
type OptionsChange struct {
	Bucket  record.BucketID
	Options Options
	// Of names the option that a user has set, if an export has it. If that is now empty, it counts as removed.
	Of Removable `msg:",omitempty"`
}

// OptionsOf returns the options that a bucket will have after the delta.
func (d *Delta) OptionsOf(b *Bucket) Options {
	for _, change := range slices.Backward(d.Options) {
		if change.Bucket == b.ID {
			return change.Options
		}
	}
	return b.Options
}

// ChangeOptions adds a change of one option to a delta that is to follow c.
func (d *Delta) ChangeOptions(b *Bucket, of Removable, set func(*Options)) {
	change := OptionsChange{Bucket: b.ID, Options: d.OptionsOf(b), Of: of}
	set(&change.Options)
	d.Options = append(d.Options, change)
}

// ReplaceOptions adds a change of all of a bucket's options. Those that it loses count as removed.
func (d *Delta) ReplaceOptions(b *Bucket, o Options) {
	d.Options = append(d.Options, OptionsChange{Bucket: b.ID, Options: o, Of: WholeBucket})
	for _, what := range []Removable{ItsQuota, ItsCORS, ItsLifecycle, ItsTags, ItsPolicy, ItsPublicBlock, ItsLimit, ItsRetention} {
		if o.lacks(what) && !b.lacks(what) {
			d.Options = append(d.Options, OptionsChange{Bucket: b.ID, Options: o, Of: what})
		}
	}
}

func (e *editor) setOptions(c OptionsChange) error {
	if e.Format < format.Five {
		return errors.New("an older process would skip the change")
	}
	return e.editOptions(c.Bucket, c.Of, func(o *Options) { *o = c.Options })
}

func (e *editor) editOptions(id record.BucketID, of Removable, set func(*Options)) error {
	old := e.Bucket(id)
	if old == nil {
		return errors.New("no such bucket")
	}
	b := *old
	set(&b.Options)
	if b.Versioning > record.Suspended || b.Versioning == record.Unversioned && old.Versioning != b.Versioning {
		return errors.New("versioning can only be enabled or suspended")
	}
	e.addBucket(&b)
	if b.lacks(of) {
		e.rememberRemoved(of, b.Name)
	}
	return errors.Join(b.Quota.check(), b.Limit.Check(e.Format), old.CheckLock(&b.Options, e.Format))
}
