//go:build awscli

package test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"baton.example/baton/internal/ops/local"
)

func TestAWSCLI(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	dir := t.TempDir()
	calls := 0
	aws := func(args ...string) (string, error) {
		calls++
		endpoint := c.Endpoints()[calls%3]
		cmd := exec.CommandContext(t.Context(), "aws", append([]string{"--endpoint-url", endpoint, "s3"}, args...)...)
		cmd.Dir = dir
		cmd.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID="+c.AccessKey, "AWS_SECRET_ACCESS_KEY="+c.SecretKey,
			"AWS_DEFAULT_REGION=us-east-1", "AWS_EC2_METADATA_DISABLED=true",
			"AWS_CONFIG_FILE="+os.DevNull, "AWS_SHARED_CREDENTIALS_FILE="+os.DevNull)
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	succeed := func(args ...string) string {
		t.Helper()
		out, err := aws(args...)
		if err != nil {
			t.Fatalf("aws s3 %v: %v\n%s", args, err, out)
		}
		return out
	}

	const name, url = "drafts/new logo+ü.fig", "s3://designs/drafts/new logo+ü.fig"
	want := content(1, 3_000_000)
	must(t, os.WriteFile(filepath.Join(dir, "up"), want, 0o600))
	succeed("mb", "s3://designs")
	succeed("cp", "up", url)
	if out := succeed("ls", "--recursive", "s3://designs"); !strings.Contains(out, "3000000 "+name) {
		t.Fatalf("the listing is %q", out)
	}
	succeed("cp", url, "down")
	if got, err := os.ReadFile(filepath.Join(dir, "down")); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("the file came back different: %d bytes, %v", len(got), err)
	}
	succeed("rm", url)
	if out, err := aws("cp", url, "again"); err == nil || !strings.Contains(out, "404") {
		t.Fatalf("getting the deleted file: %v, %q", err, out)
	}
	succeed("rb", "s3://designs")
	if out := succeed("ls"); out != "" {
		t.Fatalf("the list of buckets is %q", out)
	}
}
