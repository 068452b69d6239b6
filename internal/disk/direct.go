package disk

import (
	"errors"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// A write with a buffer of directBytes or more goes past the page cache, which would cost more to fill and to write
	// back than the device does. Smaller ones stay cached, where their first read finds them.
	directBytes = 128 << 10
	// block is a multiple of every device's sector.
	block       = 4 << 10
	bounceBytes = 8 << 20
)

// direct writes whole blocks of one file straight to the device. Sync must follow, as for any write.
type direct struct {
	open   func() (*os.File, error)
	file   *os.File // nil until the first use
	bounce *sync.Pool
}

// newBouncePool returns the aligned buffers that direct writes are copied through. Go starts large objects on a page.
func newBouncePool() *sync.Pool { return &sync.Pool{New: func() any { return new([bounceBytes]byte) }} }

// openDirect opens a file again. A file system without O_DIRECT, such as an older tmpfs, is written in the usual way.
func openDirect(path string) (*os.File, error) {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err == nil {
		_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT)
	}
	return f, err
}

func isLarge(buffers [][]byte) bool {
	return slices.ContainsFunc(buffers, func(b []byte) bool { return len(b) >= directBytes })
}

// writeAt leaves the partial blocks at both ends to cached, so that no block is ever written both ways.
func (d *direct) writeAt(cached *os.File, off int64, buffers [][]byte) (err error) {
	if d.file == nil {
		if d.file, err = d.open(); err != nil {
			return err
		}
	}
	bounce := d.bounce.Get().(*[bounceBytes]byte)
	defer d.bounce.Put(bounce)
	from := gatherer{rest: buffers}
	head := from.fill(make([]byte, -off&(block-1)))
	for at := off + int64(len(head)); ; at += bounceBytes {
		data := from.fill(bounce[:])
		whole := len(data) &^ (block - 1)
		if _, err := d.file.WriteAt(data[:whole], at); err != nil {
			return err
		}
		if len(data) < bounceBytes {
			_, headErr := cached.WriteAt(head, off)
			_, tailErr := cached.WriteAt(data[whole:], at+int64(whole))
			return errors.Join(headErr, tailErr)
		}
	}
}

func (d *direct) close() error {
	if d.file == nil {
		return nil
	}
	return d.file.Close()
}

// gatherer reads buffers one after another, and leaves them as they are.
type gatherer struct {
	first []byte
	rest  [][]byte
}

// fill returns the part of into that it has filled, which is all of it unless the buffers have run out.
func (g *gatherer) fill(into []byte) []byte {
	n := 0
	for n < len(into) && len(g.first)+len(g.rest) > 0 {
		if len(g.first) == 0 {
			g.first, g.rest = g.rest[0], g.rest[1:]
		}
		copied := copy(into[n:], g.first)
		n, g.first = n+copied, g.first[copied:]
	}
	return into[:n]
}
