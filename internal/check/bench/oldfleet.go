package bench

import (
	"math"
	"slices"
	"sync/atomic"
	"time"
)

// OldFleet returns the steady state of a fleet that has run for years, sized for a rate and for the age at which the store
// codes files. A third of the PUTs replace a coded file, and are coded in their turn. The rest replace a file that is too
// young to be coded. Half of the GETs are of each kind.
func OldFleet(rate float64, codeAfter time.Duration) Workload {
	w := DefaultWorkload()
	w.Buckets, w.Size, w.Tail = 40_000, 300_000, 1
	w.Puts, w.Deletes, w.Heads, w.Lists, w.NewKeys = 0.22, 0, 0, 0, 0
	w.ColdGets, w.ColdPuts = 0.5, 1.0/3
	saves := rate * w.Puts * codeAfter.Seconds()
	// A cold file is first read at twice the age at which it is due, and a recent one is replaced at 0.4 of that age.
	w.ColdFiles = int(math.Ceil(3 * 2 * saves * w.ColdPuts))
	w.RecentFiles = int(math.Ceil(0.4 * saves * (1 - w.ColdPuts)))
	return w
}

// turns count the PUTs that have replaced a cold file and a recent one.
type turns struct{ cold, recent atomic.Uint64 }

func next(turn *atomic.Uint64, files int) int { return int((turn.Add(1) - 1) % uint64(files)) }

// place returns the key of a cold or a recent file.
func (b *Bench) place(f family, i int) keyID {
	w := &b.workload
	if w.RecentFiles == 0 {
		return keyID{int32(i % w.Buckets), f, uint64(i / w.Buckets)}
	}
	share := float64(scatter(scatter(w.Seed<<8|uint64(f))+uint64(i))>>11) / (1 << 53)
	return keyID{int32(b.buckets.quantile(share)), f, uint64(i)}
}

// pickColdKey leaves out the files that were replaced last, which the store may have yet to code.
func (w *worker) pickColdKey() keyID {
	files := w.workload.ColdFiles
	among := files
	if w.workload.ColdPuts > 0 {
		among -= files / 3
	}
	return w.place(coldKeys, int((w.turns.cold.Load()+uint64(w.rng.IntN(among)))%uint64(files)))
}

// usedBuckets returns the names of the buckets that calls may go to.
func (b *Bench) usedBuckets() (names []string) {
	if b.workload.RecentFiles == 0 {
		return b.bucketNames
	}
	for f, files := range map[family]int{coldKeys: b.workload.ColdFiles, sharedKeys: b.workload.RecentFiles} {
		for i := range files {
			names = append(names, b.bucketNames[b.place(f, i).bucket])
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
