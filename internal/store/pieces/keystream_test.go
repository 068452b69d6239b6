package pieces

import (
	"bytes"
	"crypto/rand"
	"testing"

	crypt "baton.example/baton/internal/sys/seal"
)

// A disk that is rolled back may get the same id in the same pages again.
func TestNoTwoWritesOfAPieceShareAKeyStream(t *testing.T) {
	store := func() []byte {
		d := dataFiles{key: crypt.NewKey([crypt.KeySize]byte{1}, rand.Reader)}
		_, stored := d.storedForm(&header{Extents: []extent{{Start: 1, Pages: 1}}}, make([]byte, 32))
		return stored
	}
	first, second := store(), store()
	if bytes.Equal(first, second) {
		t.Fatal("equal pieces are stored alike")
	}
}
