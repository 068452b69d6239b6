package main

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestABackupThatHasNeverListedItsVaultIsOld(t *testing.T) {
	dir := t.TempDir()
	file, metrics := filepath.Join(dir, "vault.json"), filepath.Join(dir, "backup.prom")
	refusing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }))
	defer refusing.Close()
	described := `{"bucket": "vault", "access_key": "a", "secret_key": "b", "servers": [{"endpoint": "` + refusing.URL + `"}]}`
	if err := os.WriteFile(file, []byte(described), 0o600); err != nil {
		t.Fatal(err)
	}
	vault, err := openVault(file)
	if err != nil {
		t.Fatal(err)
	}
	cmd := &cobra.Command{}
	cmd.SetContext(t.Context())
	for _, want := range []string{`baton_backup_last_good_timestamp_seconds{vault="vault"} 0`, "what an earlier run wrote"} {
		_, err := listSnapshots(cmd, vault, metrics)
		if written, _ := os.ReadFile(metrics); err == nil || !strings.Contains(string(written), want) {
			t.Errorf("the listing gave %v, and the metrics are %q", err, written)
		}
		if err := os.WriteFile(metrics, []byte("what an earlier run wrote"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}
