package disk

import (
	"bytes"
	"cmp"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
)

// sector is the unit in which a power loss tears a write. It is small, so that small writes tear too.
const sector = 64

// inode is the content of a file in memory.
type inode struct {
	cached []byte // what a process reads
	synced []byte // what the device holds
	dirty  []write
	writes int          // how many there have been
	holes  map[int]bool // the pages that have been punched, and take no space
	bad    []int        // the offsets that cannot be read until they are written
}

type extent struct{ from, to int }

func (e extent) has(at int) bool { return e.from <= at && at < e.to }

func (n *inode) isBad(e extent) bool { return slices.ContainsFunc(n.bad, e.has) }

// write is a change that no sync has covered.
type write struct {
	extent
	number int
	// replaced is what it overwrote, if that was not synced either. The kernel may have written that back in between.
	replaced []byte
}

// noteWrite comes before the change itself.
func (n *inode) noteWrite(e extent) {
	n.bad = slices.DeleteFunc(n.bad, e.has)
	n.writes++
	w := write{extent: e, number: n.writes}
	if to := min(e.to, n.syncedLen()); e.from < to && !bytes.Equal(n.cached[e.from:to], n.synced[e.from:to]) {
		w.replaced = slices.Clone(n.cached[e.from:to])
	}
	n.dirty = append(n.dirty, w)
}

func (n *inode) clone() *inode {
	return &inode{slices.Clone(n.cached), slices.Clone(n.synced), slices.Clone(n.dirty), n.writes, maps.Clone(n.holes), slices.Clone(n.bad)}
}

// used returns the bytes that the file takes of its disk.
func (n *inode) used() int64 { return int64(len(n.cached) - len(n.holes)*PageSize) }

// holesIn returns the holes that a write to e would fill.
func (n *inode) holesIn(e extent) (pages []int) {
	for page := e.from / PageSize; len(n.holes) > 0 && page*PageSize < e.to; page++ {
		if n.holes[page] {
			pages = append(pages, page)
		}
	}
	return pages
}

// noteHoles makes holes of the whole pages within e.
func (n *inode) noteHoles(e extent) {
	if n.holes == nil {
		n.holes = map[int]bool{}
	}
	for page := (e.from + PageSize - 1) / PageSize; page < e.to/PageSize; page++ {
		n.holes[page] = true
	}
}

// forgetFalseHoles follows a truncation, or a power loss that may have undone a punch.
func (n *inode) forgetFalseHoles() {
	var zeros [PageSize]byte
	maps.DeleteFunc(n.holes, func(page int, _ bool) bool {
		return page*PageSize > len(n.cached) || !bytes.HasPrefix(n.cached[page*PageSize:], zeros[:])
	})
}

func (n *inode) syncedLen() int { return min(len(n.cached), len(n.synced)) }

func resized(b []byte, size int) []byte {
	if size <= len(b) {
		return b[:size]
	}
	return append(b, make([]byte, size-len(b))...)
}

// store copies an extent from the page cache to the device, as far as both reach.
func (n *inode) store(e extent) {
	if to := min(e.to, n.syncedLen()); e.from < to {
		copy(n.synced[e.from:to], n.cached[e.from:to])
	}
}

func (n *inode) losePower(r *rand.Rand) {
	if r.IntN(2) == 0 {
		n.synced = resized(n.synced, len(n.cached))
	}
	for _, e := range n.dirty {
		if e.replaced != nil && e.from < len(n.synced) && r.IntN(2) == 0 {
			copy(n.synced[e.from:], e.replaced)
		}
		kept := r.IntN(3) // in halves: none, some or all of the sectors
		for at := e.from / sector * sector; at < e.to; at += sector {
			if r.IntN(2) < kept {
				n.store(extent{max(at, e.from), min(at+sector, e.to)})
			}
		}
	}
	n.cached, n.dirty = slices.Clone(n.synced), nil
	n.forgetFalseHoles()
}

type memFile struct {
	mount *mount
	inode *inode
}

func (f memFile) ReadAt(b []byte, off int64) (n int, err error) {
	err = f.mount.do(func(*Mem) error {
		if f.inode.isBad(extent{int(off), int(off) + len(b)}) {
			return ErrIO
		}
		if n = copy(b, f.inode.cached[min(int(off), len(f.inode.cached)):]); n < len(b) {
			return io.EOF
		}
		return nil
	})
	return n, err
}

func (f memFile) WriteAt(off int64, buffers ...[]byte) error {
	return f.mount.do(func(m *Mem) error {
		if err := m.refusal(); err != nil {
			return err
		}
		e := extent{int(off), int(off)}
		for _, b := range buffers {
			e.to += len(b)
		}
		holes := f.inode.holesIn(e)
		if len(holes) > 0 && int64(len(holes)*PageSize) > m.free() {
			return ErrNoSpace
		}
		if err := f.grow(m, e.to); err != nil {
			return err
		}
		for _, page := range holes {
			delete(f.inode.holes, page)
		}
		f.inode.noteWrite(e)
		for _, b := range buffers {
			off += int64(copy(f.inode.cached[off:], b))
		}
		return nil
	})
}

func (f memFile) grow(m *Mem, size int) error {
	if more := size - len(f.inode.cached); more > 0 {
		if int64(more) > m.free() {
			return ErrNoSpace
		}
		f.inode.cached = resized(f.inode.cached, size)
	}
	return nil
}

func (f memFile) Allocate(size int64) error {
	return f.mount.do(func(m *Mem) error { return f.grow(m, int(size)) })
}

func (f memFile) Punch(off, length int64) error {
	return f.mount.do(func(m *Mem) error {
		if err := cmp.Or(m.punchErr, m.refusal()); err != nil {
			return err
		}
		n := f.inode
		e := extent{min(int(off), len(n.cached)), min(int(off+length), len(n.cached))}
		n.noteWrite(e)
		clear(n.cached[e.from:e.to])
		n.noteHoles(e)
		return nil
	})
}

func (f memFile) Truncate(size int64) error {
	return f.mount.do(func(*Mem) error {
		f.inode.noteWrite(extent{int(size), len(f.inode.cached)})
		f.inode.noteHoles(extent{len(f.inode.cached), int(size)})
		f.inode.cached = resized(f.inode.cached, int(size))
		f.inode.forgetFalseHoles()
		return nil
	})
}

func (f memFile) Size() (size int64, err error) {
	err = f.mount.do(func(*Mem) error {
		size = int64(len(f.inode.cached))
		return nil
	})
	return size, err
}

func (f memFile) SizeInPlace() (size int64, err error) {
	err = f.mount.do(func(m *Mem) error {
		size = int64(len(f.inode.cached))
		for _, n := range m.names {
			if n == f.inode {
				return nil
			}
		}
		return fs.ErrNotExist
	})
	return size, err
}

// Sync covers the writes that came before it began, and not those that come while it waits.
func (f memFile) Sync() error {
	n := f.inode
	var covered int
	f.mount.disk.locked(func() { covered = n.writes })
	return f.mount.sync(func(m *Mem) error {
		if m.failSync {
			m.failSync, n.dirty = false, nil
			return ErrIO
		}
		if len(n.dirty) > 0 && m.refusal() != nil {
			n.dirty = nil
			return ErrNoSpace
		}
		n.synced = resized(n.synced, len(n.cached))
		for len(n.dirty) > 0 && n.dirty[0].number <= covered {
			n.store(n.dirty[0].extent)
			n.dirty = n.dirty[1:]
		}
		return nil
	})
}

func (f memFile) Renew(_, _ int64) error { return nil }
func (f memFile) Uncache(_, _ int64)     {}
func (f memFile) NoReadAhead()           {}
func (f memFile) BypassCache()           {}
func (f memFile) MissesCache(int64) bool { return true }
func (f memFile) Close() error           { return nil }
