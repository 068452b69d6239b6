package host

import (
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/tip"
)

// Tip is the real server.Tip. It stays locked until the process exits.
type Tip struct {
	file, ceiling *tip.File

	mu    sync.Mutex    // orders the writes
	noted atomic.Uint64 // a record.Seq
}

// OpenTip returns the tip of the records in a directory.
func OpenTip(dir string, log *slog.Logger) *Tip {
	return &Tip{file: tip.Open(dir, log), ceiling: tip.Open(filepath.Join(dir, "proposals"), log)}
}

// Last returns what an earlier process noted last, or zero.
func (t *Tip) Last() record.Position {
	return record.Position{Run: record.Run(t.file.Last().Run), Seq: record.Seq(t.file.Last().Step)}
}

// Note takes positions of one run, in any order.
func (t *Tip) Note(p record.Position) {
	seq := uint64(p.Seq)
	if seq <= t.noted.Load() {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if seq > t.noted.Load() {
		t.file.Set(tip.Mark{Run: uint64(p.Run), Step: seq})
		t.noted.Store(seq)
	}
}

// LastCeiling returns what an earlier process gave NoteCeiling last, or zeros.
func (t *Tip) LastCeiling() (record.Run, uint64) {
	return record.Run(t.ceiling.Last().Run), t.ceiling.Last().Step
}

// NoteCeiling replaces the ceiling.
func (t *Tip) NoteCeiling(run record.Run, counter uint64) {
	t.ceiling.Set(tip.Mark{Run: uint64(run), Step: counter})
}
