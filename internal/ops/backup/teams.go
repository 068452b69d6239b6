package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
)

// This file decides when a restore imports a snapshot's teams, and what of them.

// Teams returns a snapshot's export, and the revoked keys that the export of any kept run lists.
// It tells damaged of each other run's export that it does without. The run after that one has its revocations too.
func (v *Vault) Teams(
	ctx context.Context, snapshot string, damaged func(error),
) (_ *api.Export, revoked []api.KeyToken, _ error) {
	c, err := v.open(ctx, snapshot)
	if err != nil {
		return nil, nil, err
	}
	export, err := load[*api.Export](ctx, v, c.Export)
	if err != nil {
		return nil, nil, err
	}
	names, err := v.names(ctx, exportsFolder)
	if err != nil {
		return nil, nil, err
	}
	var all api.Export
	for _, name := range names {
		switch other, err := find[api.Export](ctx, v, exportsFolder+name); {
		case errors.Is(err, errDamaged):
			damaged(err)
		case err != nil:
			return nil, nil, fmt.Errorf("looking for revoked keys: %w", err)
		case other != nil:
			all.Revoke(other.Revoked)
		}
	}
	return export, all.Revoked, nil
}

// prepareImport finds whether every bucket exists and, unless NoFiles is set, takes deletes. The last shard finds so.
// A bucket has only its name in common with the snapshot's, unless this snapshot has filled it.
func (r *restoration) prepareImport(
	ctx context.Context, buckets []string, existing map[string]remote.Bucket, result *Restored,
) error {
	var mu sync.Mutex
	ready := !r.NoFiles || r.tally.Failures == 0
	result.untouched, result.others = map[string]bool{}, map[string]bool{}
	err := r.sideBySide(ctx, len(buckets), func(i int) (err error) {
		name := buckets[i]
		f := &filling{restoration: r, bucket: existing[name]}
		f.state, err = r.Cluster.RestoreState(ctx, name)
		absent := remote.StatusOf(err) == http.StatusNotFound
		if err != nil && !absent {
			return fmt.Errorf("asking the cluster about the bucket %s: %w", name, err)
		}
		mu.Lock()
		defer mu.Unlock()
		ready = ready && (r.NoFiles || !absent && !f.state.Restoring)
		isOthers := f.refuseOtherSnapshot() != nil
		if isOthers || !r.NoFiles && !f.isOwn() {
			result.untouched[name] = true
		}
		// A cluster knows which of its own buckets have been deleted and made again, and nothing of another's.
		result.others[name] = isOthers && r.foreign
		return nil
	})
	result.Ready = err == nil && ready
	return err
}

// Confine keeps the snapshot's export from the buckets that it is not to change, and says what it has left out.
func (r *Restored) Confine(export *api.Export) (left []string) {
	export.Untouched = r.untouched
	if n := len(r.untouched); n > 0 {
		left = append(left, fmt.Sprintf("the settings of the buckets that this snapshot has not filled (%d)", n))
	}
	isOthers := func(bucket string) bool { return r.others[bucket] }
	for i := range export.Keys {
		if k := &export.Keys[i]; slices.ContainsFunc(slices.Concat(k.Read, k.Write), isOthers) {
			k.Read, k.Write = slices.DeleteFunc(k.Read, isOthers), slices.DeleteFunc(k.Write, isOthers)
			left = append(left, fmt.Sprintf("the rights of the key %s (%q) to buckets that another snapshot has filled",
				k.AccessKey, k.Name))
		}
	}
	export.TakeKeys(func(k api.Key) bool { return !k.HasRights() })
	return left
}
