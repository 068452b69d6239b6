package test

import (
	"os"
	"path/filepath"
	"testing"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/sys/secret"
)

func TestAnExportWithAnOlderSecretFileDropsNoLiveKey(t *testing.T) {
	share(t)
	c, export := startCluster(t, local.Options{Servers: 3}), "export --to "+filepath.Join(t.TempDir(), "teams.json")
	old, err := os.ReadFile(c.SecretFile)
	must(t, err)
	_, err = c.operator.CreateKey(api.CreateKey{Name: "ended", Admin: true, Secret: secret.Generate().Digest()})
	must(t, err)
	c.startConsole()
	daily := c.holder("daily", "teams")
	same(t, "the console's export beside a key that has ended", daily.tries(export), "")

	ask[rotation](c, "secret", "rotate")
	for _, name := range append(c.controls(), c.serversBut()...) {
		c.kill(name)
		c.restart(name)
	}
	c.awaitComplete()
	ask[rotation](c, "secret", "retire")
	ask[keyPair](c, "key", "create", "new", "--read-all")
	same(t, "the keys that the present secret exports", len(ask[api.Export](c, "export").Keys), 1)

	daily.expectRefusal("export", "present secret file")
	must(t, os.WriteFile(c.SecretFile, old, 0o600))
	c.expectRefusal("export", "present secret file")
}
