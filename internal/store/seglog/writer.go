package seglog

import (
	"errors"
	"fmt"

	"baton.example/baton/internal/store/disk"
)

// ErrNoRoom means that Reserve found the device full. Nothing has been lost, and it may be called again.
var ErrNoRoom = errors.New("no room for the log to grow")

const (
	smallGroup    = 16 << 10
	prewriteBytes = 256 << 10
	page          = 4 << 10
)

// Options name a log.
type Options struct {
	Files disk.FS
	Name  string
	// Step is how many bytes to allocate ahead of the writes.
	Step   int64
	Random func() uint64
	// AwaitRoom, if set, is called when the device refuses what it had allocated room for. It returns whether to try again.
	AwaitRoom func() bool
}

// Writer appends to a log, for one task. After any error but ErrNoRoom it must not be used again.
type Writer struct {
	o          Options
	file       disk.File
	salt       salt
	pos        Pos
	allocated  int64
	prewritten int64
	meanGroup  int64 // a moving average, in bytes

	heads   []byte
	buffers [][]byte
}

// Create durably makes an empty log. Recover opens it, at Start.
func Create(o Options) error {
	if err := RemoveUnused(o.Files, o.Name, Start.Segment()); err != nil {
		return err
	}
	w, err := create(o, Start.Segment(), 0)
	if err != nil {
		return err
	}
	return w.Close()
}

func create(o Options, segment uint32, room int64) (*Writer, error) {
	name := FileName(o.Name, segment)
	file, err := o.Files.Create(name)
	if err != nil {
		return nil, noRoom(err)
	}
	w := &Writer{o: o, file: file, salt: salt(o.Random()), pos: At(segment, HeaderSize)}
	if err = w.allocate(room); err == nil {
		err = file.WriteAt(0, segmentHeader(name, w.salt))
	}
	if err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = o.Files.SyncDir()
	}
	if err != nil {
		return nil, errors.Join(noRoom(err), file.Close())
	}
	return w, nil
}

func noRoom(err error) error {
	if errors.Is(err, disk.ErrNoSpace) && !errors.Is(err, ErrNoRoom) {
		return fmt.Errorf("%w: %w", ErrNoRoom, err)
	}
	return err
}

// Pos returns the end of the log.
func (w *Writer) Pos() Pos { return w.pos }

// Reserve makes room for a group of n bytes, in a new segment if this one has reached limit.
func (w *Writer) Reserve(n, limit int64) error {
	if at := w.pos.Offset(); at > HeaderSize && at >= limit {
		return w.roll(n)
	}
	return w.allocate(n)
}

// allocate makes room for n bytes and an end frame.
func (w *Writer) allocate(n int64) error {
	need := w.pos.Offset() + n + FrameOverhead
	if need <= w.allocated {
		return nil
	}
	size := need + w.o.Step
	err := w.file.Allocate(size)
	if errors.Is(err, disk.ErrNoSpace) {
		size = need
		err = w.file.Allocate(size)
	}
	if err == nil {
		w.allocated = size
	}
	return noRoom(err)
}

// roll starts the next segment. It syncs the new file's name first, then the end frame that points to it, and only then may
// frames be written there. So recovery always notices a missing segment, even the last one.
func (w *Writer) roll(room int64) error {
	if err := w.allocate(0); err != nil {
		return err
	}
	next, err := create(w.o, w.pos.Segment()+1, room)
	if err != nil {
		return err
	}
	at := w.pos.Offset()
	err = w.persist(func() error {
		if err := w.file.WriteAt(at, w.salt.appendHeader(nil, at, frameHeader{group: uint32(at), dataLen: endMark})); err != nil {
			return err
		}
		return w.file.Truncate(at + FrameOverhead)
	})
	err = errors.Join(err, w.Close())
	next.meanGroup = w.meanGroup
	*w = *next
	return err
}

// Append writes a group of frames, for which Reserve has made room, and syncs it.
func (w *Writer) Append(group []*Frame) error {
	start := w.pos.Offset()
	heads, buffers, listed := w.heads[:0], w.buffers[:0], 0
	for _, f := range group {
		f.Pos, w.pos = w.pos, w.pos+Pos(f.Size())
		heads = w.salt.appendHeader(heads, f.Pos.Offset(), frameHeader{
			uint32(start), uint32(len(f.Meta)), uint32(f.DataLen), Sum(0, f.Meta), f.DataSum,
		})
		heads = append(heads, f.Meta...)
		if f.DataLen > 0 {
			buffers, listed = append(append(buffers, heads[listed:]), f.Data...), len(heads)
		}
	}
	buffers = append(buffers, heads[listed:])
	defer clear(buffers)
	w.heads, w.buffers = heads, buffers
	w.meanGroup += (w.pos.Offset() - start - w.meanGroup) / 8
	return w.persist(func() error {
		if err := w.file.WriteAt(start, buffers...); err != nil || w.meanGroup > smallGroup {
			return err
		}
		return w.prewrite()
	})
}

// persist writes and syncs, and does both again if the device has no room. The frames stay the same, since some may be there.
func (w *Writer) persist(write func() error) error {
	return disk.Insist(func() bool { return w.o.AwaitRoom != nil && w.o.AwaitRoom() }, func() error {
		if err := write(); err != nil {
			return err
		}
		return w.file.Sync()
	})
}

// prewrite fills the blocks ahead with zeros once the log has reached their end. Syncing a block for the first time
// also updates the file system's own records, which for a small group costs as much as the rest of the sync.
func (w *Writer) prewrite() error {
	at := w.pos.Offset()
	if at < w.prewritten {
		return nil
	}
	// A page at a time, or the kernel would cache them in large units that every later write dirties whole.
	zeros := make([]byte, page)
	w.prewritten = min(at+prewriteBytes, w.allocated)
	for ; at < w.prewritten; at += page - at%page {
		if err := w.file.WriteAt(at, zeros[:min(page-at%page, w.prewritten-at)]); err != nil {
			return err
		}
	}
	return nil
}

// Close closes the open segment.
func (w *Writer) Close() error { return w.file.Close() }
