package config

import (
	"cmp"
	"errors"
	"slices"

	"baton.example/baton/internal/proto/format"
)

// StandbyBucket holds the checkpoints and leases of a standby's workers. Each site has its own, which is never copied.
// S3 allows no underscore, so no team's bucket has this name.
const StandbyBucket = "baton_standby"

// Site is a cluster's place in a pair of a primary and a standby. It is zero until the cluster has format 5.
type Site struct {
	// Standby is the role of the windows that are fixed from now on (rule S1). RoleAt is the version that set it.
	Standby bool    `msg:",omitempty"`
	RoleAt  Version `msg:",omitempty"`
	// TeamsAt is the last version that changed a bucket's settings, the set of buckets, or a key.
	TeamsAt Version `msg:",omitempty"`
	// BrokenAt is the last version at which this cluster may have lost an acknowledged write (rule S4).
	BrokenAt Version `msg:",omitempty"`

	Following `msg:",flatten"`

	// LostAt is the last BrokenAt that was more than a doubt. It is zero before format 6.
	LostAt Version `msg:",omitempty"`
}

// IsZero keeps the site out of a snapshot before format 5.
func (s Site) IsZero() bool { return s == Site{} }

// Following is what a standby knows of its source. A promotion leaves it as it was.
type Following struct {
	// Source is the latest point of the source's history from which teams have been carried.
	Source Point
	// Accepted is a version of the source's config. A break up to that version does not hold back the standby.
	Accepted Version `msg:",omitempty"`
	// AcceptedAt is the standby's own version at which an operator last accepted a break.
	AcceptedAt Version `msg:",omitempty"`
	// SourceLed is set once the source has been seen as the primary. Until then, the source is the one that is behind.
	SourceLed bool `msg:",omitempty"`
	// SawBreak is set from when a worker finds a break until that is accepted. The source's hashes show one only for a while.
	SawBreak bool `msg:",omitempty"`
}

// BreakOf returns the worst in the source's history that has been neither accepted nor cleared (rule S4).
func (f Following) BreakOf(source *Config) Break {
	if f.SawBreak || !source.Continues(f.Source) {
		return Broken
	}
	return source.BreakAfter(f.Accepted)
}

// Trusts reports whether the source's history is intact, as far as its config shows.
func (f Following) Trusts(source *Config) bool { return f.BreakOf(source) == Unbroken }

// SiteChange sets a cluster's role, and what it knows of its source.
type SiteChange struct {
	Standby   bool
	Following Following
}

// RoleHasSettled reports whether no request can be answered any more in the cluster's former role.
func (c *Config) RoleHasSettled() bool {
	isFormer := func(w Window) bool { return w.FixedAt < c.Site.RoleAt }
	for r := range c.Routes() {
		if slices.ContainsFunc(r.Consulted(r.Last().Num), isFormer) {
			return false
		}
	}
	return true
}

// HasTeamBuckets reports whether there is any bucket but StandbyBucket.
func (c *Config) HasTeamBuckets() bool {
	return c.names.Len() > 1 || c.names.Len() == 1 && c.BucketNamed(StandbyBucket) == nil
}

// IsForWorkers reports whether a bucket, which may be nil, is the StandbyBucket.
func (b *Bucket) IsForWorkers() bool { return b != nil && b.Name == StandbyBucket }

// Identity is equal for a bucket and its copy at another site, and differs for a later bucket of the same name.
func (b *Bucket) Identity() Time { return cmp.Or(b.CopyOf, b.Created) }

func (e *editor) setSite(change *SiteChange) error {
	if change == nil {
		return nil
	}
	if e.Format < format.Five {
		return errors.New("an older process would skip the change of role")
	}
	if change.Standby != e.Site.Standby {
		e.Site.Standby, e.Site.RoleAt = change.Standby, e.Version
	}
	e.Site.Following = change.Following
	return nil
}

// ChangesTeams reports whether the delta changes a bucket's settings, the set of buckets, or a key.
func (d *Delta) ChangesTeams() bool {
	ofBuckets := len(d.CreateBuckets) + len(d.DeleteBuckets) + len(d.Options) + len(d.Quotas) + len(d.CORS)
	return ofBuckets+len(d.CreateKeys)+len(d.RevokeKeys)+len(d.RevokeTokens)+len(d.DropKeys)+len(d.Regrant) > 0
}

// noteForStandby records what a delta, which has been applied, means to a standby of this cluster.
func (e *editor) noteForStandby(d *Delta, before format.Level) {
	if e.Format < format.Five {
		return
	}
	if d.ChangesTeams() {
		e.Site.TeamsAt = e.Version
	}
	e.noteBreaks(d, before)
}
