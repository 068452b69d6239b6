package pieces

import (
	"slices"
	"sync"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
)

// BenchmarkVariants lets the variants take short turns, so that other work on the machine slows them all alike.
// Run it with -benchtime 1x -v.
func BenchmarkVariants(b *testing.B) {
	names := []string{"chosen", "direct", "keep-cached", "two-syncs"}
	for _, c := range []struct{ callers, reads int }{{1, 0}, {32, 0}, {32, 3}} {
		callers := make([][]*benchCaller, len(names))
		turn := func(variant, times int, step func(*benchCaller) error) (speed, cpuEach, writtenEach float64) {
			var wg sync.WaitGroup
			var stored float64
			began := time.Now()
			cpuBefore, writtenBefore := cost(b)
			for _, caller := range callers[variant] {
				caller.stored = 0
				wg.Go(func() {
					for range times / c.callers {
						if err := step(caller); err != nil {
							b.Error(err)
						}
					}
				})
			}
			wg.Wait()
			for _, caller := range callers[variant] {
				stored += float64(caller.stored)
			}
			cpu, written := cost(b)
			return stored / 1e6 / time.Since(began).Seconds(), (cpu - cpuBefore).Seconds() * 1e9 / stored, float64(written-writtenBefore) / stored
		}
		for i := range names {
			s := openReal(b, Tuning{Direct: i == 1, KeepCached: i == 2, TwoSyncs: i == 3}, 24*time.Hour, b.TempDir())
			for g := range record.GroupID(c.callers) {
				callers[i] = append(callers[i], &benchCaller{store: s, group: g, data: piece(1, 1, 450_000).Data})
			}
			turn(i, 1024, func(c *benchCaller) error {
				info, err := c.put()
				c.live = append(c.live, info)
				return err
			})
		}
		var speeds, cpus, writes [4][]float64
		for range 21 {
			for i := range names {
				speed, cpu, written := turn(i, 320, func(caller *benchCaller) error { return caller.overwrite(c.reads) })
				speeds[i], cpus[i], writes[i] = append(speeds[i], speed), append(cpus[i], cpu), append(writes[i], written)
			}
		}
		median := func(all []float64) float64 { return slices.Sorted(slices.Values(all))[len(all)/2] }
		for i, name := range names {
			b.Logf("%+v %s: %.0f MB/s, %.2f CPU ms/MB, %.3f written", c, name, median(speeds[i]), median(cpus[i]), median(writes[i]))
		}
	}
}
