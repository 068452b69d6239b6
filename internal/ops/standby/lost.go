package standby

import (
	"context"
	"fmt"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/abandon"
)

// mayHaveLostBytes reports whether a standby has had a break of its own, or an operator has had it compare everything.
func mayHaveLostBytes(own *config.Config) bool {
	return own.Site.BrokenAt != 0 || own.Site.AcceptedAt != 0
}

// oweLost audits a listing's range at the standby, and owes each key of which that has lost some bytes (rule S5).
// The listing itself would find their records equal to the source's.
func (p *partition) oweLost(ctx context.Context, l *owedListing, own *config.Config, id record.BucketID) error {
	if !mayHaveLostBytes(own) {
		return nil
	}
	audit := admin.Audit{
		Bucket: own.Bucket(id).Name, Hashes: new(record.Span(l.Range)), Abandoned: func() bool { return ctx.Err() != nil },
	}
	found, err := abandon.OnCancel(ctx, func() (*api.Audited, error) { return p.To.Admin.Audit(audit) })
	if err != nil {
		return p.To.failure(err)
	}
	for _, lost := range found.Lost {
		if !p.awaitRoom(ctx, maxOwed/2) {
			return ctx.Err()
		}
		p.mu.Lock()
		if f := p.owe(l.Range.Bucket, lost.Key, l.Since); f != nil {
			p.toCopy.add(f)
		}
		p.files[record.Key{Bucket: l.Range.Bucket, Name: lost.Key}].HasLost = true
		p.mu.Unlock()
	}
	return p.To.checkAllReached(found)
}

// lostFiles audits a whole site, if that has had a break or knows of lost bytes.
func (s *Site) lostFiles(ctx context.Context, own *config.Config) ([]api.File, error) {
	status, err := s.Admin.Status()
	if err != nil || status.Lost == 0 && own.BreakAfter(0) != config.Broken {
		return nil, s.failure(err)
	}
	audit := admin.Audit{Abandoned: func() bool { return ctx.Err() != nil }}
	found, err := abandon.OnCancel(ctx, func() (*api.Audited, error) { return s.Admin.Audit(audit) })
	if err != nil {
		return nil, s.failure(err)
	}
	return found.Lost, s.checkAllReached(found)
}

func (s *Site) checkAllReached(found *api.Audited) error {
	if found.Unreachable > 0 {
		return s.failure(fmt.Errorf("%d files cannot be had from the servers that answer", found.Unreachable))
	}
	return nil
}

// checkNoneLost is for bytes that have been lost with no break, which the lag does not show.
func (s *Site) checkNoneLost() error {
	status, err := s.Admin.Status()
	if err == nil && status.Lost > 0 {
		err = fmt.Errorf("the bytes of %d files are lost: baton standby accept has them copied again", status.Lost)
	}
	return s.failure(err)
}
