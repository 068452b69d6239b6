package seal

import (
	"crypto/rand"
	"testing"
)

func BenchmarkPiece(b *testing.B) {
	data := make([]byte, 300_000)
	for b.Loop() {
		NewStream(rand.Reader).XOR(data, data, 0)
	}
}

func BenchmarkRecord(b *testing.B) {
	key, meta := NewKey(NewStream(rand.Reader), rand.Reader), make([]byte, 300)
	for b.Loop() {
		key.Seal("benchmark", meta)
	}
}
