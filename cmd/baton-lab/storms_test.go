package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAStormThatFailsStillShowsItsFiguresAndTheNextOneRuns(t *testing.T) {
	const demo = `#!/bin/sh
echo '{"offered_ops_per_second": 99.6, "load": {"failed": 2}, "span": {"p999_ms": 1.26, "max_ms": 7}, "settled_seconds": 3, "complete_seconds": 4}'
case "$*" in *kill) echo "the check failed" >&2; exit 1; esac`
	dir := t.TempDir()
	t.Setenv("BATON", filepath.Join(dir, "baton"))
	if err := os.WriteFile(os.Getenv("BATON"), []byte(demo), 0o700); err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	cmd := stormsCommand()
	cmd.SetOut(&out)
	cmd.SetErr(&out)
	cmd.SetArgs([]string{"--out", dir, "--", "--fault kill", "--fault none"})
	err := cmd.Execute()
	const figures = ": 100/s p99.9 1.3 max 7 ms, failed 2, settled 3.0 complete 4.0 s\n"
	want := "--fault kill" + figures + "--fault kill: exit status 1: the check failed\n--fault none" + figures
	if err == nil || !strings.HasPrefix(out.String(), want) {
		t.Errorf("%v, after:\n%s", err, &out)
	}
}
