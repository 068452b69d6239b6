package disk

import (
	"errors"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/sys/inodes"
)

// IsFull reports whether a device or a quota has refused something for lack of room.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Insist repeats a step for as long as it lacks room and awaitRoom returns true.
//
// A file system that copies on write can refuse to overwrite or to sync. A sync that it has refused may have lost what
// it covered, so a step that syncs must write all of that again.
func Insist(awaitRoom func() bool, step func() error) error {
	for {
		if err := step(); !IsFull(err) || !awaitRoom() {
			return err
		}
	}
}

// AwaitingRoom returns files for OpenPebble that wait for room, since Pebble cannot survive some of its writes failing.
func AwaitingRoom(files vfs.FS, awaitRoom func() bool) vfs.FS { return patientFS{files, awaitRoom} }

type patientFS struct {
	vfs.FS
	await func() bool
}

func (p patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	create := func() (vfs.File, error) { return p.FS.Create(name, category) }
	return p.open(name, func() (vfs.File, error) { return inodes.Create(p.PathDir(name), create) })
}

func (p patientFS) OpenDir(name string) (vfs.File, error) {
	return p.open(name, func() (vfs.File, error) { return p.FS.OpenDir(name) })
}

func (p patientFS) open(name string, open func() (vfs.File, error)) (vfs.File, error) {
	f := &patientFile{await: p.await, isTable: strings.HasSuffix(name, ".sst")}
	err := Insist(p.await, func() (err error) {
		f.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (p patientFS) Rename(from, to string) error {
	return Insist(p.await, func() error { return p.FS.Rename(from, to) })
}

func (p patientFS) Remove(name string) error {
	return Insist(p.await, func() error { return p.FS.Remove(name) })
}

func (p patientFS) Unwrap() vfs.FS { return p.FS }

// patientFile is written from its start to its end.
type patientFile struct {
	vfs.File
	await func() bool
	// A table is too large to keep, and Pebble makes it again if its sync fails.
	isTable bool
	// unsynced is what has been written from the offset synced on.
	unsynced []byte
	synced   int64
}

func (f *patientFile) Write(b []byte) (written int, _ error) {
	if !f.isTable {
		f.unsynced = append(f.unsynced, b...)
	}
	err := Insist(f.await, func() error {
		n, err := f.File.Write(b[written:])
		written += n
		return err
	})
	return written, err
}

func (f *patientFile) Sync() error     { return f.sync(f.File.Sync) }
func (f *patientFile) SyncData() error { return f.sync(f.File.SyncData) }

func (f *patientFile) sync(sync func() error) error {
	err := sync()
	if IsFull(err) && f.await() && !f.isTable {
		err = Insist(f.await, func() error {
			if len(f.unsynced) > 0 { // a directory has none, and a file may change what it is given
				if _, err := f.WriteAt(slices.Clone(f.unsynced), f.synced); err != nil {
					return err
				}
			}
			return sync()
		})
	}
	if err == nil && len(f.unsynced) > 0 {
		f.synced, f.unsynced = f.synced+int64(len(f.unsynced)), nil
	}
	return err
}
