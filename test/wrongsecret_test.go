package test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/sys/secret"
)

func TestAWrongSecretChangesNothingAndALostKeyCostsOneStore(t *testing.T) {
	share(t)
	c := startStocked(t, local.Options{Servers: 3})
	wrong := filepath.Join(t.TempDir(), "secret")
	must(t, os.WriteFile(wrong, secret.Generate().Reveal(), 0o600))
	c.kill("s1", "c1")
	s1, c1, refusal := c.Process("s1"), c.Process("c1"), keyfile.ErrWrongSecret.Error()
	expectRefusal(t, withFlag(s1.Command, "--secret-file", wrong), s1.Dir, filepath.Join(s1.Dir, "store")+": "+refusal)
	expectRefusal(t, withFlag(c1.Command, "--secret-file", wrong), c1.Dir, "another secret")

	// The records open first, and would be set aside before the pieces could refuse.
	must(t, os.Remove(filepath.Join(s1.Dir, "store", keyfile.FileName)))
	expectRefusal(t, withFlag(s1.Command, "--secret-file", wrong), s1.Dir, filepath.Join(s1.Dir, "pieces")+": "+refusal)

	for _, p := range []*local.Process{s1, c1} {
		at := slices.Index(p.Command, "--secret-file")
		p.Command[at], p.Command[at+1] = "--secret-command", "cat '"+c.SecretFile+"'"
	}
	c.restart("c1", "s1")
	c.expectStock()
	_, err := os.Stat(filepath.Join(s1.Dir, "store.damaged", "index"))
	must(t, err)
}
