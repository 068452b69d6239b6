package pieces

import (
	"fmt"
	"slices"
)

// A power loss can undo a file's growth, and a cut can take acknowledged pieces. One rule tells the two apart:
// each frame records a length of the files that was synced before the frame was written, and names no page beyond that
// length. So files that are shorter than the last frame says have been cut.
//
// The files grow ahead of their pieces, by a hole, so the syncs of earlier commits cover the length. No piece reaches a
// file's end, so no piece that is written after a cut restores the length.

// lengthenFor comes before a write to some extents. Only the writer calls it.
func (d *dataFiles) lengthenFor(extents ...extent) error {
	for _, e := range extents {
		short := d.lacks(extent{e.Start, e.Pages + d.ahead/2 + 1})
		// Only a length that the log lacks could hide a cut.
		if short || d.logged.Load() != uint64(d.length()) {
			if err := d.check(); err != nil {
				return err
			}
		}
		if !short {
			continue
		}
		f, offset := d.locate(e.Start)
		if err := f.grow(min(offset+(e.Pages+d.ahead).bytes(), d.FilePages.bytes())); err != nil {
			return err
		}
	}
	return nil
}

// lengthenIfEmpty adds a blank page after the log. Every frame then records some length, so a cut within the log shows.
func (v *volume) lengthenIfEmpty() error {
	if err := v.data.files[0].grow((v.data.usable(0).Start + 1).bytes()); err != nil {
		return err
	}
	return v.data.sync(v.rt)
}

func (f *dataFile) grow(size int64) error {
	if size <= f.least.Load() {
		return nil
	}
	if err := f.Truncate(size); err != nil {
		return err
	}
	f.least.Store(size)
	f.dirty.Store(true)
	return nil
}

// inTail reports whether an extent may lie beyond the last piece of its file.
func (d *dataFiles) inTail(e extent) bool { return d.lacks(extent{e.Start, e.Pages + d.ahead}) }

// outruns reports whether an op names a page beyond its file's synced length, as in a burst of puts.
func (d *dataFiles) outruns(o op) bool {
	return o.Kind == opPut && slices.ContainsFunc(o.Row.Extents, func(e extent) bool {
		f, offset := d.locate(e.Start)
		return offset+e.Pages.bytes() > f.synced.Load()
	})
}

// length returns the pages that the files have for pieces, and syncedLength those that a power loss would leave.
func (d *dataFiles) length() page {
	return d.lengthBy(func(f *dataFile) int64 { return f.least.Load() })
}

func (d *dataFiles) syncedLength() page {
	return d.lengthBy(func(f *dataFile) int64 { return f.synced.Load() })
}

func (d *dataFiles) lengthBy(size func(*dataFile) int64) (pages page) {
	for n, f := range d.files {
		pages += d.usable(n).Pages - d.beyond(n, size(f)).Pages
	}
	return pages
}

// checkLength fails with ErrCorrupt if a file has been cut. Later writes may have left a hole in place of any piece,
// so the index is rebuilt, and that ends the disk's history.
func (v *volume) checkLength(last frame) error {
	whole, err := v.data.length() >= last.Written, error(nil)
	if !last.LengthSynced && !v.tipShows(last) {
		whole, err = v.endsAfterPieces(last.Ops)
	} else if whole || !last.LengthSynced { // one file's growth could make up for another's cut
		whole, err = v.endsAfterPieces(nil)
	}
	if err == nil && !whole {
		return fmt.Errorf("%w: a data file has been cut short", ErrCorrupt)
	}
	return err
}

// endsAfterPieces reports whether the files reach beyond every piece, but for those of some puts.
// Before format 5, a power loss could undo the growth for the last frame's puts.
func (v *volume) endsAfterPieces(excused []op) (bool, error) {
	beyond := newExtentSet()
	for n := range v.state.Files {
		beyond.include(v.data.unwritten(n))
	}
	for _, o := range excused {
		if o.Kind != opPut {
			continue
		}
		for _, e := range o.Row.Extents {
			beyond.exclude(e)
		}
	}
	return allFree(v.index, beyond.byStart.Items()...)
}
