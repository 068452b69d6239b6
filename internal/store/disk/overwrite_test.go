package disk

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"baton.example/baton/internal/sys/env"
)

func TestAPowerLossMayLeaveAnyUnsyncedVersionOfAPlace(t *testing.T) {
	seen := map[byte]bool{}
	for seed := range uint64(100) {
		m := NewMem(rand.New(rand.NewPCG(seed, 0)))
		m.SetSyncTime(0)
		dir, _ := m.Mount(env.Real(0))
		f, err := dir.Create("file")
		err = errors.Join(err, dir.SyncDir(), f.WriteAt(0, []byte("a")))
		m.OnSync(func() { err = errors.Join(err, f.WriteAt(1, []byte("late"))) })
		synced := f.Sync()
		if left := m.Synced(m.rand).names["file"].synced; !bytes.Equal(left, []byte("a\x00\x00\x00\x00")) {
			t.Fatalf("a sync covered a write that came after it began: %q", left)
		}
		if err := errors.Join(err, synced, f.WriteAt(0, []byte("b")), f.Punch(0, 1), f.WriteAt(0, []byte("c"))); err != nil {
			t.Fatal(err)
		}
		m.PowerLoss()
		seen[m.names["file"].cached[0]] = true
	}
	if !seen['a'] || !seen['b'] || !seen[0] || !seen['c'] {
		t.Fatalf("saw only %v", seen)
	}
}
