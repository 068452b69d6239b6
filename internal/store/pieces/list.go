package pieces

import (
	"maps"
	"slices"

	"baton.example/baton/internal/proto/record"
)

// MaxPage is the most that a listing returns at a time, whatever its limit. A limit below 1 counts as 1.
const MaxPage = 4096

func pageLimit(limit int) int { return min(max(limit, 1), MaxPage) }

// Arrivals is a page of the pieces that a group still holds, in their order of arrival.
type Arrivals struct {
	IDs []record.BlobID
	// Next is where to go on from. If More is false, it was the group's Head during the call.
	Next record.Position
	More bool
}

// Since returns the pieces that arrived after a position, or from the start if that is zero.
// A piece that was dropped or lost and then put again has arrived again, and so has one that moved to another disk.
// It fails with ErrVoid unless the group provably has had every arrival here up to that position.
func (s *Store) Since(g record.GroupID, after record.Position, limit int) (Arrivals, error) {
	return wholly(s, g, func(all parts) (page Arrivals, err error) {
		i, from := all.locate(g, after)
		if i < 0 {
			return page, ErrVoid
		}
		for ; i < len(all) && err == nil && len(page.IDs) == 0 && !page.More; i++ {
			p := all[i]
			page, err = p.since(g, from, pageLimit(limit))
			page.Next, from = p.masked(page.Next), record.Position{}
		}
		page.More = page.More || i < len(all)
		return page, err
	})
}

// Continues reports whether Since would accept a position that is not zero. It does not block.
func (s *Store) Continues(g record.GroupID, p record.Position) bool {
	all, lost := s.partsOf(g)
	i, _ := all.locate(g, p)
	return lost == nil && i >= 0 && p != record.Position{}
}

// locate returns the part that a position is in, or -1, and the position as that part knows it.
func (all parts) locate(g record.GroupID, at record.Position) (int, record.Position) {
	if at == (record.Position{}) {
		return 0, at
	}
	for i, p := range all {
		if own := p.masked(at); p.continues(g, own) {
			return i, own
		}
	}
	return -1, at
}

func (g groupRow) continues(runs record.Runs, p record.Position) bool {
	return g.Born <= p.Seq && runs.Continues(p, g.Head)
}

// Entry is what the index knows of a piece.
type Entry struct {
	ID     record.BlobID
	Bucket record.BucketID
	Size   int
}

// List returns a group's pieces with ids above after, in order, and so by era. It reads only the index.
// The zero id starts a listing, and an empty page ends it.
func (s *Store) List(g record.GroupID, after record.BlobID, limit int) ([]Entry, error) {
	list := func(v *volume) ([]Entry, error) { return v.list(g, after, pageLimit(limit)) }
	return merged(s, g, pageLimit(limit), list, func(a, b Entry) int { return a.ID.Compare(b.ID) })
}

// merged joins a page of each part into one.
func merged[T any](s *Store, g record.GroupID, limit int, list func(*volume) ([]T, error), compare func(a, b T) int) ([]T, error) {
	return wholly(s, g, func(all parts) (page []T, _ error) {
		for _, p := range all {
			more, err := list(p.volume)
			if err != nil {
				return nil, err
			}
			page = append(page, more...)
		}
		slices.SortFunc(page, compare)
		page = slices.CompactFunc(page, func(a, b T) bool { return compare(a, b) == 0 })
		return page[:min(len(page), limit)], nil
	})
}

// ListKeys is List with the keys. The index has no names, so it reads a page of the disk for each piece.
func (s *Store) ListKeys(g record.GroupID, after record.BlobID, limit int) (infos []Info, _ error) {
	for len(infos) == 0 {
		page, err := s.List(g, after, limit)
		if err != nil || len(page) == 0 {
			return nil, err
		}
		for _, e := range page {
			info, err := s.Stat(e.ID)
			if err == nil {
				infos = append(infos, info)
			} else if !isGone(err) {
				return nil, err
			}
			after = e.ID
		}
	}
	return infos, nil
}

// Lost is List for the pieces that were found damaged, and have not been put or dropped since.
// A piece that was being put at a power loss may be among them.
func (s *Store) Lost(g record.GroupID, after record.BlobID, limit int) ([]record.BlobID, error) {
	list := func(v *volume) ([]record.BlobID, error) { return v.lost(g, after, pageLimit(limit)) }
	return merged(s, g, pageLimit(limit), list, record.BlobID.Compare)
}

func (v *volume) lost(g record.GroupID, after record.BlobID, limit int) ([]record.BlobID, error) {
	return serve(v, func() (ids []record.BlobID, _ error) {
		view := v.view(g)
		from, to := view.idsAfter(lostTable, after)
		err := v.index.Range(from, to)(func(key, _ []byte) bool {
			if id := idOf(key); view.drops[id] == 0 {
				ids = append(ids, id)
			}
			return len(ids) < limit
		})
		return ids, v.checked(err)
	})
}

// groupView is a group as a listing finds it. If it is not held, Born is 0, under which the index has no rows.
type groupView struct {
	groupRow
	runs  record.Runs
	drops map[record.BlobID]int
}

func (v *volume) view(g record.GroupID) groupView {
	v.mu.Lock()
	defer v.mu.Unlock()
	row, _ := v.shown(g)
	return groupView{row, v.runs, maps.Clone(v.queue.drops(g))}
}

func (g groupView) idsAfter(t table, after record.BlobID) (from, to []byte) {
	return successor(t.piece(g.Born, after)), t.of(g.Born + 1)
}

func (v *volume) list(g record.GroupID, after record.BlobID, limit int) ([]Entry, error) {
	return serve(v, func() (entries []Entry, _ error) {
		view := v.view(g)
		from, to := view.idsAfter(pieceTable, after)
		err := scanRows(v.index, from, to, func(key []byte, row pieceRow) bool {
			if id := idOf(key); view.drops[id] == 0 {
				entries = append(entries, Entry{ID: id, Bucket: row.Bucket, Size: row.Size})
			}
			return len(entries) < limit
		})
		return entries, v.checked(err)
	})
}

func (v *volume) since(g record.GroupID, after record.Position, limit int) (Arrivals, error) {
	if page, answered := v.sinceInMemory(g, after, limit); answered {
		return page, nil
	}
	return serve(v, func() (Arrivals, error) { return v.sinceInIndex(g, after, limit) })
}

func (v *volume) sinceInIndex(g record.GroupID, after record.Position, limit int) (Arrivals, error) {
	view := v.view(g)
	held := view.Born != 0
	if after != (record.Position{}) && (!held || !view.continues(view.runs, after)) {
		return Arrivals{}, ErrVoid
	}
	if !held {
		return Arrivals{}, nil
	}
	page := Arrivals{Next: record.Position{Run: view.runs.Current(), Seq: view.Head}}
	if after.Seq >= view.Head {
		return page, nil
	}
	err := v.index.Range(arrivalKey(view.Born, after.Seq+1), arrivalKey(view.Born, view.Head+1))(func(key, value []byte) bool {
		return page.add(arrival{record.Seq(secondNumber(key)), record.BlobID(value)}, view.drops, limit)
	})
	return page, v.checked(err)
}

// add passes over a piece that is being dropped. If the page is full, it ends the page and reports false.
func (page *Arrivals) add(a arrival, drops map[record.BlobID]int, limit int) bool {
	if len(page.IDs) == limit {
		page.Next.Seq, page.More = a.seq-1, true
		return false
	}
	if drops[a.id] == 0 {
		page.IDs = append(page.IDs, a.id)
	}
	return true
}
