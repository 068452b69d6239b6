package disk

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// One failed read says nothing of the bytes, since a path that flaps fails them all. A place that fails again and again,
// while the device reads others in between, is a bad sector. That is damage, or the index would meet it at every start.
const (
	sectorTries = 10
	sectorPause = time.Second
)

// indexFile is a file of an index, open for reading.
type indexFile struct {
	vfs.File
	files vfs.FS
	name  string
	next  int64 // where Read goes on
}

func (f *indexFile) Read(b []byte) (int, error) { return readOn(f, b, &f.next) }

// readOn reads from *next, and advances it.
func readOn(f io.ReaderAt, b []byte, next *int64) (int, error) {
	n, err := f.ReadAt(b, *next)
	*next += int64(n)
	if n > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return n, err
}

// ReadAt leaves the system's error out of that for a bad sector, so classify takes it for damage.
func (f *indexFile) ReadAt(b []byte, off int64) (int, error) {
	for tries := 1; ; tries++ {
		n, err := f.File.ReadAt(b, off)
		if !errors.Is(err, syscall.EIO) || !f.readsElsewhere() {
			return n, err
		}
		if tries == sectorTries {
			return n, fmt.Errorf("%s has a bad sector among the %d bytes from %d on", f.name, len(b), off)
		}
		time.Sleep(sectorPause)
	}
}

// readsElsewhere reports whether the device reads an end of this file, and another file of the index.
func (f *indexFile) readsElsewhere() bool {
	info, err := f.Stat()
	if err != nil || !readsFromDevice(f.File, 0) && !readsFromDevice(f.File, info.Size()-1) {
		return false
	}
	dir := f.files.PathDir(f.name)
	names, _ := f.files.List(dir) // a directory that cannot be read has no other file
	return slices.ContainsFunc(names, func(name string) bool {
		if name == f.files.PathBase(f.name) || name == lockName {
			return false
		}
		other, err := f.files.Open(f.files.PathJoin(dir, name))
		if err != nil {
			return false
		}
		defer other.Close()
		return readsFromDevice(other, 0)
	})
}

// lockName is Pebble's lock, which the process would lose by closing any descriptor of it.
const lockName = "LOCK"

func readsFromDevice(f vfs.File, at int64) bool {
	if f.Fd() != vfs.InvalidFd && unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) != nil {
		return false
	}
	n, _ := f.ReadAt(make([]byte, 1), at)
	return n == 1
}
