package local

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// child is one run of a Process's command.
type child struct {
	cmd      *exec.Cmd
	exited   chan struct{}
	expected atomic.Bool // it has been told to end
	err      error       // how it ended; set before exited closes
}

// startChild calls died if the child ends without having been told to.
func startChild(p Process, threads int, memory int64, died func(error)) (*child, error) {
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	c := &child{cmd: exec.Command(p.Command[0], p.Command[1:]...), exited: make(chan struct{})}
	c.cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", threads), fmt.Sprint("GOMEMLIMIT=", memory))
	c.cmd.Stdout, c.cmd.Stderr, c.cmd.SysProcAttr = log, log, childAttributes()
	if err := c.cmd.Start(); err != nil {
		return nil, fmt.Errorf("starting %s: %w", p.Name, err)
	}
	go func() {
		_ = c.cmd.Wait() // ProcessState says it all
		c.err = fmt.Errorf("%s ended (%s); %s", p.Name, c.cmd.ProcessState, p.lastLogLine())
		close(c.exited)
		if !c.expected.Load() {
			died(c.err)
		}
	}()
	return c, nil
}

func (c *child) running() bool {
	select {
	case <-c.exited:
		return false
	default:
		return true
	}
}

// end asks the child to end, and wakes it in case it is paused. It does not wait.
func (c *child) end(with syscall.Signal) {
	c.expected.Store(true)
	// The only failure is that it has already ended.
	_ = c.cmd.Process.Signal(with)
	_ = c.cmd.Process.Signal(syscall.SIGCONT)
}

// awaitStop waits until a child has stopped or ended. Its threads run on for a while after SIGSTOP is sent.
func awaitStop(pid int) error {
	err := unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
	if errors.Is(err, unix.ECHILD) {
		return nil // it has ended, and been reaped
	}
	return err
}

// lastLogLine returns the last line of the process's log, for an error message.
func (p *Process) lastLogLine() string {
	const tailBytes = 2048
	f, err := os.Open(p.Log)
	if err != nil {
		return err.Error()
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err.Error()
	}
	tail := make([]byte, tailBytes)
	n, _ := f.ReadAt(tail, max(0, info.Size()-tailBytes)) // a short log ends in EOF
	tail = bytes.TrimSpace(tail[:n])
	if len(tail) == 0 {
		return p.Log + " is empty"
	}
	return fmt.Sprintf("%s ends: %s", p.Log, tail[bytes.LastIndexByte(tail, '\n')+1:])
}
