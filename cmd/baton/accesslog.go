package main

import (
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/monitor"
	"baton.example/baton/internal/sys/linelog"
	"baton.example/baton/internal/sys/proxies"
)

// accessLogFlags give a server its access log. The log tells an auditor who did what. It is off by default, because it
// keeps the names of erased files: turn it on where reads must be accounted for. See journal/decisions/access-log.md.
type accessLogFlags struct {
	path string
	file *linelog.Log
	add  func(line any) // nil while the log is off
}

func (f *accessLogFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.path, "access-log", "",
		"append a JSON line for each S3 call to this `FILE`, which keeps the names of erased files; SIGHUP reopens it")
}

func (f *accessLogFlags) open(log *slog.Logger, watch *monitor.Monitor) (err error) {
	defer watch.Register(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "baton_access_log_lost_lines_total", Help: "Calls that the access log lacks, because its file was stuck.",
	}, f.lostLines))
	if f.path == "" {
		return nil
	}
	if f.file, err = linelog.Open(f.path, log.With("access_log", f.path)); err != nil {
		return fmt.Errorf("--access-log: %w", err)
	}
	f.add = f.file.Add
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	go func() {
		for range hangUps {
			f.file.Reopen()
		}
	}()
	return nil
}

func (f *accessLogFlags) lostLines() float64 {
	if f.file == nil {
		return 0
	}
	return float64(f.file.Lost())
}

func (f *accessLogFlags) close(log *slog.Logger) {
	if f.file == nil {
		return
	}
	if err := f.file.Close(); err != nil {
		log.Error("the access log is incomplete", "error", err)
	}
}

// proxyFlags name the proxies in front of a server or a gateway.
type proxyFlags struct {
	typed   []string
	trusted proxies.Trusted // set by parse
}

func (f *proxyFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&f.typed, "trusted-proxy", nil,
		"the IP `ADDRESS` or network of a proxy whose X-Forwarded-For the logs believe")
}

func (f *proxyFlags) parse() (err error) {
	if f.trusted, err = proxies.Parse(f.typed); err != nil {
		return fmt.Errorf("--trusted-proxy: %w", err)
	}
	return nil
}
