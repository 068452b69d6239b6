package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/remote"
)

// catalog is a store's answer to ListBuckets.
type catalog struct {
	born map[string]int64
	// cluster is empty unless the store is Baton.
	cluster, salvaged string
	// twin is the other site's cluster, if this one has been a standby.
	twin string
}

func catalogOf(ctx context.Context, store *remote.Store) (catalog, error) {
	buckets, header, err := store.Buckets(ctx, nil)
	c := catalog{born: map[string]int64{}, salvaged: header.Get(extension.SalvagedHeader)}
	c.twin = header.Get(extension.TwinHeader)
	c.cluster, _, _ = strings.Cut(header.Get(extension.HistoryHeader), "-")
	for _, b := range buckets {
		c.born[b.Name] = b.Born
	}
	return c, err
}

func (c catalog) has(bucket string) bool {
	_, listed := c.born[bucket]
	return listed
}

// destination is empty for a key that may not list buckets. Baton has no such key, and only Baton's answer matters.
func (m *Mirror) destination(ctx context.Context) (catalog, error) {
	c, err := catalogOf(ctx, m.To)
	if err != nil && !remote.HasCode(err, "AccessDenied") {
		return c, fmt.Errorf("listing the destination's buckets: %w", err)
	}
	return c, nil
}

// plan returns a job for each bucket that can be mirrored. It creates them all before any file is copied,
// so that the teams of a restored cluster can be let in from then on.
func (m *Mirror) plan(ctx context.Context) ([]*job, error) {
	to, err := m.destination(ctx)
	if err != nil {
		return nil, err
	}
	m.state.cluster, m.salvaged = to.cluster, to.salvaged
	if err := m.checkSameCluster(to); err != nil {
		return nil, err
	}
	jobs, err := m.candidates(ctx)
	if err != nil {
		return nil, err
	}
	if m.watchesForCutover() && !m.AcceptLoss && !m.AcceptRevival {
		if m.adopted, err = anyJob(ctx, jobs, (*job).predatesState); err != nil {
			return nil, err
		}
	}
	var preparing errgroup.Group
	preparing.SetLimit(transfers)
	for _, j := range jobs {
		preparing.Go(func() error {
			j.count(ctx, "", uncounted, j.prepare(ctx))
			return nil
		})
	}
	_ = preparing.Wait() // each has its own outcome
	if m.Restore {
		if to, err = m.destination(ctx); err != nil {
			return nil, err
		}
		for _, j := range jobs {
			j.born = to.born[j.bucket]
		}
	}
	return slices.DeleteFunc(jobs, func(j *job) bool { return j.failed.Load() || j.idle }), nil
}

var errOtherCluster = errors.New("this --state was used with another cluster, such as this one's other site, so a " +
	"run could bring back what has been deleted since: to copy all that this cluster lacks, give a new --state and --accept-revival")

// checkSameCluster lets a state go on to another cluster only if that is new: empty, and not the other site.
func (m *Mirror) checkSameCluster(to catalog) error {
	if to.cluster == "" || m.Restore || m.AcceptLoss {
		return nil
	}
	met, err := m.state.clusters()
	isNew := len(to.born) == 0 && !met[to.twin]
	if err == nil && len(met) > 0 && !met[to.cluster] && !isNew {
		return errOtherCluster
	}
	return err
}

// candidates returns the buckets that the source lists, and those that earlier runs have copied from it.
func (m *Mirror) candidates(ctx context.Context) (jobs []*job, _ error) {
	if m.Bucket != "" { // its key may have no right to list buckets
		return []*job{{Mirror: m, bucket: m.Bucket}}, nil
	}
	from, err := catalogOf(ctx, m.From)
	if err != nil {
		return nil, fmt.Errorf("listing the source's buckets: %w", err)
	}
	for _, name := range slices.Sorted(maps.Keys(from.born)) {
		jobs = append(jobs, &job{Mirror: m, bucket: name, fromBaton: from.cluster != "", listed: true})
	}
	err = m.state.buckets().each(func(name string, known bucketEntry) error {
		if !from.has(name) && known.Source == m.Source {
			jobs = append(jobs, &job{Mirror: m, bucket: name, fromBaton: from.cluster != ""})
		}
		return nil
	})
	return jobs, err
}

// prepare asks both stores about the bucket, and creates it if the destination lacks it.
func (j *job) prepare(ctx context.Context) error {
	known, err := j.state.buckets().get(j.bucket)
	if err != nil {
		return err
	}
	if err := j.askSource(ctx); err != nil {
		return err
	}
	state, err := j.To.RestoreState(ctx, j.bucket)
	j.guarded = state.Restoring
	absent := remote.StatusOf(err) == http.StatusNotFound
	j.mayRevive = j.adopted && (!known.Met || known.Adopted)
	switch {
	case err != nil && !absent:
		return fmt.Errorf("reading the destination's bucket: %w", err)
	case j.gone:
		j.idle = absent || !j.Delete
		return nil
	case j.unfinished: // it lacks files, and may show old versions as current
		return errUnfinished
	case absent:
		if err := j.createBucket(ctx, known); err != nil {
			return err
		}
	case state.ByMirror && state.Twin.Cluster != 0: // perhaps at the other site. Each file that it lacks is named.
	case j.Restore && !j.guarded && !known.Restored && !j.AcceptRevival:
		return errors.New("this restore has not created the bucket, so it could bring back files that were " +
			"deleted from it: begin the restore before baton import, or add --accept-revival")
	}
	entry := known
	if known.Source != j.Source {
		entry = bucketEntry{Source: j.Source}
	}
	entry.Met, entry.Created, entry.Restored = true, known.Created || absent, j.Restore
	entry.Adopted, entry.InUse = j.mayRevive, known.InUse
	if entry == known {
		return nil
	}
	return j.state.buckets().set(j.bucket, entry)
}

// askSource takes a bucket for gone only if the source neither finds it nor lists it.
func (j *job) askSource(ctx context.Context) error {
	state, err := j.From.RestoreState(ctx, j.bucket)
	restoring, isBaton := state.Restoring, state.Known
	j.unfinished, j.fromBaton = restoring, j.fromBaton || isBaton
	j.gone = remote.StatusOf(err) == http.StatusNotFound
	switch {
	case j.gone && (j.Bucket != "" || j.Restore && j.listed):
		return errors.New("the source has no such bucket")
	case j.gone && j.listed:
		from, err := catalogOf(ctx, j.From)
		if err == nil && from.has(j.bucket) {
			return errors.New("the source lists this bucket, and does not find it")
		}
		return err
	case err != nil && !j.gone:
		return fmt.Errorf("reading the source's bucket: %w", err)
	}
	return nil
}

func (j *job) createBucket(ctx context.Context, known bucketEntry) (err error) {
	const deleted = "the destination has deleted this bucket since an earlier run: to bring it back add "
	switch {
	case known.Met && j.Restore && !j.AcceptRevival:
		return errors.New(deleted + "--accept-revival")
	case known.Met && !j.Restore && !j.AcceptLoss:
		j.bucketDeleted.Store(true)
		return errors.New(deleted + "--accept-loss")
	case j.mayRevive:
		return errMayRevive
	case j.Restore:
		err = j.To.BeginRestore(ctx, j.bucket, remote.MirrorMark, j.AcceptRevival)
		j.guarded = true // if another has created it first, the destination refuses the writes that rely on this
	default:
		err = j.To.CreateBucket(ctx, j.bucket)
	}
	if err != nil {
		return fmt.Errorf("creating the bucket: %w", err)
	}
	return nil
}

// removeBucket deletes the emptied bucket. It stays if the destination has more in it, or does not let the key.
func (j *job) removeBucket(ctx context.Context) error {
	known, err := j.state.buckets().get(j.bucket)
	if err != nil || j.rights().toDestroy(known.Created) != nil {
		return err
	}
	if j.inUse {
		return errInUse
	}
	_, err = j.To.Ask(ctx, remote.Call{Method: http.MethodDelete, Bucket: j.bucket})
	switch status := remote.StatusOf(err); {
	case status == http.StatusConflict && known.Created && j.state.cluster != "":
		return j.checkNoVersionsLeft(ctx)
	case status == http.StatusConflict, status == http.StatusForbidden:
		return nil
	case err != nil && status != http.StatusNotFound:
		return fmt.Errorf("deleting the bucket: %w", err)
	}
	return j.state.buckets().delete(j.bucket)
}
