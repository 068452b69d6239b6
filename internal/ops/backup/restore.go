package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
)

// Restore orders a snapshot's files back into a cluster. It replaces no file that can be read.
type Restore struct {
	Cluster  *remote.Store
	Snapshot string
	// Bucket is empty for all.
	Bucket string
	// Revive creates the buckets that the cluster has deleted too. Naming a Bucket does so as well.
	Revive bool
	// AcceptLoss lets a bucket take deletes although some of its files could not be restored.
	AcceptLoss bool
	// NoFiles only creates the buckets.
	NoFiles bool
	// Only, unless it is nil, has the files to write into buckets that are in use.
	Only *Selection
}

// Restored is the result.
type Restored struct {
	Tally
	// Differing counts the files that stay as the cluster has them, with other bytes than the snapshot's.
	Differing int64 `json:"differing"`
	// Ready is set once the teams may be imported: every bucket exists, and has been filled unless NoFiles is set.
	Ready bool `json:"-"`
	// Teams is for the caller, which imports them.
	Teams *api.Imported `json:"teams,omitempty"`

	// The import gives the untouched buckets no setting, and no key a right to the others.
	untouched, others map[string]bool
}

// restoration is one process's part in a restore.
type restoration struct {
	Restore
	*job
	snapshot  *contents
	differing atomic.Int64
	// foreign says that the snapshot is of another cluster.
	foreign bool
}

// Restore may be repeated until it succeeds. It writes nothing to the vault.
func (v *Vault) Restore(ctx context.Context, order Restore, o Options) (_ *Restored, err error) {
	if order.AcceptLoss && o.Shard.count() > 1 {
		return nil, errors.New("--accept-loss takes no --shard, since other shards may be at work: use --bucket")
	}
	r := &restoration{Restore: order}
	if r.snapshot, err = v.open(ctx, order.Snapshot); err != nil {
		return nil, err
	}
	if order.Bucket != "" {
		if r.snapshot.buckets[order.Bucket] == nil {
			return nil, fmt.Errorf("the snapshot %s has no bucket %s", order.Snapshot, order.Bucket)
		}
		maps.DeleteFunc(r.snapshot.buckets, func(bucket string, _ []stripe) bool { return bucket != order.Bucket })
	}
	result := new(Restored)
	result.Tally, err = v.run(ctx, o, func(ctx context.Context, j *job) error {
		r.job = j
		if n := r.snapshot.Failed; n > 0 {
			r.say("this snapshot had %d failures, and has those files as the snapshot before it had", n)
		}
		if order.Only != nil {
			return r.restoreSelected(ctx)
		}
		return r.restoreBuckets(ctx, result)
	})
	result.Differing = r.differing.Load()
	return result, err
}

func (r *restoration) restoreBuckets(ctx context.Context, result *Restored) error {
	// A shard creates its own buckets first, and then any that are still missing. So nobody else can create one
	// that takes deletes, once any shard has begun to copy.
	var own []string
	for _, portions := range r.snapshot.portionsOf(r.Shard) {
		own = append(own, portions[0].Bucket)
	}
	slices.Sort(own)
	all := slices.Sorted(maps.Keys(r.snapshot.buckets))
	others := slices.DeleteFunc(slices.Clone(all), func(name string) bool {
		_, isOwn := slices.BinarySearch(own, name)
		return isOwn
	})
	existing, err := r.createBuckets(ctx, own, others)
	if err == nil && !r.NoFiles {
		err = r.eachBucket(ctx, r.snapshot, func(name string, portions []portion) error {
			if bucket, exists := existing[name]; exists {
				(&filling{restoration: r, bucket: bucket}).run(ctx, portions)
			}
			return nil
		})
	}
	if err != nil {
		return err
	}
	return r.prepareImport(ctx, all, existing, result)
}

func (r *restoration) existingBuckets(ctx context.Context) (map[string]remote.Bucket, error) {
	buckets, header, err := r.Cluster.Buckets(ctx, nil)
	if err != nil {
		return nil, fmt.Errorf("listing the buckets at the cluster file's endpoints: %w", err)
	}
	r.foreign = history{Point: header.Get(extension.HistoryHeader)}.cluster() != r.snapshot.History.cluster()
	existing := map[string]remote.Bucket{}
	for _, b := range buckets {
		existing[b.Name] = b
	}
	return existing, nil
}

// createBuckets creates the missing ones of each batch, and returns the buckets that the cluster then has.
func (r *restoration) createBuckets(ctx context.Context, batches ...[]string) (map[string]remote.Bucket, error) {
	existing, err := r.existingBuckets(ctx)
	if err != nil || len(batches) == 0 {
		return existing, err
	}
	var pending sync.WaitGroup
	for _, name := range batches[0] {
		if _, exists := existing[name]; !exists {
			r.transfer(&pending, func(*bytes.Buffer) { r.createBucket(ctx, name) })
		}
	}
	pending.Wait()
	return r.createBuckets(ctx, batches[1:]...)
}

func (r *restoration) createBucket(ctx context.Context, name string) {
	switch err := r.Cluster.BeginRestore(ctx, name, r.snapshot.mark(), r.Revive || r.Bucket != ""); {
	case remote.HasCode(err, extension.BucketWasDeletedCode) && r.NoFiles: // the import says that it stays deleted
	case remote.HasCode(err, extension.BucketWasDeletedCode):
		r.fail(ctx, name, "", errors.New("this cluster may have deleted the bucket: "+
			"to bring it back, name it with --bucket or add --accept-revival"))
	case err != nil:
		r.fail(ctx, name, "", r.clusterFault(fmt.Errorf("creating the bucket: %w", err)))
	}
}

// write puts a file back, and reports whether the cluster then has a file of its key.
func (r *restoration) write(ctx context.Context, w remote.Write, e *entry, buffer *bytes.Buffer) (present bool) {
	var err error
	if w.Header == nil {
		w.Header, err = e.header()
	}
	if err == nil {
		err = r.vault.putBack(ctx, r.Cluster, w, e, buffer)
	}
	// A user may have saved the file meanwhile, or an attempt whose answer was lost may have.
	if err == nil || remote.StatusOf(err) != 0 && r.isSettled(ctx, w) {
		r.count(e.Size, err == nil)
		return true
	}
	r.failWrite(ctx, w.Bucket, e.Key, err)
	return false
}

// failWrite names a file that could not be put back, or ends the command if a whole store is at fault.
func (r *restoration) failWrite(ctx context.Context, bucket, key string, err error) {
	if ofVault, ok := errors.AsType[vaultError](err); ok {
		r.checkRead(ctx, bucket, key, ofVault.cause)
	} else {
		r.fail(ctx, bucket, key, r.clusterFault(err))
	}
}

// isSettled reports whether a write that was refused has ceased to be needed.
func (r *restoration) isSettled(ctx context.Context, w remote.Write) bool {
	if w.IfAbsent {
		present, err := r.Cluster.Head(ctx, w.Bucket, w.Key)
		return err == nil && present.Exists()
	}
	lost, err := r.Cluster.LostFile(ctx, w.Bucket, w.Key)
	return err == nil && !lost.Exists()
}

// isLaterThan goes by whole seconds if either side lacks an exact date.
// Other bytes of the same second are older if that had ended when the entry was copied. Only a null version records so.
func (e *entry) isLaterThan(present remote.Listed) bool {
	if e.Changed != 0 && present.Changed != 0 {
		return present.Changed < e.Changed
	}
	ripe := !e.Unripe && e.Version == ""
	return present.Modified < e.Modified || present.Modified == e.Modified && ripe && !present.HasBytesOf(e.look())
}

// leave accounts for a file that the cluster has. A key's date goes back only if the cluster has lost a write.
func (f *filling) leave(ctx context.Context, e *entry, present remote.Listed) {
	f.count(e.Size, false)
	if !present.HasBytesOf(e.look()) {
		f.differing.Add(1)
	} else if f.isOwn() { // its date is by another cluster's clock
		return
	}
	if e.isLaterThan(present) || e.Changed == 0 && f.hasLostTags(e, present.Look, present.Changed) {
		f.fail(ctx, f.bucket.Name, e.Key, errors.New("the cluster's version is older than the snapshot's: "+
			"to get the snapshot's, delete the file and list its key in --only"))
	}
}
