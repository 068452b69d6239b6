package config

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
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
	// Reign and PromotedAt are those of the site's last promotion (rule S10). They are zero before format 6.
	Reign      uint32 `msg:",omitempty"`
	PromotedAt Time   `msg:",omitempty"`
	// EverAcceptedAt is the last AcceptedAt of any pairing. It is zero before format 6.
	EverAcceptedAt Version `msg:",omitempty"`
}

// mostSkew bounds how far apart two sites' times are. Each site refuses a worker's signature that is 15 minutes off.
const mostSkew = 30 * time.Minute

// ShownReign is what goes ahead of the versions and sequencers that clients see.
func (s Site) ShownReign() record.Reign { return record.Reign(s.Reign) }

// NextReign is the one that a promotion of this site would begin.
func (s Site) NextReign() uint32 { return max(s.Reign, s.SourceReign) + 1 }

// LatestDate returns the latest date that an answer may show. The other site's clocks may have been ahead, and a date
// that it has shown must not go back.
func (s Site) LatestDate(now time.Time) time.Time {
	if ofSource := s.PromotedAt.Std().Add(mostSkew); s.PromotedAt != 0 && ofSource.After(now) {
		return ofSource.UTC()
	}
	return now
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
	// SourceReign is the latest reign that the source has had, or is about to begin. It is zero before format 6.
	SourceReign uint32 `msg:",omitempty"`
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
	// These are from format 6. Now is the cluster's time at a promotion. Calendar, unless it is nil, is the source's.
	Now      Time      `msg:",omitempty"`
	Calendar *Calendar `msg:",omitempty"`
}

// KeepsSourcesCalendar reports whether the site's files are dated by another site's clocks, which its own do not age.
func (c *Config) KeepsSourcesCalendar() bool { return c.Site.Standby }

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
	if change.Now != 0 && e.Site.Standby && !change.Standby {
		e.Site.Reign, e.Site.PromotedAt = e.Site.NextReign(), change.Now
	}
	if change.Standby != e.Site.Standby {
		e.Site.Standby, e.Site.RoleAt = change.Standby, e.Version
	}
	e.Site.Following, e.Calendar = change.Following, cmp.Or(change.Calendar, e.Calendar)
	isOfSix := change.Now != 0 || change.Calendar != nil || change.Following.SourceReign != 0
	return cmp.Or(
		require(!isOfSix || e.Format >= format.Six, "reigns and carried calendars need format 6"),
		require(change.Calendar == nil || len(change.Calendar.Stretches) > 0, "a calendar has a stretch"))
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
