package pieces

import (
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
)

// scatter stores pieces of two pages in groups 1 and 2 by turns.
func (r *rig) scatter(pairs uint64) {
	for n := range 2 * pairs {
		r.put(piece(record.GroupID(1+n%2), n+1, 5000))
	}
}

func (r *rig) fileSize() int64 { return r.volumes[0].data.files[0].least.Load() }

func TestFreeExtentsBeyondTheLimitAreErasedAndUsedAgain(t *testing.T) {
	const pairs = 300
	for _, restart := range []bool{false, true} {
		r := started(t, 1, func(r *rig) { r.tuning.Extents, r.tuning.Slack = 4, 1<<30 })
		r.scatter(pairs)
		size := r.fileSize()
		r.must(func() error { return r.DropGroup(1).Wait() })
		r.mems[0].OnSync(func() {
			if s := &r.volumes[0].space; s.warm.count() > 8 || s.cold.count() > 4 {
				r.failOn(fmt.Errorf("%d warm and %d cold extents are in memory", s.warm.count(), s.cold.count()))
			}
		})
		r.world.Run(r.within)
		r.mems[0].OnSync(nil)
		r.must(r.volumes[0].audit)
		if restart {
			must(t, r.boot())
		}
		for n := range uint64(pairs) {
			r.put(piece(3, n+1, 5000))
		}
		if r.fileSize() != size {
			t.Fatalf("the file has grown from %d bytes to %d", size, r.fileSize())
		}
		for n := range uint64(pairs) {
			r.holds(piece(2, 2*n+2, 5000), piece(3, n+1, 5000))
		}
	}
}

// With room for one extent, nearly every put searches the index while other pages are pinned, warm or not yet committed.
func TestCrashAtEverySyncWithHardlyAnyFreeExtentsInMemory(t *testing.T) {
	eachSeed(t, 6, func(t *testing.T, w *workload) {
		w.tuning.Extents = 1
		w.mems[0].OnSync(func() { w.failOn(w.crashCopy(false)) })
		for range 2 {
			must(t, w.resume())
			must(t, w.run(100*time.Millisecond))
		}
	})
}

func TestASearchOfTheIndexLeavesAReadersPagesAlone(t *testing.T) {
	r := started(t, 1, func(r *rig) { r.tuning.Extents = 1 })
	r.scatter(10)
	r.must(func() error { return r.DropGroup(1).Wait() })
	r.world.Run(r.within)
	v, read := r.volumes[0], piece(3, 1, 50_000)
	r.put(read)
	at := r.firstPage(read)
	reader := v.calls.begin()
	r.must(func() error { return r.Drop(read.ID).Wait() })
	next := piece(3, 2, 50_000)
	r.put(next)
	if r.firstPage(next) == at {
		t.Fatal("a piece was written under a reader")
	}
	v.endCall(reader)
	last := piece(3, 3, 50_000)
	r.put(last)
	if r.firstPage(last) != at {
		t.Fatal("the pages were not used again")
	}
}

func TestFormat2sFreeListBecomesTheMap(t *testing.T) {
	r := started(t, 1, func(r *rig) { r.tuning.FileSize = 6 << 20; r.mems[0].SetCapacity(20 << 20) })
	r.scatter(600)
	r.must(func() error { return r.DropGroup(1).Wait() })
	r.world.Run(r.within)
	v := r.volumes[0]
	r.must(func() error {
		return v.transact(func(t *txn) {
			for n := range v.data.files {
				free, err := freeExtents(t.rows, v.data.usable(n))
				t.check(err)
				for _, e := range free {
					t.rows.Set(freeTable.number(uint64(e.Start)), encode(&e))
				}
			}
			t.rows.DeleteRange(regionKey(regionPages), usedTable.end()) // the rest stands for a start that crashed halfway
		})
	})
	r.must(v.index.Flush)
	before, _ := v.row(2)
	for range 2 {
		must(t, r.boot())
		r.world.Run(r.within)
		r.must(r.volumes[0].audit)
		if after, _ := r.volumes[0].row(2); after.Born != before.Born || len(r.volumes[0].runs) < 2 {
			t.Fatal("the index was rebuilt")
		}
	}
}
