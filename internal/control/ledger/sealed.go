package ledger

import (
	"bytes"
	"sync"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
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

// etcdSealer seals deltas once the config has format 5. Until then a member of 0.4.0 may have to read them.
type etcdSealer struct {
	mu     sync.Mutex
	seals  bool
	before *config.Config // the last that was too old
}

// storedForm takes the delta of version v, which follows a version of h.
func (e *etcdSealer) storedForm(ring keyfile.Ring, h history, v config.Version, delta []byte) []byte {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.seals {
		e.before = h.advance(e.before, v-1)
		if e.before.Format < format.Five {
			return delta
		}
		e.seals, e.before = true, nil
	}
	return sealConfig(ring, delta)
}

// isPlain reports whether the member's directory may show a part of the config. A member that joins an epoch gets
// etcd's old pages from the others, so only a new epoch ends what a plain delta began.
func (s *session) isPlain() bool { return s.archive.contents().plain || !s.allSealed.Load() }
