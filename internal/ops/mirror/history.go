package mirror

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client/shared/extension"
)

// A cluster whose machines have all been put back to snapshots does not know of it, and has no salvage to tell of.
// The mirror's state is the witness: it has a point of a history that the cluster no longer has.

// ofSource is where the state keeps that point.
func ofSource() place { return place{"", -3} }

// standing is what a store says of itself in one answer.
type standing struct {
	// point is empty if the store is not Baton, or if an older server has answered.
	point             string
	lasting, wentBack bool
	salvaged          salvages
	// born is zero unless the store has the bucket that was asked about.
	born birth
}

func clusterOf(point string) string {
	cluster, _, _ := strings.Cut(point, "-")
	return cluster
}

// breaksWith reports whether the store has left the history that it was in at an earlier run.
// A snapshot from before an upgrade may give no point, or get a new id. Before it has any, its id is 0.
func (s standing) breaksWith(earlier note) bool {
	if s.point == "" {
		return earlier.Lasting
	}
	was := clusterOf(earlier.Point)
	return s.wentBack || was != "" && was != "0" && was != clusterOf(s.point)
}

// standing takes an earlier point and a bucket's name, each of which may be empty.
func (s *Store) standing(ctx context.Context, earlier, bucket string, options ...func(*s3.Options)) (standing, error) {
	if earlier != "" {
		options = append(options, withParam(extension.SinceParam, earlier))
	}
	query := &s3.ListBucketsInput{MaxBuckets: aws.Int32(1)}
	if bucket != "" {
		query.Prefix = &bucket
	}
	page, err := s.askNewest(ctx, query, options...)
	if err != nil {
		return standing{}, fmt.Errorf("listing the source's buckets: %w", err)
	}
	h := rawHeaders(page.ResultMetadata)
	now := standing{
		point: h.Get(extension.HistoryHeader), salvaged: s.salvagesIn(h),
		lasting: h.Get(extension.LastingHeader) != "", wentBack: h.Get(extension.WentBackHeader) != "",
	}
	if len(page.Buckets) > 0 && aws.ToString(page.Buckets[0].Name) == bucket {
		now.born = birth(aws.ToTime(page.Buckets[0].CreationDate).UnixMilli())
	}
	return now, nil
}

// followHistory counts each time that the source has left its history as one of its salvages. No file may be under way.
func (m *Mirror) followHistory(ctx context.Context) error {
	if m.Restore { // it destroys nothing
		return nil
	}
	known, err := m.memory.recall(ofSource(), "")
	if err != nil {
		return err
	}
	next := *cmp.Or(known, &note{})
	now, err := m.From.standing(ctx, next.Point, "")
	if err != nil || known == nil && now.point == "" {
		return err
	}
	if now.breaksWith(next) {
		next = note{Rollbacks: next.Rollbacks + 1}
	}
	if now.point != "" {
		next.Point, next.Lasting = now.point, now.lasting
	}
	m.history, m.beganAtPoint = next, next.Point != ""
	m.From.rollbacks, m.From.datesRise = next.Rollbacks, true
	return m.memory.remember(ofSource(), "", next)
}

// witness shares one question to the source among the files that were waiting when it was asked.
type witness struct {
	asked atomic.Uint64
	mu    sync.Mutex
	err   error
}

// share returns the outcome of a question that was asked no earlier than this call began. One is asked at a time.
func (w *witness) share(ctx context.Context, ask func(context.Context) error) error {
	before := w.asked.Load()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.asked.Load() == before {
		w.asked.Add(1)
		w.err = ask(ctx)
	}
	return w.err
}

// markAfter sees to it that the source's history has changed since it saved a version, which it has just shown.
// Otherwise a snapshot that lacks the version could have the very point that keepUp then stores.
// It waits until gap has passed since the last mark.
func (m *Mirror) markAfter(ctx context.Context, v version, gap time.Duration) error {
	savedBy := time.Now().Add(min(ripeAge-v.age, 0))
	for m.From.datesRise {
		if marked := m.marked.Load(); marked != nil && marked.After(savedBy) {
			break
		}
		select {
		case <-time.After(m.nextMarkIn(gap)):
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := m.marking.share(ctx, func(ctx context.Context) error { return m.markIfDue(ctx, gap) }); err != nil {
			return err
		}
	}
	return nil
}

// markGap lets new files share a mark, since each ages the points that exports and other backups keep.
const markGap = 4 * time.Second

func (m *Mirror) nextMarkIn(gap time.Duration) time.Duration {
	if marked := m.marked.Load(); marked != nil {
		return time.Until(marked.Add(gap))
	}
	return 0
}

func (m *Mirror) markIfDue(ctx context.Context, gap time.Duration) error {
	if m.nextMarkIn(gap) > 0 {
		return nil
	}
	asked := time.Now()
	_, err := m.From.standing(ctx, "", "", withParam(extension.MarkParam, "true"))
	if err == nil {
		m.marked.Store(&asked)
	}
	return err
}

// keepUp stores the source's present point, since a snapshot from within this run lacks some of what the run copies.
// It must come between learning a version's ETag and reading it: then the point is no older than the version, or the version has outlasted the rollback.
func (m *Mirror) keepUp(ctx context.Context) error {
	if !m.From.datesRise {
		return nil
	}
	return m.advancing.share(ctx, m.advance)
}

// advance leaves the point as it is once the source has left it, so that followHistory finds that out too.
func (m *Mirror) advance(ctx context.Context) error {
	next := m.lastPoint()
	now, err := m.From.standing(ctx, next.Point, "")
	if err != nil || now.breaksWith(next) || now.point == "" || now.point == next.Point {
		return err
	}
	next.Point, next.Lasting = now.point, now.lasting
	if err := m.memory.remember(ofSource(), "", next); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.history = next
	return nil
}

func (m *Mirror) lastPoint() note {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.history
}

// confirm must come between the source's answer for a file and the deletion or replacement of the destination's.
// It fails unless the source is still the one that the run began with, for which alone the notes have been weighed.
func (b *job) confirm(ctx context.Context) error {
	return b.witness.share(ctx, b.checkSameSource)
}

func (b *job) checkSameSource(ctx context.Context) error {
	last := b.lastPoint()
	now, err := b.From.standing(ctx, last.Point, b.bucket)
	if err != nil {
		return err
	}
	// Only Baton is sure to list by prefix, and never to change a bucket's date.
	isBaton := now.point != "" || b.From.datesRise
	// A bucket that the same cluster has deleted was empty. Of an emptied one, the plan has weighed that.
	deletedHere := now.born == 0 && (b.emptied || now.point == "" || b.beganAtPoint)
	if now.breaksWith(last) || now.salvaged != b.salvaged || isBaton && !deletedHere && now.born != b.source {
		return fmt.Errorf("%w: during this run the source or its bucket has been made anew, been salvaged or gone back: run again", errKept)
	}
	return nil
}
