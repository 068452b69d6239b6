package records

import "baton.example/baton/internal/sys/seal"

// Frames are sealed above seglog, so its checksums, replay and blanking see only ciphertext.
// Each body is sealed by itself, and compaction moves it as it is.
const (
	useMeta seal.Use = "frame meta"
	useBody seal.Use = "inline body"
)

// sealer changes nothing if it has no key. It leaves empty things empty.
type sealer struct{ key *seal.Key }

func (s sealer) seal(use seal.Use, plain []byte) []byte {
	if s.key == nil || len(plain) == 0 {
		return plain
	}
	return s.key.Seal(use, plain)
}

// open is for bytes that have passed their checksum. Its error is therefore not ErrCorrupt, for which data is discarded.
func (s sealer) open(use seal.Use, stored []byte) ([]byte, error) {
	if s.key == nil || len(stored) == 0 {
		return stored, nil
	}
	return s.key.Open(use, stored)
}

func (s sealer) storedSize(plain int64) int64 {
	if s.key == nil || plain == 0 {
		return plain
	}
	return plain + seal.Overhead
}
