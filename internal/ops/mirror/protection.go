package mirror

import (
	"context"
	"errors"
	"fmt"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/record"
)

// This file is about what keeps a source's files from being destroyed: versioning, and object locks.

var (
	errLocked = errors.New("the source's bucket has object locks, and its copies have no hold or retention: " +
		"to do without those add --accept-loss")
	errUnversioned = errors.New("the source's bucket keeps versions, and the destination's does not: " +
		"enable its versioning, or add --accept-loss")
	errVersionsLeft = errors.New("the source has deleted this bucket, and its copy still has old versions: " +
		"if nobody needs them, remove them and their delete markers, and run again")
)

// carryVersioning has a bucket of Baton's keep versions if its source does. It changes only one that a run has created.
func (j *job) carryVersioning(ctx context.Context) error {
	known, err := j.state.buckets().get(j.bucket)
	if err != nil || j.gone || j.Restore || j.state.cluster == "" || known.WithoutVersions {
		return err
	}
	switch mode, _, err := j.From.VersioningOfAny(ctx, j.bucket); {
	case err != nil:
		return fmt.Errorf("reading the source's versioning: %w", err)
	case mode != record.Enabled:
		return nil
	}
	switch mode, hidden, err := j.To.VersioningOfAny(ctx, j.bucket); {
	case err != nil:
		return fmt.Errorf("reading the destination's versioning: %w", err)
	case mode != record.Unversioned || hidden:
		return nil
	case known.Created:
		if err = j.To.EnableVersioning(ctx, j.bucket); err == nil || !j.AcceptLoss {
			return j.nameAndGoOn(ctx, err)
		}
	case !j.AcceptLoss:
		return j.nameAndGoOn(ctx, errUnversioned)
	}
	known.WithoutVersions = true
	return j.state.buckets().set(j.bucket, known)
}

// checkNoVersionsLeft is for a bucket that could not be deleted. The state does not say whose its old versions are,
// so no run removes them.
func (j *job) checkNoVersionsLeft(ctx context.Context) error {
	for v, err := range j.To.Versions(ctx, remote.Listing{Bucket: j.bucket}) {
		switch {
		case err != nil:
			return fmt.Errorf("listing the destination's versions: %w", err)
		case !v.IsFile():
			return errVersionsLeft
		}
	}
	return nil
}

// checkLocks fails every run from a bucket with object locks, until one has accepted that its copies have none.
// It also goes by the files that runs have read, since a key may be shown their locks and not the bucket's.
func (j *job) checkLocks(ctx context.Context) error {
	known, err := j.state.buckets().get(j.bucket)
	if err != nil || j.gone || j.Restore || known.WithoutLocks {
		return err
	}
	if !known.Locked {
		if known.Locked, err = j.From.HasObjectLock(ctx, j.bucket); err != nil {
			return fmt.Errorf("reading the source's object lock: %w", err)
		}
	}
	switch {
	case !known.Locked:
		return nil
	case !j.AcceptLoss:
		return errLocked
	}
	known.WithoutLocks = true
	return j.state.buckets().set(j.bucket, known)
}

// noteLock remembers it if one of the source's files has a hold or a retention.
func (j *job) noteLock(original remote.File) error {
	if h := original.Header; h.Get("X-Amz-Object-Lock-Mode") == "" && h.Get("X-Amz-Object-Lock-Legal-Hold") != "ON" {
		return nil
	}
	j.locking.Lock()
	defer j.locking.Unlock()
	known, err := j.state.buckets().get(j.bucket)
	if err != nil || known.Locked {
		return err
	}
	known.Locked = true
	return j.state.buckets().set(j.bucket, known)
}

// nameAndGoOn fails the run for a bucket whose files are copied all the same.
func (j *job) nameAndGoOn(ctx context.Context, err error) error {
	j.count(ctx, "", uncounted, err)
	return nil
}
