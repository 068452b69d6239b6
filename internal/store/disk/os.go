package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"baton.example/baton/internal/sys/blocking"
	"baton.example/baton/internal/sys/inject"
	"baton.example/baton/internal/sys/inodes"
)

// maxBuffers is the most that one pwritev call takes.
const maxBuffers = 1024

// spareInodes are left for the files that deletes and compaction make.
const spareInodes = 64

type osDir struct {
	dir     *os.File
	device  uint64
	isBtrfs bool
	synced  func(took time.Duration)
}

// OpenDir creates a directory if need be, and locks it against other processes until Close.
func OpenDir(path string) (FS, error) { return OpenTimedDir(path, nil) }

// OpenTimedDir is OpenDir, and tells synced how long each sync of a file has taken, unless that is nil.
func OpenTimedDir(path string, synced func(took time.Duration)) (FS, error) {
	if err := makeDir(filepath.Clean(path)); err != nil {
		return nil, err
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("locking %s, which another process may be using: %w", path, err), dir.Close())
	}
	var s unix.Stat_t
	var of unix.Statfs_t
	if err := call("stat", dir, func(fd int) error { return cmp.Or(unix.Fstat(fd, &s), unix.Fstatfs(fd, &of)) }); err != nil {
		return nil, errors.Join(err, dir.Close())
	}
	return osDir{dir, s.Dev, of.Type == unix.BTRFS_SUPER_MAGIC, synced}, nil
}

// makeDir is os.MkdirAll with every new name synced.
func makeDir(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeDir(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	parent, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

func (d osDir) path(name string) string { return filepath.Join(d.dir.Name(), name) }

func (d osDir) List() ([]string, error) {
	entries, err := withDescriptor(func() ([]os.DirEntry, error) { return os.ReadDir(d.dir.Name()) })
	names := make([]string, len(entries))
	for i, e := range entries {
		names[i] = e.Name()
	}
	return names, err
}

func (d osDir) Create(name string) (File, error) { return d.open(name, os.O_CREATE|os.O_TRUNC) }
func (d osDir) Open(name string) (File, error)   { return d.open(name, 0) }
func (d osDir) Remove(name string) error         { return os.Remove(d.path(name)) }
func (d osDir) SyncDir() error                   { return quotaAsFull(d.dir.Sync()) }
func (d osDir) Close() error                     { return d.dir.Close() }

func (d osDir) open(name string, flags int) (File, error) {
	open := func() (*os.File, error) { return os.OpenFile(d.path(name), os.O_RDWR|flags, 0o600) }
	f, err := withDescriptor(func() (*os.File, error) { return inodes.Create(d.dir.Name(), open) })
	if err != nil {
		return nil, quotaAsFull(err)
	}
	identity, err := f.Stat()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	file := osFile{f, identity, d.isBtrfs, d.synced, new(bool)}
	file.addFlag(unix.O_NOATIME) // a read that follows a write would otherwise change the inode
	return file, nil
}

func (d osDir) Space() (free, total int64, err error) {
	var s unix.Statfs_t
	err = call("statfs", d.dir, func(fd int) error { return unix.Fstatfs(fd, &s) })
	free, total = spaceOf(s)
	return free, total, err
}

// spaceOf counts in Frsize. Bsize is only the best size for a transfer, and 256 times as much on Docker Desktop.
//
// A file system that is down to its last inodes has nothing free, since no store can grow without making files.
// One that makes inodes as it needs them shows none at all.
func spaceOf(s unix.Statfs_t) (free, total int64) {
	free, total = int64(s.Bavail)*s.Frsize, int64(s.Blocks)*s.Frsize
	if s.Ffree < min(spareInodes, s.Files/8) {
		return 0, total
	}
	return free, total
}

func (d osDir) Device() uint64 { return d.device }

type osFile struct {
	*os.File
	identity fs.FileInfo
	onBtrfs  bool
	synced   func(took time.Duration)
	direct   *bool // BypassCache has been called
}

func (f osFile) WriteAt(off int64, buffers ...[]byte) error {
	inject.Write(buffers)
	for len(buffers) > 0 {
		var n int
		err := call("write", f.File, func(fd int) (err error) {
			n, err = unix.Pwritev(fd, buffers[:min(len(buffers), maxBuffers)], off)
			return err
		})
		if err != nil {
			return err
		}
		off += int64(n)
		for len(buffers) > 0 && n >= len(buffers[0]) {
			n, buffers = n-len(buffers[0]), buffers[1:]
		}
		if n > 0 {
			buffers = slices.Concat([][]byte{buffers[0][n:]}, buffers[1:])
		}
	}
	return nil
}

func (f osFile) Allocate(size int64) error {
	have, err := f.Size()
	if err != nil || have >= size {
		return err
	}
	err = call("allocate", f.File, func(fd int) error { return unix.Fallocate(fd, 0, have, size-have) })
	if err != nil {
		// A failed call may have taken the last free blocks.
		return errors.Join(err, f.Truncate(have))
	}
	return nil
}

func (f osFile) Punch(off, length int64) error {
	return call("punch", f.File, func(fd int) error {
		return unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, off, length)
	})
}

// Renew gives the range an extent of its own. btrfs frees an extent only once all of it is unused, and would put
// neighbours that are synced together in one.
func (f osFile) Renew(off, length int64) error {
	if !f.onBtrfs {
		return nil
	}
	if err := f.Punch(off, length); err != nil {
		return err
	}
	return call("allocate", f.File, func(fd int) error { return unix.Fallocate(fd, unix.FALLOC_FL_KEEP_SIZE, off, length) })
}

// CheckHoles fails with ErrNoHoles if the file system of a directory, which need not exist yet, is known not to punch.
func CheckHoles(dir string) error {
	for ; filepath.Dir(dir) != dir; dir = filepath.Dir(dir) {
		if _, err := os.Stat(dir); err == nil {
			break
		}
	}
	f, err := os.CreateTemp(dir, "holes")
	if err != nil {
		return nil //nolint:nilerr // whoever opens the directory meets that too
	}
	defer f.Close()
	_ = os.Remove(f.Name()) // it is empty
	if err := (osFile{File: f}).Punch(0, PageSize); errors.Is(err, ErrNoHoles) {
		return err
	}
	return nil
}

func (f osFile) Uncache(off, length int64) { f.advise(off, length, unix.FADV_DONTNEED) }
func (f osFile) NoReadAhead()              { f.advise(0, 0, unix.FADV_RANDOM) }

func (f osFile) BypassCache() {
	f.addFlag(unix.O_DIRECT)
	*f.direct = true
}

// MissesCache holds the descriptor as ReadAt does, since Close does not wait for a reader.
func (f osFile) MissesCache(off int64) (misses bool) {
	raw, err := f.SyscallConn()
	if err != nil {
		return false
	}
	err = raw.Control(func(fd uintptr) {
		_, err := unix.Preadv2(int(fd), [][]byte{{0}}, off, unix.RWF_NOWAIT)
		misses = errors.Is(err, unix.EAGAIN)
	})
	return err == nil && misses
}

func (f osFile) addFlag(flag int) {
	if flags, err := unix.FcntlInt(f.Fd(), unix.F_GETFL, 0); err == nil {
		_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, flags|flag) // nothing but speed depends on it
	}
}

func (f osFile) advise(off, length int64, advice int) {
	_ = unix.Fadvise(int(f.Fd()), off, length, advice) // nothing but speed depends on it
}

// Size seeks, which costs less than a stat. No read or write uses the file's position.
func (f osFile) Size() (int64, error) { return f.Seek(0, io.SeekEnd) }

func (f osFile) SizeInPlace() (int64, error) {
	named, err := os.Stat(f.Name())
	if err != nil {
		return 0, err
	}
	if !os.SameFile(f.identity, named) {
		return 0, fmt.Errorf("%s has been replaced: %w", f.Name(), fs.ErrNotExist)
	}
	return named.Size(), nil
}

func (f osFile) ReadAt(b []byte, off int64) (n int, _ error) {
	inject.Device(100 * time.Microsecond)
	raw, err := f.SyscallConn()
	if err != nil {
		return 0, err
	}
	read := blocking.ReadAt
	if *f.direct {
		read = blocking.ReadDirectAt
	}
	// Control holds the descriptor, since Close does not wait for a reader.
	if raw.Control(func(fd uintptr) { n, err = read(int(fd), b, off) }) != nil {
		err = fs.ErrClosed
	}
	return n, readError(f.Name(), err)
}

// readError returns what package os would for the outcome of a read.
func readError(path string, err error) error {
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	return &fs.PathError{Op: "read", Path: path, Err: err}
}

func (f osFile) Sync() error {
	if f.synced != nil {
		defer func(began time.Time) { f.synced(time.Since(began)) }(time.Now())
	}
	done, err := inject.Sync(f.Name())
	defer done()
	if err != nil {
		return err
	}
	return call("sync", f.File, blocking.Fdatasync)
}

// call makes a system call on f, again if a signal interrupts it.
func call(op string, f *os.File, syscall func(fd int) error) error {
	err := syscall(int(f.Fd()))
	for errors.Is(err, unix.EINTR) {
		err = syscall(int(f.Fd()))
	}
	if err != nil {
		return &fs.PathError{Op: op, Path: f.Name(), Err: quotaAsFull(err)}
	}
	return nil
}

// quotaAsFull makes a file system's quota an ErrNoSpace, since it too ends when room is made.
func quotaAsFull(err error) error {
	if errors.Is(err, unix.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrNoSpace, err)
	}
	return err
}
