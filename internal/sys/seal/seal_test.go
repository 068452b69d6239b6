package seal

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"testing"
)

func newKey() *Key { return NewKey(NewStream(rand.Reader), rand.Reader) }

func TestOnlyItsKeyAndUseOpenUnchangedBytes(t *testing.T) {
	key, plain := newKey(), []byte("the name of a file")
	sealed := key.Seal("name", plain)
	if got, err := key.Open("name", sealed); err != nil || !bytes.Equal(got, plain) {
		t.Fatalf("got %q, %v", got, err)
	}
	if len(sealed) != len(plain)+Overhead || bytes.Contains(sealed, plain[:8]) {
		t.Fatalf("sealed as %q", sealed)
	}
	refuses := func(what string, key *Key, use Use, sealed []byte) {
		if _, err := key.Open(use, sealed); !errors.Is(err, ErrBroken) {
			t.Errorf("%s gives %v", what, err)
		}
	}
	refuses("another key", newKey(), "name", sealed)
	refuses("another use", key, "body", sealed)
	for i := range sealed {
		changed := slices.Clone(sealed)
		changed[i] ^= 1
		refuses("a changed bit", key, "name", changed)
		refuses("a cut", key, "name", sealed[:i])
	}
}

func TestNoTwoSealsShareAKeyStream(t *testing.T) {
	key, zeros := newKey(), make([]byte, 16)
	if bytes.Equal(key.Seal("name", zeros)[saltSize:][:16], key.Seal("name", zeros)[saltSize:][:16]) {
		t.Fatal("equal bytes are sealed alike")
	}
}

func TestAWrapGivesItsKeyBack(t *testing.T) {
	outer := newKey()
	inner := outer.Generate()
	wrap := outer.Wrap(inner)
	if inner.ID() == outer.ID() || outer.Unwrap(wrap).ID() != inner.ID() || inner.Unwrap(wrap) != nil {
		t.Fatal("the wrap does not lead from the outer key to the inner one")
	}
}

func TestAnyRangeOfAStreamDecryptsByItself(t *testing.T) {
	s, plain := NewStream(rand.Reader), bytes.Repeat([]byte("0123456789"), 500)
	hidden := make([]byte, len(plain))
	s.XOR(hidden, plain, 0)
	if bytes.Contains(hidden, plain[:10]) {
		t.Fatal("the bytes show")
	}
	for from := range plain {
		part := slices.Clone(hidden[from:min(from+40, len(hidden))])
		s.XOR(part, part, int64(from))
		if !bytes.HasPrefix(plain[from:], part) {
			t.Fatalf("from %d: %q", from, part)
		}
	}
}
