package disk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	leastMemTableBytes, mostMemTableBytes = 2 << 20, 16 << 20
	// filteredCaches is how many times its cache an index can be while its Bloom filters, at up to 2%, fit in half of that.
	filteredCaches = 25
)

type pebbleIndex struct {
	db      *pebble.DB
	options *pebble.Options
	files   *indexFiles
	dir     string
	log     *slog.Logger
	// manifest is the number of the manifest that a restart would read.
	manifest *atomic.Uint64
	// readsFilters says that Get asks the Bloom filters of the bottom level too.
	readsFilters atomic.Bool
	// open is read-locked by every call in progress, and locked for good by Close: Pebble panics on use after that.
	open sync.RWMutex
}

// OpenPebble opens the real index in a directory of files. fatal is told of a failure that Pebble cannot survive.
// cacheBytes is for its blocks and memtables together, and is filled on demand.
// The index deletes none of its files before the first Accept or Flush, by which its user shows that it has found the index sound.
func OpenPebble(files vfs.FS, dir string, cacheBytes int64, log *slog.Logger, fatal func(error)) (Index, error) {
	if err := checkStamps(&indexFiles{FS: files}, dir); err != nil {
		return nil, err
	}
	guarded := &indexFiles{FS: withoutStamps{withoutLog{files}}}
	// Peek reads only the names of files. It fails for a format that a later version wrote, which is not damage.
	if _, err := pebble.Peek(dir, guarded); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("opening the index: %w", err)
	}
	manifest := new(atomic.Uint64)
	o := &pebble.Options{
		FS:                  &reportingFS{guarded, fatal}, // Ingest compares it
		MaxOpenFiles:        CachedFiles(),
		DisableWAL:          true,
		FormatMajorVersion:  pebble.FormatValueSeparation, // pinned, so that a library upgrade changes nothing on disk
		CacheSize:           cacheBytes,
		MemTableSize:        uint64(min(max(cacheBytes/16, leastMemTableBytes), mostMemTableBytes)),
		MaxManifestFileSize: 1, // a new one as soon as Pebble finds it worth the cost, which Purge relies on
		// A stalled write stalls fences too, so let a burst pile up instead.
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       64,
		// A small index is rewritten whole by each compaction, so let several flushes share one.
		L0CompactionThreshold:      12,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 2 },
		Logger:                     pebbleLogger{log, fatal},
		EventListener: &pebble.EventListener{
			BackgroundError: onBackgroundError(log, fatal),
			ManifestCreated: func(info pebble.ManifestCreateInfo) {
				if info.Err == nil {
					manifest.Store(uint64(info.FileNum))
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				fatal(fmt.Errorf("index file %s: %w", info.Path, classify(info.Details)))
			},
		},
	}
	o.Experimental.CompactionScheduler = newQuietScheduler()
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // the other levels inherit it
	db, err := pebble.Open(dir, o)
	if err != nil {
		return nil, fmt.Errorf("opening the index: %w", classify(err))
	}
	if err := writeStamp(guarded, dir); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return &pebbleIndex{db: db, options: o, files: guarded, dir: dir, log: log, manifest: manifest}, nil
}

func (p *pebbleIndex) whileOpen(f func() error) error {
	if !p.open.TryRLock() {
		return fs.ErrClosed
	}
	defer p.open.RUnlock()
	return f()
}

func (p *pebbleIndex) Get(key []byte, use func([]byte)) error {
	return p.whileOpen(func() error {
		if !p.readsFilters.Load() {
			return pebbleRows{p.db}.Get(key, use)
		}
		it, err := p.db.NewIter(&pebble.IterOptions{UseL6Filters: true}) // DB.Get has no such option
		if err != nil {
			return classify(err)
		}
		if it.SeekPrefixGE(key) {
			if value, err := it.ValueAndErr(); err == nil { // Close reports it
				use(value)
			}
		}
		return classify(it.Close())
	})
}

// weighFilters decides on the bottom level's filters, which spare an absent key a read from the disk. They gain nothing
// while the cache holds every block, and each is far larger than a block, so they cost more once it cannot hold them all.
func (p *pebbleIndex) weighFilters() {
	size, cache := p.Size(), p.options.CacheSize
	p.readsFilters.Store(cache < size && size < filteredCaches*cache)
}

func (p *pebbleIndex) GetSorted(keys [][]byte, use func(int, []byte)) error {
	return p.whileOpen(func() error { return pebbleRows{p.db}.GetSorted(keys, use) })
}

func (p *pebbleIndex) Range(from, to []byte) Range {
	if !p.open.TryRLock() {
		return failedRange(fs.ErrClosed)
	}
	rows := pebbleRows{p.db}.Range(from, to)
	return func(yield func(key, value []byte) bool) error {
		defer p.open.RUnlock()
		return rows(yield)
	}
}

func (p *pebbleIndex) Accept() {
	if err := p.whileOpen(p.files.allowRemovals); err != nil && !errors.Is(err, fs.ErrClosed) {
		p.log.Warn("cannot delete files that the index no longer needs", "error", err)
	}
}

func (p *pebbleIndex) Flush() error {
	p.Accept()
	defer p.weighFilters()
	return p.whileOpen(p.db.Flush)
}

func (p *pebbleIndex) Size() int64 {
	if !p.open.TryRLock() {
		return 0
	}
	defer p.open.RUnlock()
	return int64(p.db.Metrics().DiskSpaceUsage())
}

func (p *pebbleIndex) Begin() (Txn, error) {
	if !p.open.TryRLock() {
		return nil, fs.ErrClosed
	}
	batch := p.db.NewIndexedBatch()
	return &pebbleTxn{pebbleRows: pebbleRows{batch}, index: p, batch: batch}, nil
}

func (p *pebbleIndex) Close() error {
	p.open.Lock()
	return p.db.Close()
}

type pebbleRows struct{ reader pebble.Reader }

func (r pebbleRows) Get(key []byte, use func([]byte)) error {
	value, closer, err := r.reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return classify(err)
	}
	use(value)
	return closer.Close()
}

// GetSorted seeks with a limit just past each key, which keeps it from stepping through the deleted rows behind that.
// Pebble begins such a seek afresh in every level unless the last key was absent. So after a key that is present,
// it first tries the next row. A transaction does not: the deleted rows between two keys would hold up every write.
func (r pebbleRows) GetSorted(keys [][]byte, use func(int, []byte)) error {
	it, err := r.reader.NewIter(nil)
	if err != nil {
		return classify(err)
	}
	_, inTxn := r.reader.(*pebble.Batch)
	var limit []byte
	for i := 0; i < len(keys) && err == nil; i++ {
		limit = append(append(limit[:0], keys[i]...), 0)
		before := func() bool { return it.Valid() && bytes.Compare(it.Key(), keys[i]) < 0 }
		steps := !inTxn && before()
		if steps {
			it.NextWithLimit(limit)
		}
		if !steps || before() {
			it.SeekGEWithLimit(keys[i], limit)
		}
		if !it.Valid() || !bytes.Equal(it.Key(), keys[i]) {
			err = it.Error() // which the next seek would clear
			continue
		}
		var value []byte
		if value, err = it.ValueAndErr(); err == nil {
			use(i, value)
		}
	}
	return classify(cmp.Or(err, it.Close()))
}

func (r pebbleRows) Range(from, to []byte) Range {
	it, err := r.reader.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return failedRange(classify(err))
	}
	return func(yield func(key, value []byte) bool) error {
		for ok := it.First(); ok; ok = it.Next() {
			// Close reports the error of a value that cannot be read.
			if value, err := it.ValueAndErr(); err != nil || !yield(it.Key(), value) {
				break
			}
		}
		return classify(it.Close())
	}
}

type pebbleTxn struct {
	pebbleRows
	index *pebbleIndex
	batch *pebble.Batch
	err   error
}

func (t *pebbleTxn) Set(key, value []byte) { t.err = errors.Join(t.err, t.batch.Set(key, value, nil)) }
func (t *pebbleTxn) Delete(key []byte)     { t.err = errors.Join(t.err, t.batch.Delete(key, nil)) }

func (t *pebbleTxn) DeleteRange(from, to []byte) {
	t.err = errors.Join(t.err, t.batch.DeleteRange(from, to, nil))
}

func (t *pebbleTxn) DeleteRun(keys [][]byte) { t.DeleteRange(keys[0], keyAfter(keys[len(keys)-1])) }

func (t *pebbleTxn) Commit() error {
	defer t.Abort()
	if t.err != nil {
		return t.err
	}
	return t.batch.Commit(pebble.NoSync)
}

func (t *pebbleTxn) Abort() {
	_ = t.batch.Close() // fails only if it is called twice
	t.index.open.RUnlock()
}

type pebbleLogger struct {
	log   *slog.Logger
	fatal func(error)
}

func (l pebbleLogger) Infof(format string, args ...any) {
	l.log.Debug("index", "event", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.log.Error("index", "error", fmt.Sprintf(format, args...))
}

// Fatalf never returns: Pebble would go on as if the failed write had succeeded.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	err := fmt.Errorf("index: "+format, args...)
	l.fatal(err)
	panic(err)
}
