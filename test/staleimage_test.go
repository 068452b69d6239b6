//go:build faults

package test

import (
	"bufio"
	"context"
	"os"
	"os/exec"
	"slices"
	"strings"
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
	stale := exec.CommandContext(ctx, old, p.Process("s1").Command[1:]...)
	said, err := stale.StderrPipe()
	must(t, err)
	must(t, stale.Start())
	refused := false
	for lines := bufio.NewScanner(said); !refused && lines.Scan(); {
		refused = strings.Contains(lines.Text(), "upgrade the older one")
	}
	cancel()
	err = stale.Wait()
	if stores, _ := os.ReadDir(p.Process("s1").Dir); !refused || len(stores) == 0 {
		t.Fatalf("0.4.0 was to make its stores and be refused, and has ended with %v", err)
	}
	p.restart("s1")
	p.awaitComplete()
	p.expectServed()
	p.kill(slices.Concat(p.controls(), p.serversBut())...)
	p.expectHidden("after the repair")
}
