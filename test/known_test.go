//go:build known

package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// The test is the proxy: it keeps a signed request back.
func TestAWriteThatAProxyHeldBackUndoesNoLaterOne(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u := c.user("s1")
	must(t, u.createBucket("designs"))
	held := c.signed("s1", http.MethodPut, "designs/k", strings.NewReader("old"))
	time.Sleep(3 * time.Second)
	must(t, u.put("designs", "k", []byte("new")))
	var broken error
	if status, _ := send(held); status == http.StatusOK {
		must(t, u.expect("designs", "k", []byte("old")))
		broken = errors.New("a write has undone one that began 3 s after it")
	}
	known.Bug(t, broken)
}

// mirrorError runs the mirror, and returns all that it printed if it fails.
func mirrorError(t *testing.T, from, to string, flags ...string) error {
	args := append([]string{"mirror", "--from", from, "--to", to, "--state", t.TempDir()}, flags...)
	out, err := exec.CommandContext(t.Context(), binary, args...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

func TestARestoreBringsBackNoFileThatWasDeletedAheadOfIt(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3})
	u, v := c.user("s1"), vault.user("s1")
	must(t, errors.Join(v.createBucket("designs"), v.put("designs", "k", []byte("saved"))))
	must(t, errors.Join(u.createBucket("designs"), u.delete("designs", "k")))
	must(t, mirrorError(t, vault.File, c.File, "--restore", "--accept-revival"))
	var broken error
	if u.expect("designs", "k", nil) != nil {
		must(t, u.expect("designs", "k", []byte("saved")))
		broken = errors.New("the deleted file is back")
	}
	known.Bug(t, broken)
}

func TestAnImportBringsBackNothingThatWasRemoved(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	root, file := c.user("s1"), filepath.Join(t.TempDir(), "teams.json")
	must(t, errors.Join(root.createBucket("designs"), root.createBucket("former")))
	ask[api.Quota](c, "quota", "designs", "--files", "5")
	must(t, os.WriteFile(file, ask[json.RawMessage](c, "export"), 0o600))
	same(t, "the quota", ask[api.Quota](c, "quota", "designs", "--files", "none").MaxFiles, 0)
	must(t, root.deleteBucket("former"))

	ask[api.Imported](c, "import", file)
	var broken error
	if ask[api.Quota](c, "quota", "designs").MaxFiles != 0 {
		broken = errors.New("the quota is back")
	}
	if root.deleteBucket("former") == nil {
		broken = errors.Join(broken, errors.New("the bucket is back"))
	}
	known.Bug(t, broken)
}
