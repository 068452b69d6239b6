package pieces

import (
	"bytes"
	"errors"
	"syscall"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
)

// allSamples is how many reads replace all of a missRate's samples.
const allSamples = 32 * sampleEvery

// readOften reads a piece's last block as a client would.
func readOften(s *Store, p Piece, before func()) error {
	for range allSamples {
		before()
		blocks, err := s.Read(p.ID, p.Data.Len()-1, 1, Asker{})
		if err != nil {
			return err
		}
		if len(blocks.Data) == 0 || !bytes.HasSuffix(p.Data.Bytes(), blocks.Data) {
			return errors.New("the bytes have changed")
		}
		blocks.Buffer.Release()
	}
	return nil
}

func TestReadsPassTheCacheByOnlyWhileTheyMissItAndNoPutWaits(t *testing.T) {
	r := started(t, 1)
	f := r.withFaults()
	young, shard := piece(1, 1, 9000), pieceOf(record.NewBlobID(1, 1, 2).Piece(1))
	r.put(young, shard)
	expect := func(when string, p Piece, least, most int) {
		t.Helper()
		f.directReads = 0
		r.must(func() error { return readOften(r.Store, p, func() {}) })
		if f.directReads < least || f.directReads > most {
			t.Errorf("%s, %d of %d reads were direct", when, f.directReads, allSamples)
		}
	}
	const unsampled = allSamples - allSamples/sampleEvery
	expect("at first", shard, 1, unsampled/2)
	expect("after many misses", shard, unsampled, unsampled)
	f.directErr = syscall.EINVAL
	expect("where they are refused", shard, unsampled, unsampled)
	r.mems[0].SetSyncTime(time.Second)
	r.must(func() error {
		_, _, stored := r.queuePut(piece(1, 3, 9))
		return stored.Err()
	})
	expect("beside a put", shard, 0, 0)
	r.world.Run(4 * time.Second)
	f.hits = true
	expect("for a copy", young, 0, 0)
	expect("as hits begin", shard, 1, unsampled/2)
	expect("after many hits", shard, 0, 0)
}

func TestColdReadsOfARealDisk(t *testing.T) {
	s, p := openReal(t, Tuning{}, time.Hour, t.TempDir()), piece(1, 1, 3*record.BlockSize+100)
	must(t, s.Put(p))
	for range 2 {
		must(t, readOften(s, p, func() { s.volumes[0].data.files[0].Uncache(0, 0) }))
	}
	t.Logf("the samples that missed: %032b", s.volumes[0].misses.copies.samples.Load())
}
