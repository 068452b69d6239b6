package disk

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// Reads in between fill the page cache with the blocks that the next direct write replaces.
func TestDirectAndCachedWritesAgree(t *testing.T) {
	dir, err := OpenDir(t.TempDir())
	must(t, err)
	defer dir.Close()
	f, err := dir.Create("log")
	must(t, err)
	defer f.Close()
	const size = 3 * bounceBytes
	must(t, f.Allocate(size))
	random, want, got, at := rand.NewChaCha8([32]byte{}), make([]byte, size), make([]byte, size), 0
	for _, lengths := range [][]int{
		{directBytes}, {24}, {0, directBytes, 0}, {100, 300_000, 7, 300_001, 0}, {block - 1}, {3948, bounceBytes}, {bounceBytes + 1, 5},
	} {
		start := at
		var buffers [][]byte
		for _, n := range lengths {
			_, _ = random.Read(want[at : at+n])
			buffers, at = append(buffers, want[at:at+n]), at+n
		}
		must(t, f.WriteAt(int64(start), buffers...))
		must(t, f.Sync())
		_, err := f.ReadAt(got, 0)
		must(t, err)
		if !bytes.Equal(got, want) {
			t.Fatalf("the file is wrong after writing %v at %d", lengths, start)
		}
	}
}
