package sim

import (
	"slices"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
)

// Verdict is the check that no file is called lost (rule D6). The faults of a run never lose one.
const Verdict Check = "verdict"

const (
	// pAudit is the chance that the operator starts an audit beside an order.
	pAudit = 0.2

	auditEnded      Mark = "audit ended"
	auditFoundShort Mark = "audit found a file short"
)

// beginAudit runs the operator's command while the world goes on. A storm may make it fail, but not make it wrong.
func (s *sim) beginAudit(order admin.Audit, ended func(*api.Audited, error)) {
	s.outside.Go(func() {
		found, err := s.operator().Audit(order)
		s.Logf("operator: audit found %+v, error %v", found, err)
		if err == nil {
			s.reach(auditEnded)
			s.reachIf(auditFoundShort, found.Short > 0)
			for _, f := range found.Lost {
				s.calledLost("an audit", history.Key{Bucket: f.Bucket, Name: f.Key})
			}
		}
		ended(found, err)
	})
}

func (s *sim) auditInStorm() {
	s.beginAudit(admin.Audit{Read: s.Chance(0.5), Abandoned: func() bool { return !s.storming }}, func(*api.Audited, error) {})
}

// watchMarks sees every verdict that is written down, whoever gave it.
func (s *sim) watchMarks(p *world.Packet) {
	if c := p.Request.Commit; c != nil && c.Record.Lost {
		if b := s.config.Bucket(c.Key.Bucket); b != nil {
			s.calledLost(p.From, history.Key{Bucket: b.Name, Name: c.Key.Name})
		}
	}
}

// calledLost fails the run, unless a script has destroyed the file and taken its key out of the checks,
// or the operator has salvaged groups whose disks were late.
func (s *sim) calledLost(by string, k history.Key) {
	if !s.salvaged && slices.ContainsFunc(s.keys, func(checked *key) bool { return checked.Key == k }) {
		s.failf(Verdict, "%s called %v lost", by, k)
	}
}
