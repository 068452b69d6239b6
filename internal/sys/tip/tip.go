// Package tip remembers how far a directory has come, in a place that cannot go back with it: a small file in memory.
// That outlasts a process, and no snapshot or backup of a disk has it. A reboot clears it.
package tip

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"syscall"
)

const memoryFolder = "/dev/shm"

// Mark is a place in a history. Zero is none.
type Mark struct{ Run, Step uint64 }

// File is locked while a process keeps it, so what Last returns is final. One that could not be opened or written
// remembers nothing. It is safe for concurrent use.
type File struct {
	log  *slog.Logger
	last Mark

	mu   sync.Mutex
	file *os.File
}

// Open returns the tip of a directory.
func Open(dir string, log *slog.Logger) *File { return openIn(memoryFolder, dir, log) }

func openIn(folder, dir string, log *slog.Logger) *File {
	f := &File{log: log}
	if err := f.open(folder, dir); err != nil {
		f.complain(errors.Join(err, f.Close()))
	}
	return f
}

func (f *File) open(folder, dir string) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	name := sha256.Sum256([]byte(dir))
	path := filepath.Join(folder, fmt.Sprintf("baton-%d-%x", os.Geteuid(), name[:12]))
	if f.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600); err != nil {
		return err
	}
	var stat syscall.Stat_t
	fd := int(f.file.Fd())
	if err := errors.Join(syscall.Fstat(fd, &stat), syscall.Flock(fd, syscall.LOCK_EX|syscall.LOCK_NB)); err != nil {
		return fmt.Errorf("locking %s: %w", path, err)
	}
	if int(stat.Uid) != os.Geteuid() || stat.Nlink != 1 {
		return fmt.Errorf("%s is not this user's own", path)
	}
	if stat.Size == 0 {
		return nil
	}
	return binary.Read(f.file, binary.BigEndian, &f.last)
}

func (f *File) complain(err error) {
	f.log.Warn("cannot note how far the directory has come, so a restart will be taken for a reboot", "error", err)
}

// Last returns what an earlier process set last, or zero.
func (f *File) Last() Mark { return f.last }

// Set waits for no disk.
func (f *File) Set(m Mark) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file == nil {
		return
	}
	if _, err := f.file.WriteAt(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, m.Run), m.Step), 0); err != nil {
		// A tip that lags would vouch for a disk that lacks the rest.
		f.complain(errors.Join(err, f.file.Truncate(0), os.Remove(f.file.Name()), f.file.Close()))
		f.file = nil
	}
}

// Close lets the next process have the tip. The directory must not come any further afterwards.
func (f *File) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	file := f.file
	f.file = nil
	if file == nil {
		return nil
	}
	return file.Close()
}
