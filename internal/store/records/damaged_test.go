package records

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/seal"
)

func TestARetiredSecretNoLongerOpensAStoreThatWasSetAside(t *testing.T) {
	dir := t.TempDir()
	s, err := openReal(dir, Tuning{})
	must(t, err)
	must(t, errors.Join(s.Close(), SetAside(dir)))
	next := []*seal.Key{testKey().Generate()}
	s, err = OpenDir(env.Real(0), dir, keyfile.Ring{Active: next, Retired: testRing().Active}, slog.New(slog.DiscardHandler), Tuning{})
	must(t, err)
	must(t, s.Close())
	wraps, err := os.ReadFile(filepath.Join(dir, damagedDir, keyfile.FileName))
	must(t, err)
	if _, err := keyfile.Peek(wraps, testRing()); !errors.Is(err, keyfile.ErrWrongSecret) {
		t.Errorf("the retired secret gives %v", err)
	}
	if key, err := keyfile.Peek(wraps, keyfile.Ring{Active: next}); key == nil {
		t.Errorf("the new secret gives %v", err)
	}
}
