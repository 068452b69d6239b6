package mirror

import (
	"context"
	"errors"
	"fmt"
	"net/url"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
)

var (
	errMayBeDeleted = kept("it may have been deleted since an earlier run: to bring it back add --accept-revival")
	errMayBeLost    = kept("it has gone since an earlier run, by a delete or because the destination has gone back: " +
		"to bring it back give a new --state, or do without it by --accept-loss")
	errMayBeOlder = kept("the destination has been salvaged, and its version differs from the vault's: " +
		"delete it there and run again, or let it stand with --accept-loss")
)

// restoredEntry is what the state has of a file once a restore has dealt with it.
type restoredEntry struct {
	Done bool
	// Salvaged is the run's Mirror.salvaged. A later salvage may have undone what the run saw.
	Salvaged string `json:",omitempty"`
	// InUse is set if the bucket took deletes, and Other if the restore has left another version in it.
	InUse bool `json:",omitempty"`
	Other bool `json:",omitempty"`
}

// restore writes a file that the destination lacks. It replaces none.
func (j *job) restore(ctx context.Context, file api.File, p pair) (outcome, error) {
	known, err := j.state.restored().get(pathOf(file))
	if err != nil {
		return uncounted, err
	}
	done := known.Done && known.Salvaged == j.salvaged
	o, entry := unchanged, restoredEntry{Done: true, Salvaged: j.salvaged, InUse: j.AcceptRevival && !j.guarded}
	switch {
	case p.To.Exists() && done:
		return unchanged, nil
	case p.To.Exists():
		entry.Other = !p.From.HasBytesOf(p.To)
		err = j.checkNotUndone(ctx, file)
	case j.guarded:
		o, err = j.fill(ctx, file, p.From, true)
	case done && !known.InUse:
		// A user has deleted it. A cluster that had gone back to before the file would refuse deletes again.
		return unchanged, nil
	case done && !known.Other && !j.AcceptLoss:
		err = errMayBeLost
	case done && !known.Other:
		entry.InUse = false
	case !j.AcceptRevival:
		err = errMayBeDeleted
	default:
		o, err = j.fill(ctx, file, p.From, false)
	}
	if err != nil {
		return uncounted, err
	}
	return o, j.state.restored().set(pathOf(file), entry)
}

// fill has the destination check that a guarded bucket still refuses deletes, since another run may have ended that.
func (j *job) fill(ctx context.Context, file api.File, listed remote.Look, guarded bool) (outcome, error) {
	t := transfer{Mirror: j.Mirror, write: writeOf(file), expected: listed}
	t.write.IfAbsent, t.write.Query = true, url.Values{extension.KeepParam: {extension.KeepOlder}}
	if guarded {
		t.write.Query = j.target().Filling()
	}
	after, err := t.run(ctx)
	switch ended := remote.HasCode(err, extension.RestoreEndedCode); {
	case ended && guarded && j.AcceptRevival:
		return j.fill(ctx, file, listed, false)
	case ended:
		return uncounted, errMayBeDeleted
	case isOvertaken(err), errors.Is(err, errNotShown) && after.Exists(): // a user has saved it meanwhile
		return unchanged, nil
	}
	return copied, err
}

func (j *job) target() remote.Bucket { return remote.Bucket{Name: j.bucket, Born: j.born} }

// endRestore lets the bucket take deletes.
func (j *job) endRestore(ctx context.Context) error {
	if err := j.To.EndRestore(ctx, j.target()); err != nil {
		return fmt.Errorf("ending its restore: %w", err)
	}
	return nil
}

// checkNotUndone fails if a salvage may have put the destination's file back. Only the operator can tell.
func (j *job) checkNotUndone(ctx context.Context, file api.File) error {
	if j.salvaged == "" || j.guarded || j.AcceptLoss {
		return nil
	}
	original, present, err := j.headBoth(ctx, file)
	if err != nil {
		return err
	}
	if equal, err := j.areEqual(ctx, file, original, present); err != nil || equal {
		return err
	}
	return errMayBeOlder
}
