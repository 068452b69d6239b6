package sealed

import (
	"bytes"
	"slices"
	"testing"
)

func TestACheckpointOpensWithEitherKeyAndOnlyWhole(t *testing.T) {
	old, next, other := []byte("old key"), []byte("next key"), []byte("another cluster's")
	scope, content := []byte("scope"), []byte("the name of a file")
	text := Keys{old, next}.Encrypt(scope, content)
	if bytes.Contains(text, content) {
		t.Error("it shows its content")
	}
	opens := func(key, scope, text []byte) bool {
		got, ok := Keys{other, key}.Decrypt(scope, text)
		if ok && !bytes.Equal(got, content) {
			t.Errorf("it opens as %q", got)
		}
		return ok
	}
	if !opens(old, scope, text) || !opens(next, scope, text) {
		t.Error("a server that has one of the keys cannot open it")
	}
	if opens(other, scope, text) || opens(old, nil, text) {
		t.Error("it opens with another key, or for another scope")
	}
	for i := range text {
		changed := slices.Clone(text)
		changed[i] ^= 1
		if opens(old, scope, text[:i]) || opens(old, scope, changed) && opens(next, scope, changed) {
			t.Errorf("it opens though cut or changed at byte %d", i)
		}
	}
}
