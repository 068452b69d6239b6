package pieces

import (
	"cmp"

	"github.com/tidwall/btree"
)

// extentSet is a set of pages, kept as extents of which no two touch.
type extentSet struct {
	byStart *btree.BTreeG[extent]
	bySize  *btree.BTreeG[extent]
	pages   page
}

func newExtentSet() *extentSet {
	options := btree.Options{NoLocks: true}
	return &extentSet{
		byStart: btree.NewBTreeGOptions(func(a, b extent) bool { return a.Start < b.Start }, options),
		bySize: btree.NewBTreeGOptions(func(a, b extent) bool {
			return cmp.Or(cmp.Compare(a.Pages, b.Pages), cmp.Compare(a.Start, b.Start)) < 0
		}, options),
	}
}

func (s *extentSet) insert(e extent) {
	if e.Pages == 0 {
		return
	}
	s.byStart.Set(e)
	s.bySize.Set(e)
	s.pages += e.Pages
}

func (s *extentSet) delete(e extent) {
	s.byStart.Delete(e)
	s.bySize.Delete(e)
	s.pages -= e.Pages
}

// first returns the extent at which a walk from pivot begins.
func first(walk func(extent, func(extent) bool), pivot extent) (found extent, ok bool) {
	walk(pivot, func(e extent) bool {
		found, ok = e, true
		return false
	})
	return found, ok
}

// add reports false, and changes nothing, if the set has any page of e already.
func (s *extentSet) add(e extent) bool {
	before, hasBefore := first(s.byStart.Descend, extent{Start: e.end() - 1})
	if hasBefore && before.end() > e.Start {
		return false
	}
	if after, ok := s.byStart.Get(extent{Start: e.end()}); ok {
		s.delete(after)
		e.Pages += after.Pages
	}
	if hasBefore && before.end() == e.Start {
		s.delete(before)
		e = extent{before.Start, before.Pages + e.Pages}
	}
	s.insert(e)
	return true
}

// around returns the extent that has all of e.
func (s *extentSet) around(e extent) (extent, bool) {
	outer, ok := first(s.byStart.Descend, e)
	return outer, ok && outer.end() >= e.end()
}

// remove reports false, and changes nothing, unless the set has all of e.
func (s *extentSet) remove(e extent) bool {
	outer, ok := s.around(e)
	if ok {
		s.delete(outer)
		s.insert(extent{outer.Start, e.Start - outer.Start})
		s.insert(extent{e.end(), outer.end() - e.end()})
	}
	return ok
}

// next returns the first part of the set that is at or after a page.
func (s *extentSet) next(from page) (extent, bool) {
	if e, ok := s.around(extent{from, 1}); ok {
		return extent{from, e.end() - from}, true
	}
	return first(s.byStart.Ascend, extent{Start: from})
}

// fit returns the beginning of the smallest extent that has so many pages.
func (s *extentSet) fit(pages page) (extent, bool) {
	e, ok := first(s.bySize.Ascend, extent{Pages: pages})
	return extent{e.Start, pages}, ok
}

// take removes so many pages, in at most limit extents, or returns nil. It takes the largest extents whole until one
// is enough for the rest, and cuts the rest from the smallest such one.
func (s *extentSet) take(pages page, limit int) (taken []extent) {
	for len(taken) < limit && pages <= s.pages {
		if fit, ok := s.fit(pages); ok {
			s.remove(fit)
			return append(taken, fit)
		}
		largest, _ := s.bySize.Max()
		s.delete(largest)
		taken, pages = append(taken, largest), pages-largest.Pages
	}
	for _, e := range taken {
		s.add(e)
	}
	return nil
}

// outside returns the parts of e that the set does not have.
func (s *extentSet) outside(e extent) (parts []extent) {
	for from := e.Start; from < e.end(); {
		in, found := s.next(from)
		if !found || in.Start >= e.end() {
			return append(parts, extent{from, e.end() - from})
		}
		if in.Start > from {
			parts = append(parts, extent{from, in.Start - from})
		}
		from = in.end()
	}
	return parts
}

// include adds the parts of e that the set does not have.
func (s *extentSet) include(e extent) {
	for _, part := range s.outside(e) {
		s.add(part)
	}
}

// exclude removes the parts of e that the set has.
func (s *extentSet) exclude(e extent) {
	s.include(e)
	s.remove(e)
}

func (s *extentSet) count() int { return s.byStart.Len() }
