package pieces

import (
	"cmp"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/sys/env"
)

// Disk is a place for pieces. Dirs and Memory make them.
type Disk interface {
	name() string
	ring() keyfile.Ring
	openFiles() (disk.FS, error)
	// openIndex follows openFiles. With discard it must succeed whatever damage the index has.
	openIndex(discard bool, user indexUser) (disk.Index, error)
}

// indexUser is what an index needs of its volume.
type indexUser struct {
	log *slog.Logger
	// fail is told of a failure that no call returns.
	fail      func(error)
	awaitRoom func() bool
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

func (d memoryDisk) openIndex(bool, indexUser) (disk.Index, error) {
	return d.index, nil
}

const (
	piecesDir         = "pieces"
	indexDir          = "index" // within piecesDir
	defaultIndexCache = 128 << 20
	// leastIndexCache leaves each index room for its memtables.
	leastIndexCache = 8 << 20
)

// Directories are real disks. The store keeps to a folder "pieces" in each, which it locks.
type Directories struct {
	Paths []string
	// Ring opens the folders, and says whether a new one is encrypted.
	Ring keyfile.Ring
	// IndexCache is shared out among the disks: 128 MiB if it is zero.
	IndexCache int64
	// Synced has, for any of the paths, what is to be told how long each sync there has taken.
	Synced map[string]func(took time.Duration)
}

// Dirs returns Directories' Disks, plain and with the defaults.
func Dirs(paths ...string) []Disk {
	return Directories{Paths: paths, Ring: keyfile.Ring{Plain: true}}.Disks()
}

// Disks serves one Open.
func (dirs Directories) Disks() []Disk {
	// The first disk to open reads this, before any has written that the others exist.
	known := sync.OnceValue(func() mounts { return knownMounts(dirs.Paths) })
	disks := make([]Disk, len(dirs.Paths))
	for i, dir := range dirs.Paths {
		disks[i] = &realDisk{dir: dir, all: dirs, known: known}
	}
	return disks
}

type realDisk struct {
	dir   string
	all   Directories
	known func() mounts
	files disk.FS
}

func (d *realDisk) name() string { return d.dir }

func (d *realDisk) openFiles() (_ disk.FS, err error) {
	if err := d.known().checkPresent(d.dir, d.dir == d.all.Paths[0]); err != nil {
		return nil, err
	}
	if d.files, err = disk.OpenTimedDir(filepath.Join(d.dir, piecesDir), d.all.Synced[d.dir]); err != nil {
		return nil, err
	}
	if err := d.rememberMounts(); err != nil {
		return nil, errors.Join(err, d.files.Close())
	}
	return d.files, nil
}

func (d *realDisk) openIndex(discard bool, user indexUser) (disk.Index, error) {
	path := filepath.Join(d.dir, piecesDir, indexDir)
	if discard {
		if err := os.RemoveAll(path); err != nil {
			return nil, err
		}
	}
	cache := max(cmp.Or(d.all.IndexCache, defaultIndexCache)/int64(len(d.all.Paths)), leastIndexCache)
	indexFiles := disk.AwaitingRoom(disk.RealIndexFiles(), user.awaitRoom)
	index, err := disk.OpenPebble(indexFiles, path, cache-cache/rowShare, user.log, func(err error) {
		user.fail(err)
		if !errors.Is(err, ErrCorrupt) {
			select {} // Pebble would panic if this returned, and the other disks must go on
		}
	})
	if err != nil {
		return nil, err
	}
	return disk.CacheRows(index, cache/rowShare/disk.CachedRowBytes, isCached), nil
}

// rowShare is the inverse of the part of an index's cache that holds single rows.
const rowShare = 8

// isCached picks the pieces' rows, since a read or a drop often follows a put, and the maps of used pages, which every
// put and drop reads. Only a dropped group's rows are deleted by range, and no later group has their keys.
// Maps are deleted by range only at a start, before any has been read.
func isCached(key []byte) bool { return table(key[0]) == pieceTable || table(key[0]) == usedTable }
