//go:build faults

package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

func TestAVaultThatTheLastReleaseHasWrittenRestores(t *testing.T) {
	share(t)
	program := buildRelease(t, "f375ef6")
	c, vault := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3})
	u := c.user("s1")
	files := map[string][]byte{"a//b c+d": []byte("small"), "empty": {}, "large": content(1, 300_000)}
	must(t, u.createBucket("designs"))
	for key, body := range files {
		must(t, u.put("designs", key, body))
	}
	parts, err := u.sendParts("designs", "film", content(2, minPart), content(3, 300_000))
	must(t, errors.Join(err, u.complete(parts)))
	files["film"] = append(content(2, minPart), content(3, 300_000)...)
	etag := u.describe(t, "designs", "film", nil).Headers.Get("ETag")
	expectAllIn := func(c *cluster) {
		t.Helper()
		for key, body := range files {
			must(t, c.user("s2").expect("designs", key, body))
		}
		same(t, "the film's ETag", c.user("s2").describe(t, "designs", "film", nil).Headers.Get("ETag"), etag)
	}
	daily := []string{"mirror", "--from", c.File, "--to", vault.File, "--delete", "--state", t.TempDir()}
	if out, err := exec.CommandContext(t.Context(), program, daily...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}

	servers := c.serversBut()
	c.awaitComplete()
	c.kill(servers...)
	for _, server := range servers {
		c.flipBit(server, files["large"][1000:1100])
		c.flipBit(server, files["film"][1000:1100])
	}
	c.restart(servers...)
	lost := api.Audited{Lost: []api.File{{Bucket: "designs", Key: "empty"}}}
	for _, key := range []string{"large", "film"} {
		c.eventually(func() error {
			if err := u.expect("designs", key, files[key]); err == nil || !strings.Contains(err.Error(), "DataLost") {
				return fmt.Errorf("%s is not lost: %w", key, err)
			}
			return nil
		})
		lost.Lost = append(lost.Lost, api.File{Bucket: "designs", Key: key})
	}
	text, err := json.Marshal(lost)
	audit := filepath.Join(t.TempDir(), "lost.json")
	must(t, errors.Join(err, os.WriteFile(audit, text, 0o600)))
	mirrored(t, vault.File, c.File, t.TempDir(), "2 copied, 1 unchanged, 0 deleted", "--lost", audit)
	expectAllIn(c)

	next := c.successor()
	mirrored(t, vault.File, next.File, t.TempDir(), "4 copied, 0 unchanged, 0 deleted", "--restore")
	expectAllIn(next)
}
