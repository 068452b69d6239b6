package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/monitor"
	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/sys/memory"
	"baton.example/baton/internal/sys/prompt"
	"baton.example/baton/internal/sys/seal"
	"baton.example/baton/internal/sys/secret"
)

// daemonFlags are what a server, a control member and a gateway have in common.
type daemonFlags struct {
	secretFile, monitor string
	secretCommand       string
	plain               bool
	logLevel            slog.Level
	logFormat           string
	plan                memory.Plan    // set by start
	logQueue            *prompt.Writer // set by start
	sources             *settings
	carriedLog          string // the file of carryLog. A server sets it before start.
}

func (f *daemonFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.secretFile, "secret-file", "", "the `FILE` that holds the cluster's secret")
	cmd.Flags().StringVar(&f.secretCommand, "secret-command", "", "a shell `COMMAND` that prints that file's content, in place of --secret-file")
	cmd.MarkFlagsOneRequired("secret-file", "secret-command")
	cmd.MarkFlagsMutuallyExclusive("secret-file", "secret-command")
	cmd.Flags().BoolVar(&f.plain, "plain", false, plainUsage)
	f.registerWithoutSecret(cmd)
}

// --plain saves the CPU that journal/decisions/encryption-at-rest.md measures. It is off because a stolen disk then shows every file.
const plainUsage = "do not encrypt new directories, since their disks are encrypted already"

func (f *daemonFlags) loadSecret(ctx context.Context) (secret.Secret, error) {
	if err := seal.CheckCiphers(); err != nil {
		return secret.Secret{}, err
	}
	if f.secretCommand == "" {
		return secret.Load(f.secretFile)
	}
	s, err := secret.FromCommand(ctx, f.secretCommand)
	if err != nil {
		return s, fmt.Errorf("--secret-command: %w", err)
	}
	return s, nil
}

func (f *daemonFlags) registerWithoutSecret(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.monitor, "monitor-listen", "", "the `HOST:PORT` for /metrics, /-/live, /-/ready and profiles")
	flags.TextVar(&f.logLevel, "log-level", slog.LevelInfo, "the least `LEVEL` logged: debug, which logs every request, info, warn or error")
	flags.StringVar(&f.logFormat, "log-format", "text", "the `FORMAT` of log lines: text or json")
	f.sources = takeSettings(cmd)
}

// start returns the process's log and its monitor, which the caller closes.
func (f *daemonFlags) start(role string) (*slog.Logger, *monitor.Monitor, error) {
	if f.logFormat != "text" && f.logFormat != "json" {
		return nil, nil, fmt.Errorf("--log-format must be text or json, not %q", f.logFormat)
	}
	outliveTheLog()
	f.logQueue = prompt.NewWriter(os.Stderr, func(lines int64) []byte {
		var line bytes.Buffer
		f.logTo(&line).Error("the log's reader fell behind, and lines were dropped", "lines", lines)
		return line.Bytes()
	})
	if f.carriedLog != "" {
		f.logQueue.EndTornLine(f.carriedLog)
	}
	log := f.logTo(f.logQueue)
	for _, overridden := range f.sources.overridden {
		log.Warn("the command line overrides a setting", "setting", overridden)
	}
	limit, err := memory.Limit()
	if err != nil {
		return nil, nil, err
	}
	log.Info("keeping to a memory limit", "limit", humanize.IBytes(uint64(limit)))
	f.plan = memory.PlanFor(limit)
	watch := monitor.New(role, build(), log)
	if f.monitor != "" {
		if err := watch.Listen(f.monitor); err != nil {
			return nil, nil, fmt.Errorf("--monitor-listen: %w", err)
		}
	}
	return log, watch, nil
}

// logCipher seals the carried lines, unless they lie beside plain records.
type logCipher struct {
	ring  keyfile.Ring
	plain bool
}

const (
	useLog seal.Use = "unwritten log"
	// sealedLog begins no plain file, which has a number first.
	sealedLog = "sealed\n"
)

func (c logCipher) Seal(lines []byte) []byte {
	if c.plain {
		return lines
	}
	return append([]byte(sealedLog), c.ring.Seal(useLog, lines)...)
}

func (c logCipher) Open(stored []byte) ([]byte, error) {
	if sealed, ok := bytes.CutPrefix(stored, []byte(sealedLog)); ok {
		return c.ring.Open(useLog, sealed)
	}
	return stored, nil
}

// carryLog logs the lines that the last process could not. It returns what keeps this one's for the next.
func (f *daemonFlags) carryLog(cipher logCipher, log *slog.Logger) (keep func() error) {
	keep, err := f.logQueue.Carry(f.carriedLog, cipher)
	if err != nil {
		log.Error("the lines that the last process could not log cannot be read", "error", err)
	}
	return keep
}

// exitWith returns a function that ends the process at once, which is as safe as a crash.
func exitWith(log *slog.Logger) func(error) {
	return func(err error) {
		log.Error("stopping", "error", err)
		exitAtOnce()
	}
}

func (f *daemonFlags) logTo(out io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: f.logLevel}
	if f.logFormat == "json" {
		return slog.New(slog.NewJSONHandler(out, options))
	}
	return slog.New(slog.NewTextHandler(out, options))
}

// outliveTheLog keeps the process running when the reader of its log exits, or its terminal hangs up.
func outliveTheLog() { signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP) }
