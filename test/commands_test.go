package test

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/ops/local"
)

func TestBenchCommand(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	common := []string{"bench", "--cluster", c.File, "--json", "--buckets", "2", "--keys", "10", "--duration", "1s"}
	out, err := exec.CommandContext(t.Context(), binary, append(common, "--workers", "4", "--size", "30KB", "--tail", "1")...).Output()
	must(t, err)
	var report struct {
		bench.Result
		History history.Report
	}
	must(t, json.Unmarshal(out, &report))
	if report.Waits.Count == 0 || report.ServerCPU == 0 || report.History.Versioned == 0 {
		t.Errorf("the report is %s", out)
	}
	must(t, c.user("s1").deleteBucket("bench-00000")) // it has deleted its files

	for flag, want := range map[string]string{"--puts=2": "shares", "--size=1": "size", "--client=x": "client", "--rate=-1": "rate"} {
		out, err := exec.CommandContext(t.Context(), binary, append(common, flag)...).CombinedOutput()
		if err == nil || !strings.Contains(string(out), want) || strings.Count(string(out), "\n") != 1 {
			t.Errorf("%s: %v, %q", flag, err, out)
		}
	}
}

// TestStorm checks the scenario that the demo shows.
func TestAnInterruptedDemoLeavesNothingBehind(t *testing.T) {
	share(t)
	dir := t.TempDir()
	demo := exec.CommandContext(t.Context(), binary, "demo", "--dir", dir, "--servers", "6", "--buckets", "10", "--rate", "50")
	progress, err := demo.StderrPipe()
	must(t, err)
	must(t, demo.Start())
	var said string
	for lines := bufio.NewScanner(progress); lines.Scan(); said += lines.Text() + "\n" {
		if strings.Contains(lines.Text(), "Ordered: at") {
			must(t, demo.Process.Signal(os.Interrupt))
		}
	}
	if err := demo.Wait(); err == nil || !strings.Contains(said, "10 routes each replace 3") {
		t.Errorf("%v\n%s", err, said)
	}
	if left, err := os.ReadDir(dir); err != nil || len(left) > 0 {
		t.Errorf("left behind: %v, %v", left, err)
	}
}

func TestTheShellCompletesNamesFromTheCluster(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	must(t, c.user("s1").createBucket("designs"))
	must(t, c.user("s1").createBucket("other"))
	for typed, want := range map[string]string{"drain ": "s1\ns2\ns3\n:", "move --bucket d": "designs\n:", "wait --until ": "settled\ncomplete\n:"} {
		c.eventually(func() error { // it offers nothing when the machine is slow
			cmd := exec.Command(binary, strings.Split("__complete "+typed, " ")...)
			cmd.Env = append(os.Environ(), "BATON_CLUSTER="+c.File)
			if out, err := cmd.Output(); err != nil || !strings.HasPrefix(string(out), want) {
				return errors.Join(err, fmt.Errorf("%q is completed with %q", typed, out))
			}
			return nil
		})
	}
}

func TestTheConsoleIsNotServedInTheClearBeyondLoopback(t *testing.T) {
	_, file, err := local.Init(t.TempDir(), []string{"127.0.0.1:1"}, nil, "")
	must(t, err)
	out, err := exec.CommandContext(t.Context(), binary, "console", "--cluster", file, "--listen", ":0").CombinedOutput()
	if err == nil || !strings.Contains(string(out), "--tls-cert") {
		t.Errorf("%v: %s", err, out)
	}
}
