package backup

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"baton.example/baton/client/shared/extension"
)

const (
	// meanEntries is the mean length of a segment. A key's hash decides whether a segment ends with it,
	// so a change leaves the other segments as they were, and the next snapshot shares them.
	meanEntries = 1024
	mostEntries = 2 * meanEntries
	// segmentsAtOnce may be waiting for their transfers. So one slow file holds up no others, and memory stays flat.
	segmentsAtOnce = 2 * bucketsAtOnce
	// firstCheckpoint is the weight of the copies after which a stripe first ends a segment early.
	firstCheckpoint = 64

	indexName = "index"
)

// listWriter writes the segments of a stripe, each once its files are in the vault. Keys come in rising order.
type listWriter struct {
	*job
	prefix   string
	reusable known
	// open has a token for each segment that waits, of any stripe.
	open chan struct{}

	draft  *draft
	ended  int
	copies Count // that were begun in the segments which have ended
	saving sync.WaitGroup

	savedMu sync.Mutex
	saved   []segment
	total   Count
}

// draft is a segment some of whose files are under way.
type draft struct {
	// slots has a place for each key's entry, which stays nil if the file has gone.
	slots   []**entry
	copies  Count
	pending sync.WaitGroup
}

// endsSegment also ends one whose copies are over an eighth of all before it. That bounds what a crash costs.
func endsSegment(key string, entries int, copies, before Count) bool {
	return extension.KeyHash(key)%meanEntries == 0 || entries == mostEntries ||
		copies.weight() >= firstCheckpoint+before.weight()/8
}

func (l *listWriter) slot() **entry {
	if l.draft == nil {
		l.draft = new(draft)
	}
	slot := new(*entry)
	l.draft.slots = append(l.draft.slots, slot)
	return slot
}

// add copies the entry, which would otherwise keep its whole segment in memory. It may be nil.
func (l *listWriter) add(ctx context.Context, e *entry) {
	if e != nil {
		*l.slot() = new(*e)
		l.endAt(ctx, e.Key)
	}
}

// addLater has a transfer make the file's entry.
func (l *listWriter) addLater(ctx context.Context, key string, copies Count, copyFile func(*bytes.Buffer) *entry) {
	slot := l.slot()
	l.draft.copies = l.draft.copies.plus(copies)
	l.transfer(&l.draft.pending, func(buffer *bytes.Buffer) { *slot = copyFile(buffer) })
	l.endAt(ctx, key)
}

func (l *listWriter) endAt(ctx context.Context, key string) {
	if endsSegment(key, len(l.draft.slots), l.draft.copies, l.copies) {
		l.end(ctx)
	}
}

func (l *listWriter) end(ctx context.Context) {
	d, name := l.draft, fmt.Sprintf("%s%09d", l.prefix, l.ended)
	l.draft, l.ended, l.copies = nil, l.ended+1, l.copies.plus(d.copies)
	l.open <- struct{}{}
	l.saving.Go(func() {
		d.pending.Wait()
		l.stopFor(l.save(ctx, name, d))
		<-l.open
	})
}

func (l *listWriter) save(ctx context.Context, name string, d *draft) error {
	var entries []*entry
	var count Count
	for _, slot := range d.slots {
		if e := *slot; e != nil {
			entries, count = append(entries, e), count.plus(e.count())
		}
	}
	if len(entries) == 0 {
		return nil
	}
	saved, err := l.vault.save(ctx, name, entries, &l.reusable)
	l.savedMu.Lock()
	defer l.savedMu.Unlock()
	l.saved, l.total = append(l.saved, segment{saved, entries[len(entries)-1].Key}), l.total.plus(count)
	return err
}

// close waits for the transfers, and writes the index.
func (l *listWriter) close(ctx context.Context) (index object, _ Count, err error) {
	if l.draft != nil {
		l.end(ctx)
	}
	l.saving.Wait()
	if ctx.Err() != nil || len(l.saved) == 0 {
		return object{}, Count{}, ctx.Err()
	}
	slices.SortFunc(l.saved, func(a, b segment) int { return strings.Compare(a.Last, b.Last) })
	index, err = l.vault.save(ctx, l.prefix+indexName, l.saved, &l.reusable)
	return index, l.total, err
}
