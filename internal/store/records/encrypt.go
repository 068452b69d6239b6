package records

import (
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/store/seglog"
	"baton.example/baton/internal/sys/seal"
)

// Plain reports whether the store is not encrypted.
func (s *Store) Plain() bool { return s.sealer.key == nil }

// Unlock returns Options.Key. It comes before the index is opened: under a wrong key the index would pass for corrupt.
func Unlock(files disk.FS, ring keyfile.Ring) (*seal.Key, error) {
	names, err := files.List()
	if err != nil {
		return nil, err
	}
	used := slices.ContainsFunc(names, func(name string) bool {
		_, _, isSegment := seglog.ParseFileName(name)
		return isSegment || name == indexDir
	})
	// A full btrfs refuses to overwrite the key with its new wraps.
	var key *seal.Key
	err = disk.Insist(func() bool { return files.Remove(ballastName) == nil && files.SyncDir() == nil }, func() (err error) {
		key, err = keyfile.Unlock(files, ring, used)
		return err
	})
	if errors.Is(err, keyfile.ErrKeyLost) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return key, err
}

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
