package test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/local"
)

// One proxy stands for the salvage: it sets the mark that a salvaged cluster sends. The other makes one of the backup's files old.
func TestARestoreNamesAVersionThatASalvageHasUndone(t *testing.T) {
	share(t)
	c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u, v := c.user("s1"), vault.user("s1")
	must(t, errors.Join(u.createBucket("designs"), v.createBucket("designs")))
	for key, text := range map[string]string{"undone": "old", "unwanted": "old", "equal": "saved", "newer": "new"} {
		must(t, errors.Join(u.put("designs", key, []byte(text)), v.put("designs", key, []byte("saved"))))
	}
	from := vault.behind(func(w http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/newer") {
			w.Header().Set("Last-Modified", "Wed, 01 Jan 2020 00:00:00 GMT")
		}
		return false
	})
	salvaged := c.behind(func(w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set(extension.SalvagedHeader, "7")
		return false
	})
	mirrored(t, from, c.File, state, "0 copied, 4 unchanged, 0 deleted", "--restore", "--accept-revival")
	mirrored(t, from, salvaged, state, "0 copied, 2 unchanged, 0 deleted, not designs/undone, not designs/unwanted", "--restore", "--accept-revival")
	must(t, u.delete("designs", "undone"))
	mirrored(t, from, salvaged, state, "1 copied, 2 unchanged, 0 deleted, not designs/unwanted", "--restore", "--accept-revival")
	mirrored(t, from, salvaged, state, "0 copied, 4 unchanged, 0 deleted", "--restore", "--accept-revival", "--accept-loss")
	for key, want := range map[string]string{"undone": "saved", "unwanted": "old", "equal": "saved", "newer": "new"} {
		must(t, u.expect("designs", key, []byte(want)))
	}
}
