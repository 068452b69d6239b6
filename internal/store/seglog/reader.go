package seglog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"baton.example/baton/internal/store/disk"
)

const (
	readAhead = 16 << 10
	stride    = 1 << 20 // how much of a long run of bytes is held at once
)

// errNoFrame means that the bytes at an offset are not a whole, sound frame.
var errNoFrame = errors.New("no frame")

// Reader parses one segment.
type Reader struct {
	// blanked is what Blank has written since the last Sync that succeeded.
	blanked    []span
	syncFailed bool

	file    disk.File
	name    string
	segment uint32
	size    int64
	salt    salt

	window   []byte
	windowAt int64
}

func openRaw(files disk.FS, log string, segment uint32) (*Reader, error) {
	r := &Reader{name: FileName(log, segment), segment: segment}
	var err error
	if r.file, err = files.Open(r.name); err != nil {
		return nil, err
	}
	if r.size, err = r.file.Size(); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// OpenReader opens a segment that must exist.
func OpenReader(files disk.FS, log string, segment uint32) (*Reader, error) {
	r, err := openRaw(files, log, segment)
	if err != nil {
		return nil, Damage(err)
	}
	header, err := r.bytes(0, HeaderSize)
	if errors.Is(err, errNoFrame) {
		err = r.corrupt(0, "the header is cut short")
	} else if err == nil {
		r.salt, err = parseSegmentHeader(r.name, header)
	}
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// Damage marks as corruption the errors which say that synced bytes are gone. A read that the device fails does not.
func Damage(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: %w", disk.ErrCorrupt, err)
	}
	return err
}

// Close closes the segment.
func (r *Reader) Close() error { return r.file.Close() }

// Frames yields the frames of a segment that has ended, until yield returns false. It does not read their data.
// A frame that has been blanked has no Meta, and only its Pos means anything.
func (r *Reader) Frames(yield func(Frame) bool) error {
	for at := int64(HeaderSize); ; {
		f, h, err := r.frame(at)
		if errors.Is(err, errNoFrame) && len(f.Meta) > 0 && isZero(f.Meta) {
			f.Meta, err = nil, nil
		}
		if errors.Is(err, errNoFrame) {
			return r.corrupt(at, "bad frame")
		} else if err != nil || h.isEnd() || !yield(f) {
			return err
		}
		at += h.size()
	}
}

func (r *Reader) corrupt(at int64, what string) error {
	return fmt.Errorf("%w: %s at offset %d: %s", disk.ErrCorrupt, r.name, at, what)
}

// bytes returns n bytes, which are valid until the next call.
func (r *Reader) bytes(at, n int64) ([]byte, error) {
	if at+n > r.size {
		return nil, errNoFrame
	}
	if at < r.windowAt || at+n > r.windowAt+int64(len(r.window)) {
		want := min(max(n, readAhead), r.size-at)
		if int64(cap(r.window)) < want {
			r.window = make([]byte, want)
		}
		r.window, r.windowAt = r.window[:want], at
		if _, err := r.file.ReadAt(r.window, at); err != nil {
			r.window = nil
			return nil, Damage(err)
		}
	}
	return r.window[at-r.windowAt:][:n], nil
}

// each passes the bytes in [from, to) to f, a stride at a time.
func (r *Reader) each(from, to int64, f func(at int64, b []byte) error) error {
	for at := from; at < to; at += stride {
		b, err := r.bytes(at, min(stride, to-at))
		if err == nil {
			err = f(at, b)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// header reads the header of the frame at an offset.
func (r *Reader) header(at int64) (frameHeader, error) {
	b, err := r.bytes(at, FrameOverhead)
	if err != nil {
		return frameHeader{}, err
	}
	h, ok := r.salt.parseHeader(b, at)
	if !ok || at+h.size() > r.size {
		return h, errNoFrame
	}
	return h, nil
}

// frame reads the header and the meta of the frame at an offset.
func (r *Reader) frame(at int64) (Frame, frameHeader, error) {
	h, err := r.header(at)
	if err != nil || h.isEnd() {
		return Frame{}, h, err
	}
	meta, err := r.bytes(at+FrameOverhead, int64(h.metaLen))
	if err == nil && Sum(0, meta) != h.metaSum {
		err = errNoFrame
	}
	return Frame{Meta: bytes.Clone(meta), DataLen: int(h.dataLen), Pos: At(r.segment, at)}, h, err
}

// wholeFrame is frame with the data checked too.
func (r *Reader) wholeFrame(at int64) (Frame, frameHeader, error) {
	f, h, err := r.frame(at)
	if err != nil || h.isEnd() {
		return f, h, err
	}
	var sum uint32
	err = r.each(f.DataPos().Offset(), f.End().Offset(), func(_ int64, b []byte) error {
		sum = Sum(sum, b)
		return nil
	})
	if err == nil && sum != h.dataSum {
		err = errNoFrame
	}
	return f, h, err
}

// wasSynced reports whether some later frame proves that the byte at an offset was synced.
func (r *Reader) wasSynced(offset int64) (bool, error) {
	for at := offset + 1; at+FrameOverhead <= r.size; at += stride {
		b, err := r.bytes(at, min(stride+FrameOverhead, r.size-at))
		if err != nil {
			return false, err
		}
		if isZero(b) {
			continue
		}
		for i := 0; i+FrameOverhead <= len(b); i++ {
			if h, ok := r.salt.parseHeader(b[i:], at+int64(i)); ok && int64(h.group) > offset {
				return true, nil
			}
		}
	}
	return false, nil
}

func isZero(b []byte) bool { return bytes.Count(b, []byte{0}) == len(b) }
