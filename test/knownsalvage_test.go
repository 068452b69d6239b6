//go:build known

package test

import (
	"net/http"
	"os/exec"
	"testing"

	"baton.example/baton/internal/check/known"
)

func TestABackupKeepsWhatASalvageHasLostBeforeTheUpgrade(t *testing.T) {
	share(t)
	c, vault, state := lostByOld(t)
	from := c.asOld(func(*http.Request) bool { return true })
	_ = exec.CommandContext(t.Context(), binary, "mirror", "--delete", "--from", from, "--to", vault.File, "--state", state).Run() // it fails if it keeps the file
	known.Bug(t, vault.user("s1").expect("designs", "lost", []byte("saved")))
}
