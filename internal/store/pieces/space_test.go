package pieces

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/buffer"
)

// taken returns the bytes that the first disk's files take.
func (r *rig) taken() int64 {
	free, capacity, err := r.volumes[0].dir.Space()
	must(r.t, err)
	return capacity - free
}

func TestErasureKeepsADeadlineThatChanges(t *testing.T) {
	r, p := started(t, 1), piece(1, 1, 100_000)
	empty := r.taken()
	r.put(p)
	at := r.firstPage(p)
	r.must(func() error { return r.Drop(p.ID).Wait() })
	r.world.Run(time.Minute)
	if r.taken() == empty {
		t.Fatal("the space was not kept for overwriting")
	}
	r.within = 2 * time.Second
	r.world.Run(r.within)
	dir, _ := r.mems[0].Synced(r.world.Rand).Mount(r.process)
	f, err := dir.Open(dataName(0))
	must(t, err)
	b := make([]byte, 1)
	if _, err := f.ReadAt(b, at.bytes()); err != nil || b[0] != 0 || r.taken() != empty {
		t.Fatalf("the device still has %q, and %d bytes more than when it was empty: %v", b, r.taken()-empty, err)
	}
	r.must(r.volumes[0].audit)
}

func TestAFullDiskKeepsItsReserveAndGivesSpaceBackAtOnce(t *testing.T) {
	const capacity = 2 << 20
	r := started(t, 1, func(r *rig) {
		r.mems[0].SetCapacity(capacity)
		r.tuning.Slack = capacity
	})
	var n uint64
	r.fails(ErrFull, func() (err error) {
		for ; err == nil; n++ {
			err = r.Put(piece(1, n, 10_000))
		}
		return err
	})
	full := r.taken()
	if free := capacity - full; free < r.tuning.Reserve || free > r.tuning.Reserve+3*pageSize {
		t.Fatalf("%d bytes are free", free)
	}
	r.must(func() error { return r.Drop(piece(1, 5, 1).ID, piece(1, 9, 1).ID).Wait() })
	r.put(piece(1, n, 10_000))
	r.world.Run(10 * time.Millisecond)
	if r.taken() >= full {
		t.Fatal("no space came back")
	}

	r.mems[0].SetCapacity(0) // something else takes the rest
	r.fails(ErrFull, func() error { return r.Put(piece(1, n+1, 10_000)) })
	r.must(func() error { return r.Drop(piece(1, 1, 1).ID).Wait() })
	must(t, r.boot())
	r.holds(piece(1, 2, 10_000))
}

// heavyTailed returns the size of a blob: log-normal around 100 KB, between what a record holds and the largest.
func heavyTailed(normal float64) int {
	return min(max(int(100_000*math.Exp(1.5*normal)), record.InlineLimit+1), record.MaxBlobSize)
}

func TestADiskThatIs95PercentFullRefusesNoSize(t *testing.T) {
	const capacity = 64 << 20
	r := started(t, 1, func(r *rig) { r.mems[0].SetCapacity(capacity) })
	bytes := make([]byte, record.MaxBlobSize)
	var live []Info
	var stored, written int64
	r.must(func() error {
		for n := uint64(0); written < 4*capacity; n++ {
			p := Piece{ID: record.NewBlobID(1, 1, n), Data: buffer.Of(bytes[:heavyTailed(r.world.NormFloat64())])}
			p.Sums = record.SumBlob(p.ID, p.Data.Bytes())
			for stored+int64(p.Data.Len()) > capacity*95/100 {
				i := r.world.IntN(len(live))
				if err := r.Drop(live[i].ID).Wait(); err != nil {
					return err
				}
				stored -= int64(live[i].Size)
				live[i], live = live[len(live)-1], live[:len(live)-1]
			}
			if err := r.Put(p); err != nil {
				return err
			}
			live = append(live, Info{ID: p.ID, Size: p.Data.Len()})
			stored, written = stored+int64(p.Data.Len()), written+int64(p.Data.Len())
		}
		return nil
	})
}

// The allocator alone, since scale matters: among many free extents there is nearly always one that fits exactly.
func TestHeavyTailedSizesDoNotFragment(t *testing.T) {
	const capacity = 16 << 30
	random, free := rand.New(rand.NewPCG(1, 1)), newExtentSet()
	s := newSpace()
	s.free, s.reserve, s.limit = capacity, capacity/50, Tuning{}.withDefaults(capacity).Extents
	s.cold.add(extent{0, 1 << 30})
	free.add(extent{0, 1 << 30})
	var live [][]extent
	var used, end, punched, written page
	punch := func() {
		e, _ := s.warm.bySize.Max()
		s.warm.remove(e)
		s.cold.add(e)
		s.free += e.Pages.bytes()
		punched += e.Pages
	}
	for written.bytes() < 8*capacity {
		pages := pagesFor(heavyTailed(random.NormFloat64()))
		for (used + pages).bytes() > capacity*95/100 {
			i := random.IntN(len(live))
			s.hold(live[i]...)
			s.release(live[i], 0)
			for _, e := range live[i] {
				free.add(e)
			}
			used -= totalPages(live[i])
			live[i], live = live[len(live)-1], live[:len(live)-1]
		}
		s.stored = used.bytes()
		for s.hasExcess(used) {
			punch()
		}
		extents := s.allocate(pages, 0)
		for ; extents == nil; extents = s.allocate(pages, 0) {
			punch()
		}
		s.letGo(extents...)
		for _, e := range extents {
			free.remove(e)
			end = max(end, e.end())
		}
		live, used, written = append(live, extents), used+pages, written+pages
	}
	extents := len(slices.Concat(live...))
	t.Logf("%d pieces in %d extents; %d free extents; files of %.3f times the pieces; %.3f of the writes were punched",
		len(live), extents, free.byStart.Len(), float64(end)/float64(used), float64(punched)/float64(written))
	if extents > len(live)*11/10 || free.byStart.Len() > len(live)/10 || end > used*115/100 {
		t.Fatal("that is too fragmented")
	}
}

func TestDiskUseFollowsThePiecesDown(t *testing.T) {
	r := started(t, 1)
	const count, size = 1000, 18_500 // of which padding takes a tenth
	for n := range uint64(count) {
		r.put(piece(1, n, size))
	}
	for left, n := range r.world.Perm(count) {
		r.must(func() error { return r.Drop(piece(1, uint64(n), 1).ID).Wait() })
		if limit := int64(count-left)*size*115/100 + r.tuning.Slack + r.tuning.LogSize + 2*pageSize; r.taken() > limit {
			t.Fatalf("%d pieces take %d bytes, over %d", count-left, r.taken(), limit)
		}
	}
}
