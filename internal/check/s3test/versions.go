package s3test

import (
	"errors"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/object"
)

// SetVersioning fails: a Backend keeps no versions. Tests of them need a cluster.
func (*Backend) SetVersioning(access.Caller, string, record.Versioning) error {
	return errors.ErrUnsupported
}

// LockedKey refuses the removal of any version by its id.
const LockedKey = "with-a-lock"

// RemoveVersion finds no version, since each file has only its null one.
func (*Backend) RemoveVersion(_ access.Caller, r object.Removal) (bool, error) {
	if r.Key == LockedKey {
		return false, record.ErrLocked
	}
	return false, nil
}

// RemoveNoncurrent finds none either.
func (*Backend) RemoveNoncurrent(access.Caller, object.Removals) (object.Removed, error) {
	return object.Removed{}, nil
}

// ListVersions shows each file as its null version.
func (b *Backend) ListVersions(c access.Caller, bucket string, s object.VersionSelection) (object.VersionPage, error) {
	if !s.Below.IsZero() {
		s.From += "\x00"
	}
	limit := s.Limit
	s.Limit++
	files, err := b.List(c, bucket, s.Selection)
	page := object.VersionPage{More: len(files.Files) > limit}
	for _, f := range files.Files[:min(limit, len(files.Files))] {
		page.Versions = append(page.Versions,
			object.Version{Listed: f, Ref: record.VersionRef{Null: true}, Latest: true, Place: record.VersionRef{ID: f.Record.VersionID()}})
	}
	return page, err
}

// EnableLocks refuses, since the fake has no versions.
func (*Backend) EnableLocks(access.Caller, string, config.DefaultRetention) error {
	return config.ErrLockNeedsVersions
}

// SetRetention is never reached, since no bucket has locks.
func (*Backend) SetRetention(access.Caller, object.Read, record.Retention) (none record.VersionRef, _ error) {
	return none, config.ErrLockNeedsVersions
}

// SetLegalHold is as SetRetention.
func (*Backend) SetLegalHold(access.Caller, object.Read, record.LegalHold) (none record.VersionRef, _ error) {
	return none, config.ErrLockNeedsVersions
}
