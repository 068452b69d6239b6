package disk

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	mathrand "math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/sys/seal"
)

// cutFS shows onCut what a power loss during each sync of a file could leave: the file has its new length, and fill
// in place of all its unsynced bytes, or of their second half.
type cutFS struct {
	*vfs.MemFS
	t     *testing.T
	onCut func(left *vfs.MemFS) error
}

func (c cutFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := c.MemFS.Create(name, category)
	return &cutFile{File: f, files: c, name: name}, err
}

type cutFile struct {
	vfs.File
	files  cutFS
	name   string
	mu     sync.Mutex
	synced int64
}

func (f *cutFile) SyncData() error { return f.Sync() }

func (f *cutFile) Sync() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	for _, from := range []int64{f.synced, (f.synced + info.Size()) / 2} {
		for _, fill := range []byte{0, 'y'} {
			if err := f.cut(from, bytes.Repeat([]byte{fill}, int(info.Size()-from))); err != nil {
				f.files.t.Errorf("%s has %q from %d on: %v", f.name, fill, from, err)
			}
		}
	}
	f.synced = info.Size()
	return f.File.Sync()
}

func (f *cutFile) cut(from int64, stale []byte) error {
	left := f.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: mathrand.New(mathrand.NewPCG(1, 1))})
	torn, err := left.OpenReadWrite(f.name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = torn.WriteAt(stale, from)
	return errors.Join(err, torn.Close(), f.files.onCut(left))
}

func openQuietly(files vfs.FS, key *seal.Key) (Index, error) {
	return OpenPebble(Encrypting(files, key), "", 8<<20, slog.New(slog.DiscardHandler), func(error) {})
}

func TestUnsyncedBytesNeverCondemnAnIndex(t *testing.T) {
	// Long keys make the manifest's records cross its blocks.
	row := func(n int64) []byte { return bytes.Repeat([]byte{byte(n)}, 7000) }
	for _, key := range []*seal.Key{nil, seal.NewKey([seal.KeySize]byte{1}, rand.Reader)} {
		var flushed atomic.Int64
		files := cutFS{vfs.NewCrashableMem(), t, func(left *vfs.MemFS) error {
			index, err := openQuietly(left, key)
			if err != nil {
				return err
			}
			for n := range flushed.Load() {
				missing := fmt.Errorf("row %d is gone", n)
				failure := index.Get(row(n), func([]byte) { missing = nil })
				err = errors.Join(err, failure, missing)
			}
			return errors.Join(err, index.Close())
		}}
		for range 2 {
			index, err := openQuietly(files, key)
			must(t, err)
			for range 4 { // too few for a compaction, so no flush ends during another file's sync
				txn, err := index.Begin()
				must(t, err)
				txn.Set(row(flushed.Load()), nil)
				must(t, errors.Join(txn.Commit(), index.Flush()))
				flushed.Add(1)
			}
			must(t, index.Close())
		}
	}
}

// Programs of format 5 let Pebble write to its log as it closed.
func TestATornLogOfPebblesIsDiscarded(t *testing.T) {
	files, key := vfs.NewMem(), seal.NewKey([seal.KeySize]byte{1}, rand.Reader)
	index, err := openQuietly(files, key)
	must(t, err)
	must(t, index.Close())
	torn, err := files.Create("000002.log", vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = torn.Write(make([]byte, PageSize+11))
	must(t, errors.Join(err, torn.Close()))
	for range 2 {
		index, err = openQuietly(files, key)
		must(t, err)
		txn, err := index.Begin()
		must(t, err)
		txn.Set([]byte("a"), nil)
		must(t, errors.Join(txn.Commit(), index.Flush(), index.Close()))
	}
	if _, err := files.Stat("000002.log"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the log is still there: %v", err)
	}
}
