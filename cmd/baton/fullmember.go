package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"baton.example/baton/internal/control/ledger"
)

// foundFull is the environment variable by which a control member knows that it has begun again on a full disk.
const foundFull = "CONTROL_DISK_WAS_FULL"

// parentDeath is the signal that this process gets when its parent dies. Only the main thread has it, which runs the initializers.
var parentDeath = func() (signal int32) {
	_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0)
	return signal
}()

// runMember is ledger.Run, and outlasts a full disk.
func runMember(ctx context.Context, o ledger.Options) error {
	if _, wasFull := os.LookupEnv(foundFull); wasFull {
		if err := ledger.AwaitRoom(ctx, o.Dir, o.Log); err != nil || ctx.Err() != nil {
			return err
		}
	}
	o.Full = func(err error) { beginAgain(ctx, err, o.Log) }
	err := ledger.Run(ctx, o)
	if ledger.IsFull(err) {
		o.Full(err)
	}
	return err
}

// beginAgain runs the program anew in this process, which is as safe as a crash. It returns if the process is to end anyway,
// or if that fails.
func beginAgain(ctx context.Context, cause error, log *slog.Logger) {
	if ctx.Err() != nil {
		return
	}
	runtime.LockOSThread() // the thread that runs the program becomes the main one
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(parentDeath), 0, 0, 0) // the kernel has taken this signal before
	program, err := os.Executable()
	if err == nil {
		err = os.Setenv(foundFull, "1")
	}
	if err == nil {
		err = syscall.Exec(program, os.Args, os.Environ())
	}
	log.Error("stopping", "error", fmt.Errorf("%w, and beginning again failed: %w", cause, err))
}
