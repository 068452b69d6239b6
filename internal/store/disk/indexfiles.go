package disk

import (
	"errors"
	"io/fs"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/sys/pebblefs"
)

// indexFiles is the file system as Pebble sees it. It waits for descriptors, and puts off deletions.
//
// Pebble takes a damaged manifest for one that a crash cut short, and a missing marker for a new index. Either way it
// deletes the tables that it no longer knows. Only the store can tell that something is lost, so no table or manifest
// is deleted until allowRemovals.
type indexFiles struct {
	vfs.FS

	mu        sync.Mutex
	mayRemove bool
	putOff    []string
}

func (f *indexFiles) Remove(name string) error {
	f.mu.Lock()
	keep := !f.mayRemove && (strings.HasSuffix(name, ".sst") || strings.HasPrefix(f.PathBase(name), "MANIFEST-"))
	if keep {
		f.putOff = append(f.putOff, name)
	}
	f.mu.Unlock()
	if keep {
		return nil
	}
	return f.FS.Remove(name)
}

// allowRemovals carries out the deletions that were put off. What it cannot delete, Pebble finds again at the next start.
func (f *indexFiles) allowRemovals() (err error) {
	f.mu.Lock()
	names := f.putOff
	f.mayRemove, f.putOff = true, nil
	f.mu.Unlock()
	for _, name := range names {
		if failure := f.FS.Remove(name); !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return err
}

func (f *indexFiles) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := withDescriptor(func() (vfs.File, error) { return f.FS.Create(name, category) })
	if err != nil {
		return nil, err
	}
	return pebblefs.Created(f, name, file)
}

func (f *indexFiles) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := withDescriptor(func() (vfs.File, error) { return f.FS.Open(name, options...) })
	if err != nil {
		return nil, err
	}
	return &indexFile{File: file, files: f.FS, name: name}, nil
}

func (f *indexFiles) OpenDir(name string) (vfs.File, error) {
	return withDescriptor(func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

func (f *indexFiles) List(dir string) ([]string, error) {
	return withDescriptor(func() ([]string, error) { return f.FS.List(dir) })
}

func (f *indexFiles) Unwrap() vfs.FS { return f.FS }
