package admin

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/sys/durable"
)

// RestartShell runs the operator's command for one server at a time.
//
// A command outlives an interrupted redeploy, since cutting it short could leave its server stopped. So the redeploy that
// resumes must not hand routes back while one may still stop its server. Each holds a shared lock to show that it runs.
type RestartShell struct {
	Script string
	// LockFile is only locked, never written. Every operator's machine has the cluster's secret. Whoever replaces it asks Running first.
	LockFile string
	// Receipts is a directory in which each command that succeeds leaves a file, for a redeploy that resumes.
	// If it is empty or cannot be written, that redeploy repeats the command.
	Receipts string
	// BootID names this machine's present boot, or is empty. A command that reboots the machine can leave no receipt.
	BootID string
}

// begun stands in a receipt's place while its command runs.
type begun struct {
	Turn, BootID string
	// AfterReboot says that a reboot has cut short the command before this one.
	AfterReboot bool
}

// holdLock keeps the lock in an outer shell, and closes it for the command $1. Otherwise a server that the command starts in
// the background would inherit the lock and never release it. After a success the shell writes $2 to the receipt $3.
const holdLock = `sh -c "$1" 3<&- || exit; { mkdir -p "${3%/*}" && echo "$2" >"$3"; } 2>/dev/null; exit 0`

// Restart runs the command for one server, and returns when it has ended.
func (s RestartShell) Restart(t api.Turn) error {
	host, _, err := net.SplitHostPort(t.Address)
	if err != nil {
		return err
	}
	lock, err := s.lock(syscall.LOCK_SH)
	if err != nil {
		return err
	}
	defer lock.Close()
	s.noteBegun(t)
	cmd := exec.Command("sh", "-c", holdLock, "sh", s.Script, receiptText(t), s.receipt(t))
	cmd.Env = append(os.Environ(),
		"BATON_SERVER="+t.Name, "BATON_ZONE="+t.Zone, "BATON_HOST="+host, "BATON_ADDRESS="+t.Address, "BATON_ENDPOINT="+t.Endpoint)
	// Its output goes straight to stderr: stdout is for the result, and a pipe would break with this process.
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = os.Stderr, os.Stderr, []*os.File{lock}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // out of reach of Ctrl-C
	return cmd.Run()
}

// Succeeded reports whether the command that was to stop a turn's boot has ended well on this machine.
// A turn that 0.5.0 began does not name that boot, so a receipt could be of any earlier redeploy.
// One reboot during a command may have been a power cut. Two in a row are what the command does.
func (s RestartShell) Succeeded(t api.Turn) bool {
	if t.Stopped == 0 {
		return false
	}
	if last, is := s.endedByReboot(t); is {
		return last.AfterReboot && last.Turn == receiptText(t)
	}
	text, err := os.ReadFile(s.receipt(t))
	return err == nil && string(text) == receiptText(t)+"\n"
}

// noteBegun may fail, at the price of a repeat.
func (s RestartShell) noteBegun(t api.Turn) {
	if s.Receipts == "" || s.BootID == "" || os.MkdirAll(s.Receipts, 0o700) != nil {
		return
	}
	last, rebooted := s.endedByReboot(t)
	if text, err := json.Marshal(begun{receiptText(t), s.BootID, rebooted && !last.AfterReboot}); err == nil {
		_ = durable.WriteFile(s.receipt(t), text)
	}
}

// endedByReboot returns a server's last command, if that began in an earlier boot of this machine and has left no receipt.
func (s RestartShell) endedByReboot(t api.Turn) (last begun, _ bool) {
	text, err := os.ReadFile(s.receipt(t))
	if err != nil || json.Unmarshal(text, &last) != nil {
		return begun{}, false
	}
	return last, s.BootID != "" && last.BootID != s.BootID
}

func (s RestartShell) receipt(t api.Turn) string {
	if s.Receipts == "" {
		return ""
	}
	return filepath.Join(s.Receipts, url.QueryEscape(t.Address))
}

func receiptText(t api.Turn) string { return fmt.Sprint(t.ID, t.Stopped) }

// Running reports whether a command of any redeploy of this cluster is running on this machine, or may be.
func (s RestartShell) Running() bool {
	lock, err := s.lock(syscall.LOCK_EX | syscall.LOCK_NB)
	return err != nil || lock.Close() != nil
}

func (s RestartShell) lock(how int) (*os.File, error) {
	f, err := os.Open(s.LockFile)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(f.Fd()), how); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}
