package fleet

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/cmd/baton-lab/pagecache"
	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/ops/local"
)

const (
	startLimit = 2 * time.Minute
	startPoll  = 200 * time.Millisecond
	evictEvery = 100 * time.Millisecond
)

func upCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run one machine's share of the cluster, and record the machine each second",
		Long:  "It runs until SIGTERM, and then kills the share. Given the same --data and --out again, it restarts the share and records on.",
	}
	program := cmd.Flags().String("program", "./baton", "any build of baton")
	data := cmd.Flags().String("data", "", "the `DIR` for the processes' data")
	cobra.CheckErr(cmd.MarkFlagRequired("data"))
	return onMachine(cmd, func(cmd *cobra.Command, m *machine) error { return m.up(cmd.Context(), *program, *data) })
}

func (m *machine) up(signalled context.Context, program, data string) error {
	if err := os.MkdirAll(data, 0o700); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(signalled)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	var running []started
	group.Go(func() error {
		for _, p := range m.share {
			child, err := m.start(ctx, p, program, data)
			if err != nil {
				return err
			}
			running = append(running, started{p, child.Process.Pid})
			group.Go(func() error {
				_ = child.Wait() // ProcessState says it all
				return fmt.Errorf("%s has ended (%v); its log is in %s", p.name(), child.ProcessState, m.out)
			})
			if p.role == serverRole {
				go pagecache.KeepEvicting(ctx, filepath.Join(data, p.name(), "pieces"), evictEvery)
			}
		}
		return m.record(ctx, running)
	})
	err := group.Wait()
	if signalled.Err() == nil {
		return err
	}
	return nil
}

func (m *machine) start(ctx context.Context, p process, program, data string) (*exec.Cmd, error) {
	if p.role == gatewayRole {
		if err := m.writeGatewayFile(ctx, data); err != nil {
			return nil, err
		}
	}
	log, err := appendTo(filepath.Join(m.out, p.name()+".log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	child := exec.CommandContext(ctx, program, m.arguments(p, data)...)
	child.Stdout, child.Stderr = log, log
	return child, child.Start()
}

func appendTo(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

func gatewayFile(data string) string { return filepath.Join(data, "gateway.json") }

func (p *plan) writeGatewayFile(ctx context.Context, data string) error {
	if err := awaitReady(ctx, p.cluster.Endpoints()[0]); err != nil {
		return err
	}
	key, err := storm.GatewayKey(p.cluster)
	if err != nil {
		return err
	}
	return writeJSON(gatewayFile(data), &local.Cluster{AccessKey: key.AccessKey, SecretKey: key.SecretKey, Servers: p.cluster.Servers})
}

// awaitReady returns once each of some servers or gateways has been seen to serve.
func awaitReady(ctx context.Context, endpoints ...string) error {
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	client := http.Client{Timeout: 2 * time.Second}
	defer client.CloseIdleConnections()
	ready := func(endpoint string) bool {
		response, err := client.Get(endpoint + extension.ReadyPath)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	for _, endpoint := range endpoints {
		for !ready(endpoint) {
			if !bench.Sleep(ctx, startPoll) {
				return fmt.Errorf("%s is not serving: %w", endpoint, ctx.Err())
			}
		}
	}
	return nil
}
