package object

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/access"
)

// EnableLocks turns a bucket's object lock on, and replaces its default. It returns once every write that
// begins from then on gets that default (rule K4).
func (s *Service) EnableLocks(c access.Caller, bucket string, retention config.DefaultRetention) error {
	if s.Config().Format < format.Seven {
		return config.ErrLockNeedsSeven
	}
	change := &wire.BucketChange{Action: wire.SetLock, From: &config.Options{Retention: retention}}
	return s.setAndSettle(c, bucket, change, (*config.Config).RenewalsHaveSettled)
}

// Relock returns the lock that is to follow a version's, or the reason why it must stay.
type Relock func(record.Lock) (record.Lock, error)

// SetRetention is SetTags for a version's retention (rule K2). The zero Retention takes it away.
func (s *Service) SetRetention(c access.Caller, file Read, next record.Retention) (record.VersionRef, error) {
	p := s.Gate.PassTo(c, access.Write, file.Key)
	relock := func(l record.Lock) (record.Lock, error) { return l.Retaining(next, p.Records.Moment(), p.Bypass()) }
	return (&tagging{pass: p, file: file, relock: relock}).run()
}

// SetLegalHold is SetTags for a version's legal hold. A key that may not destroy can place one, and lift none.
func (s *Service) SetLegalHold(c access.Caller, file Read, hold record.LegalHold) (none record.VersionRef, _ error) {
	p := s.Gate.PassTo(c, access.Write, file.Key)
	if hold != record.HoldOn && !p.MayDestroy() {
		return none, access.ErrNoDestroy
	}
	relock := func(l record.Lock) (record.Lock, error) { return record.Lock{Retention: l.Retention, Hold: hold}, nil }
	return (&tagging{pass: p, file: file, relock: relock}).run()
}

// aimAt makes a change of a lock one of the very record that it is to replace, whose tags it keeps.
func (t *tagging) aimAt(v *record.Record) error {
	if t.relock == nil {
		return nil
	}
	next, err := t.relock(v.Meta.Lock())
	if err == nil {
		t.Tags, t.Lock = v.Meta.Tags(), &next
	}
	return err
}

// isMetBy reports whether a change of a lock would leave a version as it is. It may then be sent again, whatever has
// become of it. Unlike tags it is never put just before a later change, which has kept the lock that it found.
func (t *tagging) isMetBy(v *record.Record) bool {
	if t.relock == nil {
		return false
	}
	next, err := t.relock(v.Meta.Lock())
	return err == nil && next == v.Meta.Lock()
}

// checkLock spares a removal the round in which a version's lock would refuse it.
func checkLock(p *access.Pass, version *record.Record) error {
	return version.Meta.Lock().CheckRemoval(p.Records.Moment(), p.Bypass())
}
