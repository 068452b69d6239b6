package host

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"baton.example/baton/internal/proto/record"
)

// tipFolder is in memory: it outlasts a process, and no snapshot or backup of a disk has it.
const tipFolder = "/dev/shm"

// Tip is a server.Tip in a small file. It is locked while a process keeps it, so what Last returns is final.
// One that could not be opened or written remembers nothing.
type Tip struct {
	log   *slog.Logger
	last  record.Position
	noted atomic.Uint64 // a record.Seq

	mu   sync.Mutex
	file *os.File
}

// OpenTip returns the tip of the records in a directory.
func OpenTip(dir string, log *slog.Logger) *Tip { return openTipIn(tipFolder, dir, log) }

func openTipIn(folder, dir string, log *slog.Logger) *Tip {
	t := &Tip{log: log}
	if err := t.open(folder, dir); err != nil {
		t.complain(errors.Join(err, t.Close()))
	}
	return t
}

func (t *Tip) open(folder, dir string) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	name := sha256.Sum256([]byte(dir))
	path := filepath.Join(folder, fmt.Sprintf("baton-%d-%x", os.Geteuid(), name[:12]))
	if t.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600); err != nil {
		return err
	}
	var stat syscall.Stat_t
	fd := int(t.file.Fd())
	if err := errors.Join(syscall.Fstat(fd, &stat), syscall.Flock(fd, syscall.LOCK_EX|syscall.LOCK_NB)); err != nil {
		return fmt.Errorf("locking %s: %w", path, err)
	}
	if int(stat.Uid) != os.Geteuid() || stat.Nlink != 1 {
		return fmt.Errorf("%s is not this user's own", path)
	}
	if stat.Size == 0 {
		return nil
	}
	return binary.Read(t.file, binary.BigEndian, &t.last)
}

func (t *Tip) complain(err error) {
	t.log.Warn("cannot note how far the records have come, so after a restart each route will need both of its other owners", "error", err)
}

// Last returns what the last process noted, or zero.
func (t *Tip) Last() record.Position { return t.last }

// Note takes positions of one run, in any order.
func (t *Tip) Note(p record.Position) {
	if uint64(p.Seq) <= t.noted.Load() {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if uint64(p.Seq) <= t.noted.Load() {
		return
	}
	defer t.noted.Store(uint64(p.Seq))
	if t.file == nil {
		return
	}
	encoded := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(p.Run)), uint64(p.Seq))
	if _, err := t.file.WriteAt(encoded, 0); err != nil {
		// A tip that lags would vouch for a disk that lacks the rest.
		t.complain(errors.Join(err, t.file.Truncate(0), os.Remove(t.file.Name()), t.file.Close()))
		t.file = nil
	}
}

// Close lets the next process have the tip. Nothing may be noted afterwards, so a server leaves this to its exit.
func (t *Tip) Close() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	file := t.file
	t.file = nil
	if file == nil {
		return nil
	}
	return file.Close()
}
