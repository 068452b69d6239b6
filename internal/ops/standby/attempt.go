package standby

import (
	"context"
	"net/url"
	"time"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

// Sites has the calls that a copy of one key makes to the two clusters. The simulator has its own.
type Sites interface {
	Reserve() (*remote.Slot, error)
	// Original reads the source. It leaves the bytes out if the record has that Source.
	Original(version record.VersionRef, unless record.Source) (*remote.Original, error)
	Transfer(*remote.Slot, *remote.Original) error

	SourceVersions(below record.Ballot, limit int) (*api.Versions, error)
	StandbyVersions(below record.Ballot, limit int) (*api.Versions, error)
	// Edit returns the origin of the head that it has made.
	Edit(*remote.Slot, api.VersionEdit) (record.Ballot, error)
	// Mend gives the bytes of an original that has no manifest to the standby's noncurrent version with an id.
	Mend(slot *remote.Slot, id record.Ballot, original *remote.Original) error
}

// Attempt is one try at making a key of the standby equal to the source's.
type Attempt struct {
	Sites
	Runtime env.Runtime
	// These are as in a job.
	Release  func(present *record.Record) bool
	Break    config.Version
	HasLost  bool
	OfSource config.Break
	Cleared  config.Version
	Resolved time.Time
	Reopen   func() error

	AcceptedAt config.Version
	Calendar   *config.Calendar
}

func (p Pair) attempt(ctx context.Context, j job) Attempt {
	return Attempt{
		Sites: overS3{p, ctx, j}, Runtime: env.Real(0), Release: j.Release, Break: j.Break, HasLost: j.HasLost,
		OfSource: j.OfSource, Cleared: j.Cleared, Resolved: j.Resolved, Reopen: j.Reopen, AcceptedAt: j.AcceptedAt, Calendar: j.Calendar,
	}
}

// overS3 implements Sites, for one call of copyKey.
type overS3 struct {
	Pair
	ctx context.Context
	job job
}

func (s overS3) Reserve() (*remote.Slot, error) { return s.reserve(s.ctx, s.job) }

func (s overS3) Original(version record.VersionRef, unless record.Source) (*remote.Original, error) {
	return s.original(s.ctx, remote.OriginalOf{
		Bucket: s.job.Bucket, Key: s.job.Key, Version: version.String(), Trust: s.job.Trust, Unless: unless,
	})
}

func (s overS3) Transfer(slot *remote.Slot, original *remote.Original) error {
	return s.transfer(s.ctx, s.job, slot, original)
}

func (s overS3) SourceVersions(below record.Ballot, limit int) (*api.Versions, error) {
	return s.versionsAt(s.From, api.VersionsBelow{ID: below, Limit: limit, Trust: s.job.Trust})
}

func (s overS3) StandbyVersions(below record.Ballot, limit int) (*api.Versions, error) {
	return s.versionsAt(s.To, api.VersionsBelow{ID: below, Limit: limit})
}

func (s overS3) versionsAt(site *Site, q api.VersionsBelow) (*api.Versions, error) {
	return site.Store.VersionsBelow(remote.Impatient(s.ctx), s.job.Bucket, s.job.Key, q)
}

func (s overS3) Edit(slot *remote.Slot, edit api.VersionEdit) (record.Ballot, error) {
	edit.Judged = edit.Judged && s.job.Format >= format.Seven // a server of 0.6.0 refuses the field
	return s.To.Store.EditVersions(remote.Impatient(s.ctx), s.job.Bucket, s.job.Key, slot, edit)
}

func (s overS3) Mend(slot *remote.Slot, id record.Ballot, original *remote.Original) error {
	version := remote.Write{Bucket: s.job.Bucket, Key: s.job.Key, Query: url.Values{api.MendParam: {record.VersionRef{ID: id}.String()}}}
	return s.To.Store.WriteCopy(remote.Impatient(s.ctx), version, slot, &original.Record, original)
}
