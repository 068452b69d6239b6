package ledger

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/sys/secret"
)

func TestAnArchiveStaysSealedOrPlainThroughARotation(t *testing.T) {
	both := must(secret.Generate().Extended())
	old := both.All()[0]
	want := contents{history: history{Base: 1, Snapshot: []byte("a snapshot"), Deltas: [][]byte{[]byte("a new bucket")}}}
	for _, plain := range []bool{true, false} {
		path := filepath.Join(t.TempDir(), "config")
		open := func(s secret.Secret, plain bool) (*archive, error) {
			return openArchive(path, clusterIDs(s), keyfile.RingOf(s, plain), slog.New(slog.DiscardHandler), nil)
		}
		a := must(open(old, plain))
		must(0, errors.Join(a.replace(history{Base: 1, Snapshot: want.Snapshot}), a.append(want.Deltas)))
		for _, s := range []secret.Secret{both, both.Narrowed()} {
			a.close()
			file := must(os.ReadFile(path))
			if bytes.Contains(file, want.Snapshot) != plain || bytes.Contains(file, want.Deltas[0]) != plain {
				t.Errorf("plain: %v, and the file has %q", plain, file)
			}
			a = must(open(s, !plain))
			if !isPrefix(want, a.contents()) {
				t.Errorf("read back %+v", a.contents())
			}
		}
		a.close()
		before := must(os.ReadFile(path))
		a, err := open(old, plain)
		if plain {
			must(a, err).close()
		} else if !errors.Is(err, keyfile.ErrWrongSecret) || !bytes.Equal(before, must(os.ReadFile(path))) {
			t.Errorf("the retired secret got %v, or changed the file", err)
		}
	}
}

func TestEitherSecretOpensASealedDelta(t *testing.T) {
	both, delta := must(secret.Generate().Extended()), []byte("a new bucket")
	stored := sealConfig(keyfile.RingOf(both, false), delta)
	for _, one := range both.All() {
		if got, err := openConfig(keyfile.RingOf(one, false), stored); !bytes.Equal(got, delta) || bytes.Contains(stored, delta) {
			t.Errorf("%q opens as %q, %v", stored, got, err)
		}
	}
}
