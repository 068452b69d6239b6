package config

import (
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
)

// maxRemoved bounds how many removals a config remembers.
const maxRemoved = 200_000

// Removable is what of a bucket an export has, and a user can remove.
type Removable string

// The values of Removable are hashed into stored configs.
const (
	NotExported    Removable = ""
	WholeBucket    Removable = "bucket"
	ItsQuota       Removable = "quota"
	ItsCORS        Removable = "cors"
	ItsLifecycle   Removable = "lifecycle"
	ItsTags        Removable = "tags"
	ItsPolicy      Removable = "policy"
	ItsPublicBlock Removable = "public access block"
	ItsLimit       Removable = "limit"
	ItsRetention   Removable = "default retention"
)

// everyRemovable returns all that the config's format knows, but NotExported.
func (c *Config) everyRemovable() []Removable {
	all := []Removable{WholeBucket, ItsQuota, ItsCORS, ItsLifecycle, ItsTags, ItsPolicy, ItsPublicBlock}
	if c.Format >= format.Seven {
		all = append(all, ItsLimit, ItsRetention)
	}
	return all
}

// Removals is all that has been removed under one bucket's name.
type Removals struct {
	Bucket string
	What   []Removable
}

// RemovalsOf returns what an import must not give a bucket. That is every setting if the cluster has lost count.
func (c *Config) RemovalsOf(bucket string) []Removable {
	return slices.DeleteFunc(c.everyRemovable(), func(what Removable) bool {
		return !c.HasRemoved(what, bucket) && (c.RecordsRemovals() || what == WholeBucket)
	})
}

func (e *editor) takeRemovals(r Removals) error {
	for _, what := range e.everyRemovable() {
		if slices.Contains(r.What, what) {
			e.rememberRemoved(what, r.Bucket)
		} else if e.RecordsRemovals() { // a full set must stay full
			e.removed.edit(e.Config).Delete(removal(what, r.Bucket))
		}
	}
	return require(e.Format >= format.Six && e.BucketNamed(r.Bucket) != nil, "removals are taken for a bucket, from format 6")
}

func removal(what Removable, bucket string) uint64 { return record.Hash(string(what) + "/" + bucket) }

// HasRemoved reports whether this cluster remembers removing something under a bucket's name. An import must not bring that back.
func (c *Config) HasRemoved(what Removable, bucket string) bool {
	return c.removed.Contains(removal(what, bucket))
}

// KnowsEveryRemoval reports whether what HasRemoved does not know is sure never to have been removed, here or at the
// other site. A standby is not told what its source had removed before it followed.
func (c *Config) KnowsEveryRemoval() bool { return c.RecordsRemovals() && c.Site.RoleAt == 0 }

// Term names one cluster's time as the primary since its last promotion. It is empty for one that has none, or
// before format 6.
type Term string

// Term returns the present one. Whatever an export of it has, and has been removed since, was removed at this site.
func (c *Config) Term() Term {
	if c.Site.Standby || c.Site.RoleAt == 0 {
		return ""
	}
	return Term(fmt.Sprint(c.Cluster.Random, "-", c.Site.RoleAt))
}

// RecordsRemovals reports whether HasRemoved knows all that has been removed at this site.
func (c *Config) RecordsRemovals() bool {
	return c.Founded >= FoundedFormat && c.removed.Len() < maxRemoved
}

func (e *editor) rememberRemoved(what Removable, bucket string) {
	if e.RecordsRemovals() {
		e.removed.insert(e.Config, removal(what, bucket))
	}
}

// forgetOverruled is for a bucket that is deleted. A restore may bring it back with the settings that it had at its end.
func (e *editor) forgetOverruled(b *Bucket) {
	if e.Format < format.Six || !e.RecordsRemovals() {
		return
	}
	for _, what := range []Removable{ItsQuota, ItsCORS, ItsTags, ItsPublicBlock, ItsLimit} {
		if !b.lacks(what) {
			e.removed.edit(e.Config).Delete(removal(what, b.Name))
		}
	}
}

// doubtRestoredRules is for the rise to format 6. Before that, a restore forgot the removals under its bucket's name.
// A lifecycle rule that such a bucket lacks may have been removed, and would delete its files if an import brought it back.
func (e *editor) doubtRestoredRules() {
	for b := range e.BucketsByID() {
		if (b.Restoring || b.Snapshot != "") && len(b.Lifecycle) == 0 {
			e.rememberRemoved(ItsLifecycle, b.Name)
		}
	}
}

// forgetRemovals is for a bucket that a restore creates, which is the export's own again.
func (e *editor) forgetRemovals(bucket string) {
	forgotten := []Removable{WholeBucket}
	if e.Format < format.Six {
		forgotten = append(forgotten, ItsQuota, ItsCORS, ItsLifecycle, ItsTags, ItsPublicBlock)
	} else if e.HasRemoved(WholeBucket, bucket) || !e.KnowsEveryRemoval() {
		// An export may be of any bucket that has had the name. It must neither publish this one's files, nor delete them.
		e.rememberRemoved(ItsPolicy, bucket)
		e.rememberRemoved(ItsLifecycle, bucket)
	}
	if e.RecordsRemovals() { // a full set must stay full
		for _, what := range forgotten {
			e.removed.edit(e.Config).Delete(removal(what, bucket))
		}
	}
}
