//go:build faults

package test

import (
	"bytes"
	"context"
	"os/exec"
	"slices"
	"testing"

	"baton.example/baton/internal/ops/local"
)

func TestAServerIsEncryptedThoughAStaleImageRanOnItsEmptyDirectory(t *testing.T) {
	share(t)
	old := buildRelease(t, release4)
	p := plant(startCluster(t, local.Options{Servers: 3}))
	p.kill("s1")
	p.wipe("s1")
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	said, err := exec.CommandContext(ctx, old, p.Process("s1").Command[1:]...).CombinedOutput()
	if !bytes.Contains(said, []byte("run a newer Baton")) {
		t.Fatalf("0.4.0 ends with %v, and says:\n%s", err, said)
	}
	p.restart("s1")
	p.awaitComplete()
	p.expectServed()
	p.kill(slices.Concat(p.controls(), p.serversBut())...)
	p.expectHidden("after the repair")
}
