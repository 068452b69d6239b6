package pieces

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"
)

// extentSet is a set of pages, kept as extents of which no two touch.
type extentSet struct {
	byStart *btree.BTreeG[extent]
	bySize  *btree.BTreeG[extent]
	pages   page
	// onChange, if set, is told of each extent that comes or goes.
	onChange func(e extent, present bool)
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
	if s.onChange != nil {
		s.onChange(e, true)
	}
}

func (s *extentSet) delete(e extent) {
	s.byStart.Delete(e)
	s.bySize.Delete(e)
	s.pages -= e.Pages
	if s.onChange != nil {
		s.onChange(e, false)
	}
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

// take removes so many pages, in at most limit extents, or returns nil. It takes the largest extents whole until one
// is enough for the rest, and cuts the rest from the smallest such one.
func (s *extentSet) take(pages page, limit int) (taken []extent) {
	for len(taken) < limit && pages <= s.pages {
		if fit, ok := first(s.bySize.Ascend, extent{Pages: pages}); ok {
			fit.Pages = pages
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

func (s *extentSet) hasAll(extents []extent) bool {
	return !slices.ContainsFunc(extents, func(e extent) bool {
		_, has := s.around(e)
		return !has
	})
}
