package standby

import (
	"context"
	"slices"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/abandon"
)

// This file keeps the end of a restore from reaching the standby before its versions (rule S6). They arrive oldest
// first, so a standby that was promoted meanwhile would serve files that no client of the source could read.
// Even without versions, it would take half of a bucket for the whole, and so would its backups.

// awaitsVersions reports whether a copy must have the mark of a restore that its source has ended.
// A bucket from before the pairing gets none, since its restore may be long past, and its snapshot pruned.
func (t *teams) awaitsVersions(b, copied *config.Bucket) bool {
	switch {
	case b.Restoring || b.Snapshot == "":
		return false
	case copied.Snapshot != "": // so it has been given its settings
		return copied.Restoring
	}
	isOld := func(r config.RouteRef) bool { return t.Source.Route(r.ID).Born <= t.Standby.Site.Accepted }
	return !slices.ContainsFunc(b.Routes, isOld)
}

// stillRestoring returns a bucket as it was before its restore ended. Versioning cannot be suspended until then.
func stillRestoring(b *config.Bucket) *config.Bucket {
	marked := *b
	marked.Restoring = true
	if b.Versioning == record.Suspended {
		marked.Versioning = record.Enabled
	}
	return &marked
}

// endedRestore brackets the time at which the source has ended one.
type endedRestore struct{ after, before time.Time }

// noteRestores follows one partition's share of a sight's endedRestores.
func (p *progress) noteRestores(s sight, part int) {
	known := p.restores
	p.restores = map[record.BucketID]endedRestore{}
	for _, id := range s.endedRestores {
		if int(id%partitions) != part {
			continue
		}
		ended, isKnown := known[id]
		if !isKnown {
			ended = endedRestore{after: p.teamsSeen, before: p.Sent}
		}
		p.restores[id] = ended
	}
	p.teamsSeen = s.teamsUntil
}

// restored returns the buckets of which the standby has all that their restores wrote.
func (p *progress) restored() (ids []record.BucketID) {
	for id, ended := range p.restores {
		if !p.Breaks.Open && p.paidUntil(func(f *owedFile) bool { return f.Bucket == id }).After(ended.before) {
			ids = append(ids, id)
		}
	}
	return ids
}

// endRestores runs for as long as the partition has its lease.
func (p *partition) endRestores(ctx context.Context) {
	for pause(ctx, teamsEvery) {
		v := p.view.Load()
		p.mu.Lock()
		ids, isCurrent := p.restored(), v.breaks == p.Breaks && v.rollbacks == p.rollbacks
		p.mu.Unlock()
		if len(ids) == 0 || !isCurrent {
			continue
		}
		// A standby without a controller must not keep the partition from being given up.
		_, err := abandon.OnCancel(ctx, func() (bool, error) { return true, p.To.endRestores(v.teams, ids) })
		if err != nil {
			p.warn(ctx, "end a restore", err)
		}
	}
}

// endRestores takes the marks from the copies of some of the source's buckets, as far as one page goes.
func (s *Site) endRestores(t *teams, ids []record.BucketID) error {
	d := differences{CarriedTeams: api.CarriedTeams{Base: t.Standby.Site, Source: t.Standby.Site.Source}}
	for _, id := range ids {
		if t.Copies[id] == nil || !slices.Contains(t.EndedRestores, id) {
			continue
		}
		b := *t.Copies[id]
		b.Restoring = false
		if options := carriedOptions(&b); d.fits(len(options)) {
			d.Buckets = append(d.Buckets, api.CarriedBucket{Name: b.Name, Identity: b.Identity(), Options: options})
		}
	}
	if d.bytes == 0 {
		return nil
	}
	return s.failure(s.Admin.CarryTeams(&d.CarriedTeams))
}
