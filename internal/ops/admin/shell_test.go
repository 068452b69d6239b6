package admin

import (
	"os"
	"path/filepath"
	"testing"

	"baton.example/baton/internal/proto/api"
)

func TestOnlyACommandThatSucceedsLeavesAReceipt(t *testing.T) {
	shell := RestartShell{Script: "exit 3", LockFile: os.DevNull, Receipts: filepath.Join(t.TempDir(), "receipts")}
	turn := api.Turn{ID: 1, Address: "[::1]:9001", Stopped: 7}
	if err := shell.Restart(turn); err == nil || shell.Succeeded(turn) {
		t.Fatalf("a command that failed gave %v, and a receipt: %v", err, shell.Succeeded(turn))
	}
	shell.Script = "true"
	if err := shell.Restart(turn); err != nil || !shell.Succeeded(turn) {
		t.Fatalf("a command that succeeded gave %v, and a receipt: %v", err, shell.Succeeded(turn))
	}
	turn.Stopped++
	if shell.Succeeded(turn) {
		t.Error("the receipt counts for a later boot")
	}
	shell.Receipts = ""
	if err := shell.Restart(turn); err != nil || shell.Succeeded(turn) {
		t.Errorf("with no place for receipts: %v", err)
	}
}

func TestNoReceiptCountsUnderAControllerThatNamesNoBoot(t *testing.T) {
	shell := RestartShell{Script: "true", LockFile: os.DevNull, Receipts: t.TempDir()}
	turn := api.Turn{ID: 1, Address: "[::1]:9001"}
	if err := shell.Restart(turn); err != nil || shell.Succeeded(turn) {
		t.Errorf("the command gave %v, and a receipt for every later redeploy: %v", err, shell.Succeeded(turn))
	}
}

// The command ends its outer shell, as a reboot would. One such end may have been a power cut.
func TestACommandThatRebootsThisMachineIsRepeatedOnlyOnce(t *testing.T) {
	shell := RestartShell{Script: "kill -9 $PPID", LockFile: os.DevNull, Receipts: t.TempDir(), BootID: "first"}
	turn := api.Turn{ID: 1, Address: "[::1]:9001", Stopped: 7}
	for _, step := range []struct {
		reboots, succeeded bool
	}{{false, false}, {false, false}, {true, false}, {true, true}, {true, false}} {
		turn.Stopped++
		if shell.Restart(turn) == nil {
			t.Fatal("the command has ended well")
		}
		if step.reboots {
			shell.BootID += "'s successor"
		}
		if shell.Succeeded(turn) != step.succeeded {
			t.Fatalf("the command for boot %d does not give %+v", turn.Stopped, step)
		}
	}
}
