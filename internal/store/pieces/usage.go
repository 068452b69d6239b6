package pieces

import (
	"fmt"

	"baton.example/baton/internal/store/disk"
)

// The index says which pages pieces have, in one bitmap for each region. A region that has none has no row.
// So taking or freeing an extent reads and writes a row or two by their keys, however many free extents there are.
const (
	regionPages page = 1 << 10
	// stridePages is how much of the map is searched for free pages at a time.
	stridePages = 256 * regionPages
)

// bitmap has a bit for each page of a region, which is set if the page is used.
type bitmap [regionPages / 8]byte

func regionKey(p page) []byte { return usedTable.number(uint64(p / regionPages)) }

func (b *bitmap) has(p page) bool { return b[p%regionPages/8]&(1<<(p%8)) != 0 }
func (b *bitmap) flip(p page)     { b[p%regionPages/8] ^= 1 << (p % 8) }

func (b *bitmap) decode(value []byte) error {
	if len(value) != len(b) {
		return fmt.Errorf("%w: a map of used pages has %d bytes", ErrCorrupt, len(value))
	}
	copy(b[:], value)
	return nil
}

// mark fails the transaction if any of the pages is so already.
func (t *txn) mark(e extent, used bool) {
	for p := e.Start; p < e.end(); {
		var b bitmap
		key := regionKey(p)
		t.check(t.rows.Get(key, func(value []byte) { t.check(b.decode(value)) }))
		for end := min(e.end(), (p/regionPages+1)*regionPages); p < end; p++ {
			if b.has(p) == used {
				t.check(fmt.Errorf("%w: part of %+v is marked used=%t already", ErrCorrupt, e, used))
				return
			}
			b.flip(p)
		}
		if b == (bitmap{}) {
			t.rows.Delete(key)
		} else {
			t.rows.Set(key, b[:])
		}
	}
}

// freeExtents returns the runs of pages, within an extent, that no piece has.
func freeExtents(rows disk.Rows, within extent) (free []extent, _ error) {
	if within.Pages == 0 {
		return nil, nil
	}
	from := within.Start // the page after the last used one
	var malformed error
	err := rows.Range(regionKey(within.Start), successor(regionKey(within.end()-1)))(func(key, value []byte) bool {
		var b bitmap
		malformed = b.decode(value)
		first := page(firstNumber(key)) * regionPages
		for p, end := max(first, within.Start), min(first+regionPages, within.end()); p < end; p++ {
			if !b.has(p) {
				continue
			}
			if p > from {
				free = append(free, extent{from, p - from})
			}
			if b[p%regionPages/8] == 0xff {
				p = min(p|7, end-1)
			}
			from = p + 1
		}
		return malformed == nil
	})
	if from < within.end() {
		free = append(free, extent{from, within.end() - from})
	}
	if err != nil {
		return nil, err
	}
	return free, malformed
}

// allFree reports whether no piece has any page of the extents.
func allFree(rows disk.Rows, extents ...extent) (bool, error) {
	for _, e := range extents {
		free, err := freeExtents(rows, e)
		if err != nil || totalPages(free) < e.Pages {
			return false, err
		}
	}
	return true, nil
}

// usablePages counts the pages of all files that pieces may take.
func (d *dataFiles) usablePages() (pages page) {
	for n := range d.files {
		pages += d.usable(n).Pages
	}
	return pages
}

// unwritten returns the usable pages of which the file lacks all or part.
func (d *dataFiles) unwritten(n int) extent { return d.beyond(n, d.files[n].least.Load()) }

// beyond returns the usable pages that a file of some size lacks.
func (d *dataFiles) beyond(n int, size int64) extent {
	all := d.usable(n)
	start := min(max(page(n)*d.FilePages+page(size/pageSize), all.Start), all.end())
	return extent{start, all.end() - start}
}
