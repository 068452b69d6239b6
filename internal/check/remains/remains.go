// Package remains searches raw files for what is left of names and contents that should have been erased.
//
// A search for a whole name would miss one that shares its start with the key before it, or that compression has cut
// in two. So names and contents are random, and any one of many short fragments counts as a find.
package remains

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

const (
	fragmentBytes = 8
	// contentStride puts a fragment in every sector of a content.
	contentStride = 256
	nameLength    = 48
	nameAlphabet  = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"
	filterBits    = 24
)

// Search is a set of things to look for, each with a label. It is for one goroutine at a time.
type Search struct {
	// Decrypt, if set, returns a file with plain bytes in place of their ciphertext, or nil if it has none.
	Decrypt func(path string, stored []byte) []byte

	random *rand.Rand
	labels map[uint64]string // by fragment
	filter []bool            // true at the hash of each fragment
}

// New returns an empty search. Searches with different seeds make different names and contents.
func New(seed uint64) *Search {
	return &Search{
		random: rand.New(rand.NewPCG(seed, 0)), labels: map[uint64]string{}, filter: make([]bool, 1<<filterBits),
	}
}

func hash(fragment uint64) uint64 { return fragment * 0x9e3779b97f4a7c15 >> (64 - filterBits) }

func (s *Search) add(label string, b []byte, stride int) {
	for ; len(b) >= fragmentBytes; b = b[min(stride, len(b)):] {
		fragment := binary.LittleEndian.Uint64(b)
		s.labels[fragment], s.filter[hash(fragment)] = label, true
	}
}

// Name returns a new random name, and looks for it from now on.
func (s *Search) Name(label string) string {
	name := make([]byte, nameLength)
	for i := range name {
		name[i] = nameAlphabet[s.random.IntN(len(nameAlphabet))]
	}
	s.add(label, name, fragmentBytes)
	return string(name)
}

// Content returns new random bytes, and looks for them from now on. Fewer than 8 cannot be found.
func (s *Search) Content(label string, size int) []byte {
	content := make([]byte, size)
	for i := range content {
		content[i] = byte(s.random.Uint32())
	}
	s.Add(label, content)
	return content
}

// Add looks for some random bytes from now on.
func (s *Search) Add(label string, content []byte) { s.add(label, content, contentStride) }

// learn looks from now on for the ciphertext of each fragment in plain. So it is still found once the header that had
// its key has gone.
func (s *Search) learn(plain, stored []byte) {
	for at := 0; at+fragmentBytes <= len(plain); at++ {
		fragment := binary.LittleEndian.Uint64(plain[at:])
		if s.filter[hash(fragment)] && s.labels[fragment] != "" {
			s.Add(s.labels[fragment], stored[at:at+fragmentBytes])
		}
	}
}

// In returns the labels of what b has a fragment of, in order.
func (s *Search) In(b []byte) []string {
	found := map[string]bool{}
	for ; len(b) >= fragmentBytes; b = b[1:] {
		fragment := binary.LittleEndian.Uint64(b)
		if s.filter[hash(fragment)] && s.labels[fragment] != "" {
			found[s.labels[fragment]] = true
		}
	}
	return slices.Sorted(maps.Keys(found))
}

// InDir returns, by label, the paths of the files under dir that have a fragment. Files may come and go meanwhile.
func (s *Search) InDir(dir string) (map[string][]string, error) {
	found := map[string][]string{}
	return found, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && entry.Type().IsRegular() {
			content, err = os.ReadFile(path)
		}
		if s.Decrypt != nil && len(content) > 0 {
			s.learn(s.Decrypt(path, content), content)
		}
		for _, label := range s.In(content) {
			found[label] = append(found[label], path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}
