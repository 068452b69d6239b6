package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"sync"
	"sync/atomic"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/record"
)

// errInUse is for a file of which nothing can tell whether it was lost or deleted.
var errInUse = errors.New("the bucket is in use, so the file may have been deleted: to get it, list it in --only")

// filling restores a shard's portions of one bucket.
//
// It writes only while the bucket has refused every delete since a restore created it. Then an absent file has yet
// to come, so the cluster's listing is all the state that resuming needs. Any other bucket is only compared.
type filling struct {
	*restoration
	bucket  remote.Bucket
	state   remote.RestoreState
	pending sync.WaitGroup
	lacking atomic.Bool
	// unfinished is set if some key may be left with an old version as its current one. No restore ends so.
	unfinished atomic.Bool
	// enableVersioning comes before the first key with a history. From then on the bucket takes no write but a restore's.
	enableVersioning func() error
	// enableLocks follows that, before the first version with a lock.
	enableLocks func() error
}

func (f *filling) run(ctx context.Context, portions []portion) {
	if err := f.fillAndEnd(ctx, portions); errors.Is(err, errDamaged) {
		f.fail(ctx, f.bucket.Name, "", err)
	} else if err != nil {
		f.fail(ctx, f.bucket.Name, "", f.clusterFault(err))
	}
}

// begin learns the bucket's state.
func (f *filling) begin(ctx context.Context) (err error) {
	f.enableVersioning = sync.OnceValue(func() error {
		if !f.state.Guards {
			return remote.ErrNoGuards
		}
		return f.Cluster.EnableVersioning(ctx, f.bucket.Name)
	})
	f.enableLocks = sync.OnceValue(func() error { return f.Cluster.EnableLocks(ctx, f.bucket.Name) })
	switch f.state, err = f.Cluster.RestoreState(ctx, f.bucket.Name); {
	case err != nil:
		return fmt.Errorf("asking the cluster about the bucket: %w", err)
	case !f.state.Known:
		return errors.New("--cluster names a store that is not Baton, or whose servers must be upgraded first")
	}
	return nil
}

// isOwn reports whether this snapshot's restore has created the bucket.
func (f *filling) isOwn() bool { return f.snapshot.hasMark(f.state.Snapshot) }

// refuseOtherSnapshot keeps another snapshot's files from passing for users' saves.
// Only a snapshot of this very bucket has come after them.
func (f *filling) refuseOtherSnapshot() error {
	ofThisBucket := !f.foreign && f.snapshot.Time.UnixMilli() > f.bucket.Born
	if f.state.Snapshot == "" || f.isOwn() || ofThisBucket && !f.state.Restoring {
		return nil
	}
	other, _, _ := strings.Cut(f.state.Snapshot, markSeparator)
	if other == f.Snapshot {
		other += " of another vault"
	}
	return fmt.Errorf("the bucket has the files of the snapshot %s, and a restore replaces none: "+
		"go on with that snapshot, or begin again with an empty cluster. "+
		"If it has been pruned, --bucket with --accept-loss ends its restore, unless the bucket has versions", other)
}

// giveUpPrunedRestore ends a restore that cannot go on, at the operator's word. The bucket is then only compared.
// One with versions keeps its mark, since its keys may have older versions as their current ones.
func (f *filling) giveUpPrunedRestore(ctx context.Context) (bool, error) {
	if !f.state.Restoring || f.state.Snapshot == "" || f.isOwn() || !f.AcceptLoss || f.Bucket == "" {
		return false, nil
	}
	name, _, _ := strings.Cut(f.state.Snapshot, markSeparator)
	if pruned, err := f.vault.has(ctx, removedFolder+name); err != nil || !pruned {
		return false, err
	}
	if mode, err := f.Cluster.Versioning(ctx, f.bucket.Name); err != nil || mode != record.Unversioned {
		return false, err
	}
	if err := f.Cluster.EndRestore(ctx, f.bucket); err != nil {
		return false, fmt.Errorf("ending its restore: %w", err)
	}
	f.say("the restore of %s from %s has ended, without the files that had yet to come", f.bucket.Name, name)
	f.state.Restoring = false
	return true, nil
}

// isOfItsTwin reports whether the snapshot is of this very bucket, as the other site of a pair had it.
func (f *filling) isOfItsTwin() bool {
	twin := f.state.Twin
	return twin.Cluster != 0 && twin.Cluster == f.snapshot.History.cluster() && f.snapshot.Time.UnixMilli() > twin.Born
}

func (f *filling) fillAndEnd(ctx context.Context, portions []portion) error {
	err := f.begin(ctx)
	if err != nil {
		return err
	}
	gaveUp, err := f.giveUpPrunedRestore(ctx)
	if err != nil {
		return err
	}
	switch err := f.refuseOtherSnapshot(); {
	case err == nil, gaveUp, f.isOfItsTwin() && !f.state.Restoring:
	case f.foreign || f.state.Restoring:
		return err
	default: // the cluster's other buckets can still be compared
		f.fail(ctx, f.bucket.Name, "", err)
		return nil
	}
	alone := len(portions) == len(f.snapshot.buckets[f.bucket.Name])
	for _, p := range portions {
		alone = alone && p.share == wholeSpan()
		err = errors.Join(err, f.fill(ctx, p))
	}
	f.pending.Wait()
	if err != nil || ctx.Err() != nil || !f.state.Restoring || f.unfinished.Load() || f.lacking.Load() && !f.AcceptLoss {
		return err
	}
	if !f.lacking.Load() {
		if whole, err := f.isWhole(ctx); !whole && alone {
			return cmp.Or(err, errors.New("the cluster does not list all that was restored: run this again"))
		} else if !whole {
			return err
		}
	}
	if err := f.Cluster.EndRestore(ctx, f.bucket); err != nil {
		return fmt.Errorf("ending its restore: %w", err)
	}
	return nil
}

func (f *filling) fill(ctx context.Context, p portion) error {
	var present presence
	defer present.close()
	whole := f.eachSegment(ctx, p, func(after string, entries []entry) {
		present.open(listing(ctx, f.Cluster, p.Bucket, after))
		for i := range entries {
			file := present.of(entries[i].Key)
			if present.err == nil && ctx.Err() == nil {
				f.visit(ctx, &entries[i], file)
			}
		}
	})
	if !whole {
		f.lacking.Store(true)
	}
	return present.err
}

func (f *filling) visit(ctx context.Context, e *entry, present listed) {
	switch {
	case !f.state.Restoring:
		f.compare(ctx, e, present)
	case present.lacksSomeOf(e):
		f.transfer(&f.pending, func(buffer *bytes.Buffer) { f.writeHistory(ctx, e, present, buffer) })
	case e.hasHistory():
		f.countKept(e.versions()...)
	case present.Exists():
		f.leave(ctx, e, present.Listed)
	default:
		f.transfer(&f.pending, func(buffer *bytes.Buffer) {
			w := remote.Write{Bucket: f.bucket.Name, Key: e.Key, IfAbsent: true, Query: f.bucket.Filling()}
			if !f.write(ctx, w, e, buffer) {
				f.lacking.Store(true)
			}
		})
	}
}

// compare accounts for a key of a bucket that is in use.
func (f *filling) compare(ctx context.Context, e *entry, present listed) {
	f.nameLostChanges(ctx, e, present)
	switch {
	case f.isOwn() && present.stopsShortOf(e), present.servesOneOf(e.Older),
		e.Marker && present.Exists() && e.isLaterThan(present.Listed):
		f.fail(ctx, f.bucket.Name, e.Key, errOlderIsCurrent)
	case f.state.Snapshot != "" && f.state.Snapshot == f.snapshot.Name && present.repeatsOlderOf(e): // the mark of 0.5.0
		f.fail(ctx, f.bucket.Name, e.Key, errRestoredTwice)
	case !e.Marker && !present.Exists():
		f.fail(ctx, f.bucket.Name, e.Key, errInUse)
	case e.Marker:
		f.countOrName(ctx, present, e.Older)
	case f.servesSameVersion(e, present):
		f.countOrName(ctx, present, e.Older)
		f.countKept(*e)
	default:
		f.countOrName(ctx, present, e.Older)
		f.leave(ctx, e, present.Listed)
		// A later save would have kept it.
		_, lacked := present.split([]entry{*e})
		if e.Version != "" && !e.isLaterThan(present.Listed) {
			f.nameLacked(ctx, lacked)
		}
	}
}

// servesSameVersion reports whether a key's current version is the entry's, whenever it became current.
// A standby's copy lacks that date, so there a null version is known by its look alone.
func (f *filling) servesSameVersion(e *entry, present listed) bool {
	if present.versions == nil || present.Look != e.look() {
		return false
	}
	return present.versions[0].ID == cmp.Or(e.Version, remote.NullVersion) && (e.Version != "" || f.foreign)
}

// isWhole reports whether the cluster lists every version of the bucket. Of shards that share it, the last finds so.
func (f *filling) isWhole(ctx context.Context) (bool, error) {
	stripes := f.snapshot.buckets[f.bucket.Name]
	cursors, err := f.vault.cursorsOn(ctx, stripes)
	if err != nil {
		return false, err
	}
	var found int64
	for file, err := range listing(ctx, f.Cluster, f.bucket.Name, "") {
		if err != nil {
			return false, err
		}
		if i := stripeWith(stripes, file.Key); i >= 0 {
			e, err := cursors[i].take(ctx, file.Key)
			if err != nil || cursors[i].passed {
				return false, err
			}
			if e != nil && e.hasHistory() && file.versions == nil { // another shard may have just enabled versioning
				if err := f.enableVersioning(); err != nil {
					return false, err
				}
				return f.isWhole(ctx)
			}
			if e != nil && !file.lacksSomeOf(e) {
				found += e.count().Files
			}
		}
	}
	return found == countOf(stripes).Files, nil
}

// presence looks up rising keys in a listing.
type presence struct {
	next  func() (listed, error, bool)
	stop  func()
	file  listed
	ended bool
	err   error
}

// open does nothing after the first time.
func (p *presence) open(files iter.Seq2[listed, error]) {
	if p.next == nil {
		p.next, p.stop = iter.Pull2(files)
	}
}

func (p *presence) of(key string) listed {
	for !p.ended && p.err == nil && p.file.Key < key {
		var more bool
		p.file, p.err, more = p.next()
		p.ended = !more
	}
	if p.file.Key != key {
		return listed{}
	}
	return p.file
}

func (p *presence) close() {
	if p.stop != nil {
		p.stop()
	}
}
