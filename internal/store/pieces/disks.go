package pieces

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/env"
)

// Disk is a place for pieces. Dirs and Memory make them.
type Disk interface {
	name() string
	openFiles() (disk.FS, error)
	// openIndex follows openFiles. With discard it must succeed whatever damage the index has.
	// fail is told of a failure that no call returns.
	openIndex(discard bool, log *slog.Logger, fail func(error)) (disk.Index, error)
}

// Memory mounts a disk in memory, which the store must have to itself.
func Memory(name string, rt env.Runtime, m *disk.Mem) Disk {
	files, index := m.Mount(rt)
	return memoryDisk{name, files, index}
}

type memoryDisk struct {
	title string
	files disk.FS
	index disk.Index
}

func (d memoryDisk) name() string                { return d.title }
func (d memoryDisk) openFiles() (disk.FS, error) { return d.files, nil }

func (d memoryDisk) openIndex(bool, *slog.Logger, func(error)) (disk.Index, error) {
	return d.index, nil
}

const (
	piecesDir = "pieces"
	indexDir  = "index" // within piecesDir
	// indexCache is shared out among the disks.
	indexCache = 128 << 20
	// indexRoom is the free space that the index waits for, once the device has refused it.
	indexRoom = 1 << 20
)

// Dirs returns a real disk for each directory. The store keeps to a folder "pieces" in each, which it locks.
func Dirs(dirs ...string) []Disk {
	disks := make([]Disk, len(dirs))
	for i, dir := range dirs {
		disks[i] = &realDisk{dir: dir, all: dirs}
	}
	return disks
}

type realDisk struct {
	dir   string
	all   []string
	files disk.FS
}

func (d *realDisk) name() string { return d.dir }

func (d *realDisk) openFiles() (_ disk.FS, err error) {
	if err := d.checkMounted(); err != nil {
		return nil, err
	}
	if d.files, err = disk.OpenDir(filepath.Join(d.dir, piecesDir)); err != nil {
		return nil, err
	}
	if err := d.rememberMounts(); err != nil {
		return nil, errors.Join(err, d.files.Close())
	}
	return d.files, nil
}

func (d *realDisk) openIndex(discard bool, log *slog.Logger, fail func(error)) (disk.Index, error) {
	path := filepath.Join(d.dir, piecesDir, indexDir)
	if discard {
		if err := os.RemoveAll(path); err != nil {
			return nil, err
		}
	}
	return disk.OpenPebble(vfs.OnDiskFull(vfs.Default, d.awaitRoom), path, indexCache/int64(len(d.all)), log, func(err error) {
		fail(err)
		if !errors.Is(err, ErrCorrupt) {
			select {} // Pebble would panic if this returned, and the other disks must go on
		}
	})
}

// awaitRoom holds up a write of Pebble's, which tries it only once more.
func (d *realDisk) awaitRoom() {
	for free, _, err := d.files.Space(); err == nil && free < indexRoom; free, _, err = d.files.Space() {
		time.Sleep(tick)
	}
}
