package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"strings"
	"sync/atomic"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
)

// walk backs up one stripe.
type walk struct {
	*creation
	bucket string
	span   span
	// ofBase go through the base's lists, and ofRun through those that earlier processes of this shard have left.
	ofBase, ofRun []*cursor
	list          *listWriter
	chunks        atomic.Int64
	// inVault has the bucket's chunks that the vault lists. hasLacked is set once one that an entry names is lost.
	inVault   chunkSet
	hasLacked bool
	// lacksBase is set once the walk has had to do without some of the base's entries.
	lacksBase bool
	state     remote.RestoreState
}

// run returns the zero stripe if the bucket has been deleted.
func (w *walk) run(ctx context.Context, open chan struct{}) (stripe, error) {
	w.list = &listWriter{job: w.job, prefix: w.listsPrefix() + string(w.writer) + "/", open: open}
	if err := errors.Join(w.openBaseLists(ctx), w.openOwnLists(ctx), w.listChunks(ctx)); err != nil {
		return stripe{}, err
	}
	err := w.visitAll(ctx)
	deleted := errors.Is(err, errBucketDeleted)
	if !deleted {
		w.stopFor(err)
	}
	index, count, err := w.list.close(ctx)
	if deleted {
		return stripe{}, err
	}
	s := stripe{Bucket: w.bucket, span: w.span, Count: count, Index: index, Restoring: w.state.Restoring}
	if s.Restoring {
		s.Mark, s.Covers = w.state.Snapshot, w.coversRestore()
	}
	return s, err
}

func (w *walk) coversRestore() bool { return !w.lacksBase && w.base.covers(w.bucket, w.state.Snapshot) }

var errBucketDeleted = errors.New("the bucket has been deleted")

func (w *walk) listsPrefix() string { return listsFolder + folderOf(w.bucket) + "/" }

func (w *walk) openBaseLists(ctx context.Context) error {
	for _, s := range w.base.buckets[w.bucket] {
		if !s.overlaps(w.span) {
			continue
		}
		segments, err := w.vault.segmentsOf(ctx, s.Index)
		if err == nil {
			w.list.reusable.add(s.Index)
		} else if err := w.doWithout(err); err != nil {
			return err
		}
		w.lacksBase = w.lacksBase || err != nil
		w.ofBase = append(w.ofBase, &cursor{vault: w.vault, segments: segments, whole: &w.list.reusable})
	}
	return nil
}

// openOwnLists is all that resuming takes: the segments that were finished are one more source of equal entries.
func (w *walk) openOwnLists(ctx context.Context) error {
	prefix := w.listsPrefix() + w.shardPrefix()
	names, err := w.vault.names(ctx, prefix)
	byProcess := map[string]*cursor{}
	for _, name := range names {
		process, leaf := path.Split(name)
		if byProcess[process] == nil {
			byProcess[process] = &cursor{vault: w.vault}
			w.ofRun = append(w.ofRun, byProcess[process])
		}
		c := byProcess[process]
		if leaf != indexName {
			c.segments = append(c.segments, segment{object: object{Name: prefix + name}})
		}
	}
	return err
}

func (w *walk) has(key string) bool { return w.span.has(extension.KeyHash(key)) }

func (w *walk) visitAll(ctx context.Context) error {
	var last string
	state, err := w.Cluster.RestoreState(ctx, w.bucket)
	w.state = state
	switch {
	case err != nil && remote.StatusOf(err) == 0:
		return err
	case err != nil && remote.StatusOf(err) != http.StatusNotFound:
		w.fail(ctx, w.bucket, "", fmt.Errorf("%w; its keys are as in the snapshot before", err))
		return w.keepBetween(ctx, "", "")
	case state.Restoring && !w.coversRestore():
		w.fail(ctx, w.bucket, "", errRestoring)
	case state.Restoring:
		w.say("%s is being restored, so this snapshot has what it lacks as the snapshot before has", w.bucket)
	}
	for file, err := range listing(ctx, w.Cluster, w.bucket, "") {
		switch {
		case remote.HasCode(err, "NoSuchBucket"):
			return errBucketDeleted
		case remote.StatusOf(err) != 0:
			w.fail(ctx, w.bucket, "", fmt.Errorf("%w; the keys above %q are as in the snapshot before", err, last))
			return w.keepBetween(ctx, last, "")
		case err != nil:
			return err
		case state.Restoring:
			if err := w.visitRestored(ctx, last, file); err != nil {
				return err
			}
		case w.has(file.Key):
			if err := w.visit(ctx, file); err != nil {
				return err
			}
		}
		last = file.Key
	}
	if state.Restoring {
		return w.keepBetween(ctx, last, "")
	}
	return nil
}

var errRestoring = errors.New("it is being restored, and the snapshot before may not have what it lacks: finish the restore")

var errOtherBase = errors.New("it is being restored, and may lack versions, but the snapshot before has another history: finish the restore")

// visitRestored is visit for a bucket that takes no deletes yet. A key that it lacks has yet to come, and so may a key's
// newer versions. The base's entry stands in for a key only if it has all that the key has.
func (w *walk) visitRestored(ctx context.Context, last string, file listed) error {
	if err := w.keepBetween(ctx, last, file.Key); err != nil || !w.has(file.Key) {
		return err
	}
	for _, c := range w.ofBase {
		e, err := c.peek(ctx, file.Key)
		if err != nil {
			return err
		}
		if e == nil || e.Key != file.Key {
			continue
		}
		if file.awaitsRestOf(e) {
			w.keep(ctx, e)
			return nil
		}
		if file.versions != nil && file.lacksSomeOf(e) {
			w.fail(ctx, w.bucket, file.Key, errOtherBase)
			w.lacksBase = true
		}
	}
	return w.visit(ctx, file)
}

// awaitsRestOf reports whether a key has some of an entry's versions, and no file besides.
func (l *listed) awaitsRestOf(e *entry) bool {
	files := 0
	for _, v := range l.versions {
		if v.Look().Exists() {
			files++
		}
	}
	versions := e.versions()
	_, ok := l.restoredOf(versions)
	had, _ := l.split(versions)
	return ok && len(had) == files && l.lacksSomeOf(e)
}

func (w *walk) keep(ctx context.Context, e *entry) {
	w.countKept(e.versions()...)
	w.list.add(ctx, e)
}

// earlier returns the key's entries that this run may reuse (rule V1): its own first, and then the base's.
func (w *walk) earlier(ctx context.Context, key string) (entries []*entry, _ error) {
	for _, c := range w.ofRun {
		e, err := c.take(ctx, key)
		if err := w.doWithout(err); err != nil {
			return nil, err
		}
		// The earlier process may have had another plan, whose base nothing keeps.
		if e != nil && e.writtenBy(w.plan.Name) {
			entries = append(entries, e)
		}
	}
	for _, c := range w.ofBase {
		e, err := c.take(ctx, key)
		if err := w.doWithout(err); err != nil {
			return nil, err
		}
		if e != nil {
			entries = append(entries, e)
		}
	}
	return entries, ctx.Err()
}

func (e *entry) writtenBy(run string) bool {
	for c := range e.allChunks() {
		if !strings.HasPrefix(string(c.Writer), run+"/") {
			return false
		}
	}
	return true
}

// isListedAs reports whether the listed file is sure to be the entry's version.
func (e *entry) isListedAs(look remote.Look) bool { return e.look() == look && !e.Unripe }

func (w *walk) visit(ctx context.Context, file listed) error {
	earlier, err := w.earlier(ctx, file.Key)
	if err != nil {
		return err
	}
	reusable, err := w.stillStored(ctx, w.suspects.sound(w.bucket, earlier))
	if err != nil {
		return err
	}
	if w.Again[api.File{Bucket: w.bucket, Key: file.Key}] {
		reusable = nil
		w.suspects.add(w.bucket, earlier)
	}
	h := &historyCopy{walk: w, key: file.Key, earlier: earlier, reusable: reusable}
	if missing := h.match(file); missing.Files == 0 {
		w.list.add(ctx, h.run(ctx, nil))
	} else {
		w.list.addLater(ctx, file.Key, missing, func(buffer *bytes.Buffer) *entry { return h.run(ctx, buffer) })
	}
	return nil
}

// keepBetween takes over the base's entries above one key and below the next, which is empty for no end.
func (w *walk) keepBetween(ctx context.Context, last, next string) error {
	for {
		var lowest *entry
		for _, c := range w.ofBase {
			e, err := c.peek(ctx, last+"\x00")
			if err != nil {
				return err
			}
			if e != nil && (lowest == nil || e.Key < lowest.Key) {
				lowest = e
			}
		}
		if lowest == nil || next != "" && lowest.Key >= next {
			return nil
		}
		last = lowest.Key
		if w.has(last) {
			w.keep(ctx, lowest)
		}
	}
}
