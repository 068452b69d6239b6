package pieces

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"

	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
	crypt "baton.example/baton/internal/sys/seal"
)

// dataFiles is a disk's pages. File n has those from n × FilePages. The first begins with the label and the log.
type dataFiles struct {
	label
	files   []*dataFile
	buffers *buffer.Pool
	// ahead is how far a file grows beyond a piece, and logged the length in the last synced frame. See length.go.
	ahead  page
	logged atomic.Uint64
	// warnOfHoles is called whenever the file system refuses to punch.
	warnOfHoles func()
	// key is nil in a plain folder. encrypted is the writer's buffer.
	key       *crypt.Key
	encrypted []byte
}

type dataFile struct {
	disk.File
	// direct is the same file, for reads that pass the page cache by. Nothing is written that way.
	direct disk.File
	// dirty is set after a change, and cleared before a sync.
	dirty atomic.Bool
	// least is a size that the file has had. Nothing here ever makes it shorter.
	least atomic.Int64
	// synced is a size that a sync has covered.
	synced atomic.Int64
}

// path is the way that a read takes to the device.
type path bool

const (
	cached path = false
	direct path = true
)

// read goes through the cache after all if the file system does not take the direct read, as for its alignment.
func (f *dataFile) read(b []byte, offset int64, by path) (int, error) {
	if by == direct {
		if n, err := f.direct.ReadAt(b, offset); err == nil || errors.Is(err, disk.ErrIO) {
			return n, err
		}
	}
	return f.ReadAt(b, offset)
}

func (f *dataFile) write(offset, length int64, buffers [][]byte) error {
	err := f.WriteAt(offset, buffers...)
	f.dirty.Store(true)
	for least := f.least.Load(); err == nil && least < offset+length; least = f.least.Load() {
		f.least.CompareAndSwap(least, offset+length)
	}
	return err
}

func (f *dataFile) sync() error {
	size := f.least.Load()
	if err := f.Sync(); err != nil {
		f.dirty.Store(true) // after a refusal for room, the size still needs a sync
		return err
	}
	f.synced.Store(size)
	return nil
}

func dataName(n int) string { return fmt.Sprintf("data-%d", n) }

// open opens the files that exist, and adds as many as the device could fill.
func (d *dataFiles) open(dir disk.FS, capacity int64) error {
	for n := 0; ; n++ {
		f, err := dir.Open(dataName(n))
		if errors.Is(err, fs.ErrNotExist) {
			if n > 0 && (page(n)*d.FilePages).bytes() >= capacity {
				return dir.SyncDir()
			}
			f, err = dir.Create(dataName(n))
		}
		if err != nil {
			return err
		}
		second, err := dir.Open(dataName(n))
		if err != nil {
			return errors.Join(err, f.Close())
		}
		f.NoReadAhead()
		second.NoReadAhead()
		second.BypassCache()
		d.files = append(d.files, &dataFile{File: f, direct: second})
		d.files[n].dirty.Store(true) // the last run may have left writes in the page cache
		size, err := f.Size()
		if err != nil {
			return err
		}
		d.files[n].least.Store(size)
	}
}

func (d *dataFiles) close() (err error) {
	for _, f := range d.files {
		err = errors.Join(err, f.Close(), f.direct.Close())
	}
	return err
}

// usable returns the pages of a file that pieces may take. The last is left out, so that no extent joins two files.
func (d *dataFiles) usable(n int) extent {
	start := max(page(n)*d.FilePages, logStart+d.LogPages)
	return extent{start, page(n+1)*d.FilePages - 1 - start}
}

// written returns the usable pages that lie before the end of a file.
func (d *dataFiles) written(n int) (extent, error) {
	size, err := d.files[n].Size()
	all := d.usable(n)
	end := min(page(n)*d.FilePages+pagesFor(int(size)), all.end())
	return extent{all.Start, max(end, all.Start) - all.Start}, err
}

func (d *dataFiles) locate(p page) (*dataFile, int64) {
	return d.files[p/d.FilePages], (p % d.FilePages).bytes()
}

// read returns what the extents hold.
func (d *dataFiles) read(extents ...extent) ([]byte, error) {
	b := make([]byte, totalPages(extents).bytes())
	return b, d.fill(b, extents, cached)
}

// pagesOf returns where the pages from one number up to another lie, of those that the extents hold.
func pagesOf(extents []extent, from, to page) (part []extent) {
	var first page // of the extent
	for _, e := range extents {
		if start, end := max(from, first), min(to, first+e.Pages); start < end {
			part = append(part, extent{e.Start + start - first, end - start})
		}
		first += e.Pages
	}
	return part
}

// fill reads the extents into b. What lies beyond a file's end reads as zeros.
func (d *dataFiles) fill(b []byte, extents []extent, by path) error {
	for _, e := range extents {
		f, offset := d.locate(e.Start)
		part := b[:e.Pages.bytes()]
		n, err := f.read(part, offset, by)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		clear(part[n:])
		b = b[len(part):]
	}
	return nil
}

// readAround reads an extent, with zeros in place of the pages that the device cannot read.
func (d *dataFiles) readAround(e extent) ([]byte, error) {
	b, err := d.read(e)
	if !errors.Is(err, disk.ErrIO) {
		return b, err
	}
	half := e.Pages / 2
	if half == 0 {
		return make([]byte, pageSize), nil
	}
	lower, lowerErr := d.readAround(extent{e.Start, half})
	upper, upperErr := d.readAround(extent{e.Start + half, e.Pages - half})
	return append(lower, upper...), errors.Join(lowerErr, upperErr)
}

// lacks reports whether the extent's file is gone, or ends before the extent does.
func (d *dataFiles) lacks(e extent) bool {
	if int(e.Start/d.FilePages) >= len(d.files) {
		return true
	}
	f, offset := d.locate(e.Start)
	return offset+e.Pages.bytes() > f.least.Load()
}

// write fills the extents with the buffers, which must be exactly as long.
func (d *dataFiles) write(extents []extent, buffers ...[]byte) error {
	for _, e := range extents {
		var part [][]byte
		part, buffers = cut(buffers, int(e.Pages.bytes()))
		f, offset := d.locate(e.Start)
		if err := f.write(offset, e.Pages.bytes(), part); err != nil {
			return err
		}
	}
	return nil
}

// cut splits buffers after size bytes.
func cut(buffers [][]byte, size int) (before, after [][]byte) {
	for i, b := range buffers {
		if size < len(b) {
			return append(buffers[:i:i], b[:size]), slices.Concat([][]byte{b[size:]}, buffers[i+1:])
		}
		size -= len(b)
	}
	return buffers, nil
}

func (d *dataFiles) punch(e extent) error {
	f, offset := d.locate(e.Start)
	defer f.dirty.Store(true)
	err := f.Punch(offset, e.Pages.bytes())
	if errors.Is(err, disk.ErrNoHoles) {
		d.warnOfHoles()
		return d.zero(e)
	}
	return err
}

// zero erases pages where holes cannot be punched. It leaves alone those that are zeros, which may have no blocks.
func (d *dataFiles) zero(e extent) error {
	for at := e.Start; at < e.end(); at += scanPages {
		part := extent{at, min(scanPages, e.end()-at)}
		b, err := d.readAround(part)
		part.Pages = pagesFor(len(bytes.TrimRight(b, "\x00")))
		if err == nil && part.Pages > 0 {
			b = b[:part.Pages.bytes()]
			clear(b)
			err = d.write([]extent{part}, b)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *dataFiles) renew(extents []extent) error {
	for _, e := range extents {
		f, offset := d.locate(e.Start)
		if err := f.Renew(offset, e.Pages.bytes()); err != nil {
			return err
		}
	}
	return nil
}

// uncacheLog follows the log's being written or read whole. The page cache holds that in large folios, and would count
// each frame as a write of a whole one.
func (d *dataFiles) uncacheLog() { d.files[0].Uncache(0, (logStart + d.LogPages).bytes()) }

// sync has one caller at a time, since the kernel reports a failure to only one of several.
func (d *dataFiles) sync(rt env.Runtime) error {
	dirty := slices.DeleteFunc(slices.Clone(d.files), func(f *dataFile) bool { return !f.dirty.Swap(false) })
	if len(dirty) == 1 {
		return dirty[0].sync()
	}
	results := env.NewMailbox[error](rt)
	for _, f := range dirty {
		rt.Go(func() { results.Put(f.sync()) })
	}
	var failures error
	for range dirty {
		err, _ := results.Take(env.Forever)
		failures = errors.Join(failures, err)
	}
	return failures
}

func (d *dataFiles) anyDirty() bool {
	return slices.ContainsFunc(d.files, func(f *dataFile) bool { return f.dirty.Load() })
}
