package config

import (
	"slices"

	"baton.example/baton/internal/proto/format"
)

//msgp:ignore Break

// Break says how far a stretch of a cluster's history can be trusted. Standbys and backups both go by it.
type Break uint8

// The kinds, from the best to the worst.
const (
	Unbroken Break = iota
	// Doubted means that two owners of a window could not prove their disks whole, as after a power cut.
	Doubted
	// Broken means that the cluster has done without records or blobs, or has gone back.
	Broken
)

// BreakAfter returns the worst that the cluster knows of since a version. Only a Point shows that its config has gone back.
func (c *Config) BreakAfter(v Version) Break {
	switch {
	case c.Site.BrokenAt <= v:
		return Unbroken
	case c.Site.LostAt <= v:
		return Doubted
	}
	return Broken
}

// AcceptedLossAfter reports whether the cluster, as a standby, has since a version given up what its source had lost.
func (c *Config) AcceptedLossAfter(v Version) bool {
	return max(c.Site.AcceptedAt, c.Site.EverAcceptedAt) > v
}

// noteBreaks follows a delta that has been applied. before is the format that it found.
func (e *editor) noteBreaks(d *Delta, before format.Level) {
	if before < format.Six && e.Format >= format.Six {
		// Format 5 did not tell a doubt from a loss, and took no note of a salvage of groups alone.
		e.Site.LostAt = e.Site.BrokenAt
		for g := range e.Groups() {
			if g.Salvaged {
				e.Site.BrokenAt = e.Version
			}
		}
	}
	if e.Format >= format.Six {
		e.Site.EverAcceptedAt = max(e.Site.EverAcceptedAt, e.Site.AcceptedAt)
	}
	mayDoubt := len(d.GiveUp) > 0 || slices.ContainsFunc(d.Boots, func(b Boot) bool { return b.InDoubt || !b.Intact })
	if len(d.WriteOff) > 0 || mayDoubt && e.discountsAQuorum((*Server).Proven) {
		e.Site.BrokenAt = e.Version
	}
	lost := func(s *Server) Version { return s.Lost }
	if e.Format >= format.Six && (len(d.WriteOff)+len(d.SalvageGroups) > 0 || mayDoubt && e.discountsAQuorum(lost)) {
		e.Site.BrokenAt, e.Site.LostAt = e.Version, e.Version
	}
}

// discountsAQuorum reports whether this version leaves two owners of a window with disks that count only from after it.
// A write that only those two had acknowledged would be gone.
func (c *Config) discountsAQuorum(countsFrom func(*Server) Version) bool {
	for r := range c.Routes() {
		for _, w := range r.Consulted(r.Last().Num) {
			discounted, latest := 0, Version(0)
			for _, id := range w.Owners {
				if since := countsFrom(c.Server(id)); !w.Counts(id, since) {
					discounted, latest = discounted+1, max(latest, since)
				}
			}
			if discounted >= Quorum && latest == c.Version {
				return true
			}
		}
	}
	return false
}
