package main

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/s3/transport"
)

const (
	// interruptTimeout is all that requests in flight get after SIGINT.
	interruptTimeout = 2 * time.Second
	// closeTimeout is how long a process that has stopped serving gets to close its files.
	closeTimeout = 10 * time.Second
)

var (
	errInterrupted = errors.New("interrupted")
	errTerminated  = errors.New("terminated")
)

// untilSignal returns a context whose cause tells SIGINT from SIGTERM.
func untilSignal() context.Context {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	ctx, cancel := context.WithCancelCause(context.Background())
	go func() {
		if <-signals == syscall.SIGTERM {
			cancel(errTerminated)
		} else {
			cancel(errInterrupted)
		}
	}()
	return ctx
}

// exitSoon ends the process if closing takes too long, as on a device with no room at all. Nothing that was acknowledged
// depends on a clean close.
func exitSoon(log *slog.Logger) {
	time.AfterFunc(closeTimeout, func() {
		log.Error("closing takes too long: exiting without it; the next start replays the log")
		exitAtOnce()
	})
}

// stopFlags say how a server leaves its clients.
type stopFlags struct {
	notice, timeout time.Duration
	stopping        transport.Stop
}

func (f *stopFlags) register(cmd *cobra.Command) {
	cmd.Flags().DurationVar(&f.notice, "stop-notice", 5*time.Second, "after SIGTERM, how long to go on serving while /-/ready answers 503")
	cmd.Flags().DurationVar(&f.timeout, "stop-timeout", time.Minute, "how long requests in flight then get")
}

func (f *stopFlags) check() error {
	if f.notice < 0 || f.timeout < 0 {
		return errors.New("--stop-notice and --stop-timeout must not be negative")
	}
	return nil
}

// stop gives load balancers time to notice, and then requests time to end. SIGINT is in a hurry.
func (f *stopFlags) stop(front *http.Server, cause error, log *slog.Logger) error {
	notice, timeout := f.notice, f.timeout
	if errors.Is(cause, errInterrupted) {
		notice, timeout = 0, min(timeout, interruptTimeout)
	}
	log.Info("stopping", "cause", cause, "notice", notice)
	return f.stopping.Drain(front, notice, timeout, log)
}
