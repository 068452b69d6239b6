package ledger

import (
	"bytes"

	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/sys/seal"
)

// Each snapshot and delta is sealed by itself, in the archive and in etcd, so that any active secret opens it.
// Members that can talk share one. A start rewrites the archive, which takes it from a retired secret.
// Only a new epoch does that for etcd (renew.go).
const (
	useConfig seal.Use = "config"
	// sealedMark begins no plain snapshot or delta.
	sealedMark = "\xc1sealed\xc1"
)

func sealConfig(ring keyfile.Ring, plain []byte) []byte {
	return append([]byte(sealedMark), ring.Seal(useConfig, plain)...)
}

func isSealed(stored []byte) bool { return bytes.HasPrefix(stored, []byte(sealedMark)) }

// openConfig returns plain bytes as they are.
func openConfig(ring keyfile.Ring, stored []byte) ([]byte, error) {
	if !isSealed(stored) {
		return stored, nil
	}
	return ring.Open(useConfig, stored[len(sealedMark):])
}

// isPlain reports whether the member's directory may show a part of the config. A member that joins an epoch gets
// etcd's old pages from the others, so only a new epoch ends what a plain delta began.
func (s *session) isPlain() bool { return s.archive.contents().plain || !s.allSealed.Load() }
