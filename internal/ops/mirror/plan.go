package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/api"
)

// plan creates the buckets that the destination lacks, and returns a job for each bucket that can be mirrored.
func (m *Mirror) plan(ctx context.Context) (jobs []*job, _ error) {
	sources, salvaged, err := m.From.buckets(ctx)
	if err != nil {
		return nil, fmt.Errorf("listing the source's buckets: %w", err)
	}
	m.salvaged = salvaged
	before, _, err := m.To.buckets(ctx)
	if err != nil {
		return nil, fmt.Errorf("listing the destination's buckets: %w", err)
	}
	names := slices.Sorted(maps.Keys(sources))
	names, later, err := m.withoutLater(names, sources, before)
	if err != nil {
		return nil, err
	}
	if m.Bucket != "" {
		if !slices.Contains(names, m.Bucket) {
			return nil, fmt.Errorf("the source has no bucket %q that its key may see", m.Bucket)
		}
		names = []string{m.Bucket}
	}
	names = m.create(ctx, names, before, later)
	after, toSalvaged, err := m.To.buckets(ctx)
	if err != nil {
		return nil, fmt.Errorf("listing the destination's buckets: %w", err)
	}
	m.toSalvaged = toSalvaged
	for _, name := range names {
		born, exists := after[name]
		b := &job{Mirror: m, source: sources[name]}
		if b.place, b.known, err = m.recallBucket(ctx, name, born); err != nil || !exists {
			m.count(ctx, api.File{Bucket: name}, gone, cmp.Or(err, errors.New("the destination does not list this bucket")))
			continue
		}
		if err := b.seeThroughDate(ctx); err != nil {
			m.count(ctx, api.File{Bucket: name}, gone, err)
			continue
		}
		jobs = append(jobs, b)
	}
	lineage := lineageOf(jobs)
	var begun []*job
	for _, b := range jobs {
		if err := b.begin(ctx, lineage); err != nil {
			m.count(ctx, api.File{Bucket: b.bucket}, gone, err)
			continue
		}
		begun = append(begun, b)
	}
	if m.Delete && m.Bucket == "" {
		maps.DeleteFunc(after, func(name string, _ birth) bool { _, kept := sources[name]; return kept })
		begun = append(begun, m.deletedBuckets(ctx, after, lineage)...)
	}
	return begun, nil
}

// ofRestore is where a restore keeps the names of the source's buckets, from its first run until one succeeds.
func ofRestore() place { return place{"", -4} }

// withoutLater leaves out of a restore what the destination's own backup has added to the source meanwhile:
// a bucket that the source lacked at first, and that the destination had before it.
// later has those that the source lacked at first, whether or not they are left out.
func (m *Mirror) withoutLater(names []string, sources, destinations map[string]birth) (_ []string, later map[string]bool, _ error) {
	if !m.Restore || m.Bucket != "" {
		return names, nil, nil
	}
	first, err := m.memory.recall(ofRestore(), "")
	if err != nil {
		return nil, nil, err
	}
	if first == nil {
		return names, nil, m.memory.remember(ofRestore(), "", note{Buckets: strings.Join(names, "/")})
	}
	atFirst, later := strings.Split(first.Buckets, "/"), map[string]bool{}
	return slices.DeleteFunc(names, func(name string) bool {
		_, had := slices.BinarySearch(atFirst, name)
		later[name] = !had
		born, exists := destinations[name]
		if had || !exists || m.AcceptRevival || born > sources[name]+birth(ripeAge.Milliseconds()) {
			return false
		}
		// A bucket that this restore has begun on stays its own, and so does one of which the state cannot tell.
		known, err := m.memory.recall(place{name, born}, "")
		created, createdErr := m.memory.recall(unborn(name), "")
		return known == nil && created == nil && err == nil && createdErr == nil
	}), later, nil
}

// seeThroughDate keeps a bucket's first date as its birth, if its store has only moved the date forward, as some do when files change.
// The proof is a file that is listed just as it was. In a bucket that has been made anew, it would have a new date.
func (b *job) seeThroughDate(ctx context.Context) error {
	if b.Restore || b.From.datesRise || b.known == nil || b.source <= b.known.Source {
		return nil
	}
	files, err := list(ctx, b.From, b.bucket)
	for ; err == nil && files.look.exists(); err = files.advance(ctx) {
		known, err := b.memory.recall(b.place, files.key)
		if err != nil {
			return err
		}
		if known != nil && known.Source == b.known.Source && known.From == files.look && !known.Unripe {
			b.source = known.Source
			return nil
		}
	}
	if err != nil && statusOf(err) != http.StatusNotFound {
		return fmt.Errorf("listing the source: %w", err)
	}
	return nil
}

// lineageOf returns a new lineage unless the source has kept a bucket since an earlier run, which proves that it is the same store.
func lineageOf(jobs []*job) (lineage birth) {
	for _, b := range jobs {
		if b.known != nil && b.known.Source == b.source {
			return b.known.Lineage
		}
		lineage = b.source
	}
	return lineage
}

// unborn is where a restore notes that it is about to create a bucket, whose birth it cannot know yet.
func unborn(bucket string) place { return place{bucket, -1} }

// restored is where a restore notes that it has created a bucket of this name.
func restored(bucket string) place { return place{bucket, -2} }

// create returns the names of the buckets that exist then. It passes over a later one that the destination has deleted.
func (m *Mirror) create(ctx context.Context, names []string, existing map[string]birth, later map[string]bool) []string {
	var creating errgroup.Group
	creating.SetLimit(transfers)
	for i, name := range names {
		if _, exists := existing[name]; exists {
			continue
		}
		creating.Go(func() error {
			switch err := m.createBucket(ctx, name); {
			case later[name] && hasCode(err, extension.BucketWasDeletedCode):
				names[i] = ""
				m.count(ctx, api.File{Bucket: name}, gone, m.memory.forget(unborn(name), ""))
			case err != nil:
				names[i] = ""
				m.count(ctx, api.File{Bucket: name}, gone, fmt.Errorf("creating the bucket: %w", err))
			}
			return nil
		})
	}
	_ = creating.Wait() // each has its own outcome
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

func (m *Mirror) createBucket(ctx context.Context, name string) error {
	earlier, err := m.memory.recall(restored(name), "")
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	if earlier != nil && m.Restore && !m.AcceptRevival {
		return errors.New("this restore has created it before, and it has been deleted since: " +
			"to bring it back add --accept-revival, and for another cluster give a new --state")
	}
	if err := m.memory.remember(unborn(name), "", note{Restored: m.Restore}); err != nil {
		return err
	}
	switch {
	case m.Restore && m.AcceptRevival:
		return m.To.createBucket(ctx, name, restoreStep(extension.RestoreRevive))
	case m.Restore:
		return m.To.createBucket(ctx, name, restoreStep(extension.RestoreBegin))
	}
	return m.To.createBucket(ctx, name)
}

// begin notes the bucket. A restore refuses one that others may have used, since it cannot tell a deleted file from one that is yet to come.
func (b *job) begin(ctx context.Context, lineage birth) error {
	known := b.known
	created, err := b.memory.recall(unborn(b.bucket), "")
	if err != nil {
		return err
	}
	var marks bool
	if b.Restore {
		if b.guarded, marks, err = b.To.restoring(ctx, b.bucket); err != nil {
			return fmt.Errorf("reading the destination: %w", err)
		}
	}
	b.ended = known != nil && known.Guarded && !b.guarded
	// The note of a creation comes before the call, which may have failed. So it counts only in a store that has no mark to go by.
	ours := b.guarded || known != nil && known.Restored || !marks && created != nil && created.Restored
	if b.Restore && !ours && !b.AcceptRevival {
		return errors.New("this restore has not created the bucket, so it could bring back files that were deleted from it: " +
			"begin the restore before baton import, or add --accept-revival")
	}
	b.followed = !b.Restore && (created != nil && !created.Restored || known != nil && known.Followed)
	if !b.followed && b.From.datesRise { // as with a bucket that was made by hand
		files, err := list(ctx, b.To, b.bucket)
		if err != nil {
			return fmt.Errorf("listing the destination: %w", err)
		}
		b.followed = !files.look.exists()
	}
	want := note{Source: b.source, Salvaged: b.salvaged, Lineage: lineage, Restored: ours, Guarded: b.guarded || b.ended, Followed: b.followed}
	if known == nil || *known != want {
		if err := b.memory.remember(b.place, "", want); err != nil {
			return err
		}
	}
	if err := b.notePlace(); err != nil {
		return err
	}
	if created != nil && created.Restored {
		if err := b.memory.remember(restored(b.bucket), "", *created); err != nil {
			return err
		}
	}
	return b.memory.forget(unborn(b.bucket), "")
}

// deletedBuckets returns jobs that empty those of the destination's buckets which were mirrored, and which the source says are gone.
// A store that has taken the source's place may be in the middle of a restore, so on its word the files are only named as kept.
func (m *Mirror) deletedBuckets(ctx context.Context, unlisted map[string]birth, lineage birth) (jobs []*job) {
	for name, born := range unlisted {
		at, known, err := m.recallBucket(ctx, name, born)
		if err != nil || known == nil {
			m.count(ctx, api.File{Bucket: name}, gone, err)
			continue
		}
		source := known.Source
		if known.Lineage != lineage {
			source = 0 // which has had no file
		}
		if _, err := m.From.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: &name}); statusOf(err) == http.StatusNotFound {
			jobs = append(jobs, &job{Mirror: m, place: at, source: source, known: known, emptied: true, followed: known.Followed})
		} else if err != nil {
			m.count(ctx, api.File{Bucket: name}, gone, fmt.Errorf("the source no longer lists this bucket: %w", err))
		}
	}
	return jobs
}
