// Package disk is the seam between the store and the machine's storage: a directory of files and an ordered index.
// Each has a real implementation, and a deterministic one in memory that can lose power, fail, rot and fill up.
package disk

import (
	"errors"
	"io"
	"syscall"
)

var (
	// ErrNoSpace is the device's own refusal, or that of a quota on it.
	ErrNoSpace error = syscall.ENOSPC
	// ErrIO is the device's report that it could not read or sync.
	ErrIO error = syscall.EIO
	// ErrNoHoles means that the file system cannot Punch.
	ErrNoHoles error = syscall.EOPNOTSUPP
	// ErrCorrupt means that stored bytes fail their checksum.
	ErrCorrupt = errors.New("stored data is corrupt")
)

// PageSize is the unit in which a file takes space and gives it back.
const PageSize = 4 << 10

// FS is one flat directory. A new or removed name may be undone by a power loss until SyncDir returns.
// Only File.Sync and SyncDir block, in the sense of package env.
type FS interface {
	// List returns the names in order.
	List() ([]string, error)
	// Create makes an empty file, in place of any that has the name.
	Create(name string) (File, error)
	// Open opens a file for reading and writing, or fails with fs.ErrNotExist.
	Open(name string) (File, error)
	// Remove unlinks a file. Whoever has it open can still read it.
	Remove(name string) error
	SyncDir() error
	// Space returns the free and the total bytes of the device.
	Space() (free, total int64, err error)
	// Device is the same for directories on one file system. Zero stands for one that is shared with no other.
	Device() uint64
	Close() error
}

// File is an open file. Any part of a change may be undone by a power loss until Sync returns.
type File interface {
	io.ReaderAt
	io.Closer
	// WriteAt writes the buffers one after another, from off.
	WriteAt(off int64, buffers ...[]byte) error
	// Allocate extends the file with zeros to size, so that no write below that runs out of space.
	Allocate(size int64) error
	// Punch turns a range into zeros, and gives the whole pages in it back to the device. The size stays.
	Punch(off, length int64) error
	// Renew precedes a write to a range whose bytes are no longer needed, so that a later Punch gives all of it back.
	Renew(off, length int64) error
	// Uncache takes a range out of the page cache, as far as it is synced. Like NoReadAhead, it is only advice.
	Uncache(off, length int64)
	// NoReadAhead makes each read fetch only the pages that it asks for.
	NoReadAhead()
	// BypassCache advises that reads go straight to the device. They may then fail unless they are of whole pages,
	// into memory that begins a page.
	BypassCache()
	// MissesCache reports whether a page is known not to be in the page cache. It may begin to fetch the page.
	MissesCache(off int64) bool
	Truncate(size int64) error
	Size() (int64, error)
	// SizeInPlace is Size by the file's name. It fails with fs.ErrNotExist if the name no longer leads to the file,
	// which was removed, replaced or unmounted.
	SizeInPlace() (int64, error)
	Sync() error
}

// Rows reads an ordered map. The slices that it passes to a callback are valid until the callback returns.
type Rows interface {
	// Get calls use with the key's value, if it has one.
	Get(key []byte, use func(value []byte)) error
	// GetSorted is Get for several keys, at one moment. It is quick if they are in order and close together.
	GetSorted(keys [][]byte, use func(i int, value []byte)) error
	// Range quickly pins the rows in [from, to) as they are now. Its result must be called once.
	Range(from, to []byte) Range
}

// Range yields rows in order, until yield returns false.
type Range func(yield func(key, value []byte) bool) error

func failedRange(err error) Range { return func(func(key, value []byte) bool) error { return err } }

// Index is an ordered map with no log of its own.
// A crash keeps some prefix of its transactions, which includes all that were committed before the last Flush.
type Index interface {
	Rows
	// Begin starts a transaction. Its user runs one at a time.
	Begin() (Txn, error)
	// Accept says that the index has been found sound, as a Flush does too. Until then it deletes none of its files.
	Accept()
	// Flush and Purge are the only methods that block, in the sense of package env.
	Flush() error
	// Purge flushes, and removes from the index's files every key and value that had been deleted or replaced before the call.
	// Between its steps it calls goOn, and fails with ErrInterrupted if that returns false.
	Purge(goOn func() bool) error
	// CheckFiles fails with fs.ErrNotExist or ErrCutShort if a file that a restart would need has been removed or cut short.
	CheckFiles() error
	// Size returns the bytes that the index takes on disk.
	Size() int64
	Close() error
}

// Txn is a set of changes that take effect together. Its reads see them. It copies what it is given.
type Txn interface {
	Rows
	Set(key, value []byte)
	Delete(key []byte)
	// DeleteRange deletes the rows in [from, to).
	DeleteRange(from, to []byte)
	// DeleteRun deletes some keys, which are in order and have no other row between them, at about the cost of one.
	DeleteRun(keys [][]byte)
	// Commit or Abort ends the transaction.
	Commit() error
	Abort()
}
