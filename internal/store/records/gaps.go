package records

import (
	"math"
	"sync"

	"github.com/tidwall/btree"

	"baton.example/baton/internal/proto/record"
)

// maxGaps bounds the gaps that a store remembers. It forgets them all when it has that many.
const maxGaps = 8192

// gap is a range of one bucket's names, [from, to), in which every entry is dead. Crossing it took long,
// because of tombstones or of rows that the index has deleted and not yet compacted.
type gap struct {
	bucket     record.BucketID
	from, to   string
	tombstones bool // it may hold some
}

// knownGaps keeps apart the gaps between files, which may hold delete markers, and those between versions.
type knownGaps struct{ ofFiles, ofVersions gaps }

func (g *knownGaps) cut(k record.Key) {
	g.ofFiles.cut(k)
	g.ofVersions.cut(k)
}

// gaps holds disjoint gaps in memory. A change to an entry takes its name out of them before it can be read.
type gaps struct {
	mu   sync.Mutex
	tree *btree.BTreeG[gap] // in order of their ends
}

func gapEndsFirst(a, b gap) bool {
	return record.Key{Bucket: a.bucket, Name: a.to}.Compare(record.Key{Bucket: b.bucket, Name: b.to}) < 0
}

// next returns the first gap of the key's bucket that ends above the key.
func (g *gaps) next(k record.Key) (gap, bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.nextLocked(k)
}

func (g *gaps) nextLocked(k record.Key) (found gap, ok bool) {
	if g.tree == nil {
		return gap{}, false
	}
	g.tree.Ascend(gap{bucket: k.Bucket, to: k.Name}, func(x gap) bool {
		found, ok = x, x.bucket == k.Bucket && x.to > k.Name
		return x.bucket == k.Bucket && !ok
	})
	return found, ok
}

// add joins a gap with those that it overlaps, and cuts out the keys that have changed since it was read.
func (g *gaps) add(added gap, changed []record.Key) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for start := (record.Key{Bucket: added.bucket, Name: added.from}); ; {
		old, ok := g.nextLocked(start)
		if !ok || old.from > added.to {
			break
		}
		g.tree.Delete(old)
		added = gap{added.bucket, min(added.from, old.from), max(added.to, old.to), added.tombstones || old.tombstones}
	}
	g.set(added)
	for _, k := range changed {
		g.cutLocked(k)
	}
}

func (g *gaps) set(added gap) {
	if added.from >= added.to {
		return
	}
	if g.tree == nil || g.tree.Len() >= maxGaps {
		g.tree = btree.NewBTreeGOptions(gapEndsFirst, btree.Options{NoLocks: true})
	}
	g.tree.Set(added)
}

// cut takes one name out of its gap, if it is in one.
func (g *gaps) cut(k record.Key) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.cutLocked(k)
}

func (g *gaps) cutLocked(k record.Key) {
	old, ok := g.nextLocked(k)
	if !ok || old.from > k.Name {
		return
	}
	g.tree.Delete(old)
	g.set(gap{k.Bucket, old.from, k.Name, old.tombstones})
	g.set(gap{k.Bucket, k.Next().Name, old.to, old.tombstones})
}

// rememberGaps keeps gaps that were read when the log's head was at least since.
func (s *Store) rememberGaps(known *gaps, found []gap, since record.Seq) {
	if len(found) == 0 {
		return
	}
	s.applyMu.Lock() // so every change is either in recent, or will cut the gaps itself
	defer s.applyMu.Unlock()
	if since < s.recent.after {
		return
	}
	changed := make([][]record.Key, len(found))
	s.recent.each(since, math.MaxUint64, func(_ record.Seq, c *changeRow) bool {
		d := &c.Digest
		for i, g := range found {
			if d.Key.Bucket == g.bucket && g.from <= d.Key.Name && d.Key.Name < g.to {
				changed[i] = append(changed[i], d.Key)
			}
		}
		return true
	})
	for i, g := range found {
		known.add(g, changed[i])
	}
}
