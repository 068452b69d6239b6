package secret

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// commandTimeout is how long a start waits for a KMS or a TPM.
const commandTimeout = time.Minute

// FromCommand reads a secret from what a shell command prints. The command's standard error is this process's.
func FromCommand(ctx context.Context, command string) (Secret, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, commandTimeout, fmt.Errorf("it did not end within %v", commandTimeout))
	defer cancel()
	var printed output
	cmd := exec.CommandContext(ctx, "/bin/sh", "-c", command)
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = &printed, os.Stderr, time.Second
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	switch err := cmd.Run(); {
	case ctx.Err() != nil:
		return Secret{}, context.Cause(ctx)
	case printed.refusal != nil:
		return Secret{}, printed.refusal
	case err != nil:
		return Secret{}, err
	}
	return Parse(string(printed.text))
}

// output takes as much as a secret file may hold.
type output struct {
	text    []byte
	refusal error
}

func (o *output) Write(b []byte) (int, error) {
	if len(o.text)+len(b) > maxFileSize {
		o.refusal = fmt.Errorf("it printed more than %d bytes", maxFileSize)
		return 0, o.refusal
	}
	o.text = append(o.text, b...)
	return len(b), nil
}
