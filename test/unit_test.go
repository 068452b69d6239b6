package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestTheUnitRequiresTheFirstMountAndWaitsForTheOthers(t *testing.T) {
	t.Parallel()
	unit, err := os.ReadFile("../deploy/baton-server.service")
	must(t, err)
	find := func(pattern string) string {
		match := regexp.MustCompile(pattern).FindSubmatch(unit)
		if match == nil {
			t.Fatalf("the unit has no %s", pattern)
		}
		return string(match[1])
	}
	if first, required := find(`--dir (\S+)`), find(`(?m)^RequiresMountsFor=(.*)`); first != required {
		t.Errorf("it requires %s, and the first directory is %s", required, first)
	}

	dir := t.TempDir()
	fstab, late := filepath.Join(dir, "fstab"), filepath.Join(dir, "late")
	must(t, os.WriteFile(fstab, []byte("/dev/a "+late+" ext4 nofail 0 0\n/dev/b /never ext4 noauto,nofail 0 0\n/dev/c none swap nofail 0 0\n"), 0o600))
	// The minus lets the server start once the time is up. Without the plus, each of ReadWritePaths= would pass for mounted.
	wait := exec.CommandContext(t.Context(), "sh", "-c", strings.ReplaceAll(find(`(?m)^ExecStartPre=-\+(/usr/bin/timeout .*)`), "$$", "$"))
	wait.Env = append(os.Environ(), "LIBMOUNT_FSTAB="+fstab)
	ended := make(chan error, 1)
	go func() { ended <- wait.Run() }()
	select {
	case err := <-ended:
		t.Fatalf("it did not wait: %v", err)
	case <-time.After(time.Second):
	}
	must(t, os.Symlink("/proc", late)) // which looks like a mount
	must(t, <-ended)
}

func TestTheUnitLetsJournaldDropNoLine(t *testing.T) {
	t.Parallel()
	unit, err := os.ReadFile("../deploy/baton-server.service")
	must(t, err)
	if !regexp.MustCompile(`(?m)^LogRateLimitIntervalSec=0$`).Match(unit) {
		t.Error("journald would drop the lines of deletions that pass its rate limit")
	}
}
