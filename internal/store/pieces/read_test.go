package pieces

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
)

// The bound is 8 MiB of reads, each of which counts as 64 KiB more.
func TestADiskThatHangsKeepsOnlyAFewReaders(t *testing.T) {
	const readers = 300
	for length, kept := range map[int]int{1: 128, 300_000: 23, 1 << 20: 8} {
		r, p := started(t, 1), piece(1, 1, max(length, 9000))
		f := r.withFaults()
		r.put(p)
		f.readTime = 30 * time.Second
		var served, refused int
		for range readers {
			r.process.Go(func() {
				blocks, err := r.Read(p.ID, 0, length, Asker{})
				blocks.Buffer.Release()
				if err == nil {
					served++
				} else if errors.Is(err, ErrBusy) {
					refused++
				}
			})
		}
		r.world.Run((stalledTicks + 1) * tick)
		if refused != readers-kept {
			t.Errorf("%d of %d readers have left the disk", refused, readers)
		}
		r.world.Run(f.readTime)
		if served != kept {
			t.Errorf("%d readers were served in place", served)
		}
		must(t, r.process.Buffers().Leaks())
	}
}

func TestTheStoreReleasesWhatItReadsForItself(t *testing.T) {
	r := started(t, 2)
	var held []Piece
	for n := range uint64(12) {
		held = append(held, piece(record.GroupID(n%4), n+1, 9000))
	}
	for _, p := range held {
		p.Data = r.process.Buffers().Copy(p.Data.Bytes())
		r.put(p)
		p.Data.Release()
	}
	must(t, r.process.Buffers().Leaks())
	r.must(func() error { return createFile(r.volumes[0].dir, rebuildName, nil) })
	must(t, r.boot()) // which rebuilds one index, and checks the other disk's last frame
	r.must(func() error { return r.Retire("disk1", true) })
	r.world.Run(2 * scrubDelay)
	r.holds(held...)
	if disks := r.Disks(); disks[0].Scrubbed == 0 || !errors.Is(disks[1].Err, ErrRetired) {
		t.Fatalf("%+v", disks)
	}
	must(t, r.process.Buffers().Leaks())
}
