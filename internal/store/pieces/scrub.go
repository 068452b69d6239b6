package pieces

import (
	"encoding/binary"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

const (
	// scrubRate, in bytes a second, reads a disk of 30 TB in about three weeks.
	scrubRate = 16 << 20
	// scrubReadCost is what a read counts for beyond its bytes, which limits small ones to 250 a second.
	scrubReadCost = 64 << 10
	scrubDelay    = time.Minute
	// scrubNap is the least that it sleeps at a time, since waking costs about as much as reading a shard.
	scrubNap = 50 * time.Millisecond
)

// runScrubber reads every piece, slowly, so that rot is found while others still have good copies.
// A server may restart many times in one pass, so it starts soon after Open, from where it had got to.
func (v *volume) runScrubber() error {
	pause := env.Jitter(v.rt, min(v.tuning.Scrub, scrubDelay))
	for v.tasks.Sleep(pause) {
		began := v.rt.Elapsed()
		for more := true; more; {
			var err error
			if more, err = v.scrubPage(); err != nil {
				return err
			}
		}
		pause = max(v.tuning.Scrub-(v.rt.Elapsed()-began), tick)
	}
	return nil
}

// scrubPage reports whether the pass goes on.
func (v *volume) scrubPage() (bool, error) {
	v.mu.Lock()
	from, held := v.state.Scrubbed, int64(1)
	for _, g := range v.groups {
		held += g.Pieces
	}
	v.mu.Unlock()
	var ids []record.BlobID
	var next []byte
	err := v.watched(func() error {
		return v.index.Range(append(pieceTable.start(), from...), pieceTable.end())(func(key, _ []byte) bool {
			if len(ids) == pageRows {
				next = append(next, key[1:]...)
				return false
			}
			ids = append(ids, idOf(key))
			return true
		})
	})
	if err != nil {
		return false, err
	}
	var pause time.Duration
	for i, id := range ids {
		c, err := serveInPlace(v, func() (content, error) { return v.read(allOf(id)) })
		p := c.piece()
		p.Data.Release()
		if err != nil && !isGone(err) && v.failure() == nil {
			v.log.Warn("the scrubber cannot read", "error", err)
		}
		share := time.Duration(p.Data.Len()+scrubReadCost) * time.Second / scrubRate
		v.locked(func() {
			v.scrubbed += int64(p.Data.Len())
			if v.isBusy() { // a disk with few pieces has time to spare, and need not read them all beside the uploads
				share = max(share, min(v.tuning.Scrub/time.Duration(held), tick))
			}
		})
		pause += share
		if pause < scrubNap && i < len(ids)-1 {
			continue
		}
		if !v.tasks.Sleep(pause) {
			return false, nil
		}
		pause = 0
	}
	if len(from) == 0 && next == nil {
		return false, nil
	}
	return next != nil, v.submit(&change{op: op{Kind: opScrubbed, Value: next}}).Wait()
}

// scrubProgress returns the share of the disk's bytes that lies in groups with which the present pass is done.
func (v *volume) scrubProgress() float64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.state.Scrubbed) == 0 {
		return 0
	}
	var done int64
	reached := record.Seq(binary.BigEndian.Uint64(v.state.Scrubbed))
	for _, g := range v.groups {
		if g.Born < reached {
			done += g.Bytes
		}
	}
	return float64(done) / float64(max(v.space.stored, 1))
}
