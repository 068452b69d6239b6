package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/admin"
)

// redeployTrial keeps a program that dies soon after its start from reaching a second batch.
const redeployTrial = 10 * time.Second

// redeployLinger is the longest that a busy controller counts a silent server as up.
const redeployLinger = 10 * time.Second

func redeployCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "redeploy --exec CMD",
		Short: "Restart every server, batch by batch, while its routes are lent out",
		Long: `Restart every server, batch by batch, while its routes are lent out. Run it again to resume after an interruption.

CMD runs under sh, once for each server, when that server is safe to stop. It must stop the server and start it again.
It finds the server in BATON_SERVER, BATON_ZONE, BATON_HOST, BATON_ADDRESS and BATON_ENDPOINT.`,
		Example: `  baton redeploy --exec 'ssh "$BATON_HOST" sudo systemctl restart baton-server'`,
		Args:    cobra.NoArgs,
	}
	order := admin.Redeploy{Trial: redeployTrial, Linger: redeployLinger}
	flags := cmd.Flags()
	script := flags.String("exec", "", "the shell command `CMD` that restarts one server")
	abort := flags.Bool("abort", false, "end an interrupted redeploy, and hand its loans back")
	flags.IntVar(&order.Batch, "batch", 0, "restart at most `N` servers at once (default a tenth of them)")
	flags.DurationVar(&order.Timeout, "timeout", 10*time.Minute, "fail if a batch takes this long to be safe to stop, or to be back")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		switch {
		case *abort == (strings.TrimSpace(*script) != ""):
			return errors.New("give either --exec CMD, the command that restarts one server, or --abort")
		case flags.Changed("batch") && order.Batch < 1:
			return errors.New("--batch must be at least 1")
		case order.Timeout <= 0:
			return errors.New("--timeout must be more than 0s")
		}
		return nil
	}
	return operate(cmd, func(client *admin.Client, _ []string) (*admin.Redeployed, error) {
		if *abort {
			return client.AbortRedeploy(cmd.Context())
		}
		cluster, err := loadCluster(cmd)
		if err != nil {
			return nil, err
		}
		host, err := os.Hostname()
		if err != nil {
			return nil, err
		}
		shell := admin.RestartShell{Script: *script, LockFile: cmp.Or(cluster.SecretFile, clusterFile(cmd))}
		if cache, err := os.UserCacheDir(); err == nil {
			shell.Receipts = filepath.Join(cache, "baton", "restarts")
		}
		if id, err := os.ReadFile("/proc/sys/kernel/random/boot_id"); err == nil {
			shell.BootID = string(id)
		}
		order.Succeeded = shell.Succeeded
		order.Restart, order.Orphans, order.Operator = shell.Restart, shell.Running, fmt.Sprintf("process %d on %s", os.Getpid(), host)
		order.Machine, order.Progress = host, redeployProgress()
		return client.Redeploy(cmd.Context(), order)
	}, showRedeployed)
}

func showRedeployed(w io.Writer, r *admin.Redeployed) {
	fmt.Fprintf(w, "Restarted %d of %d servers.\n", len(r.Restarted), len(r.Restarted)+len(r.Left))
	for _, s := range r.Restarted {
		fmt.Fprintf(w, "%s\t%s\n", s.Name, s.Build)
	}
	if len(r.Left) > 0 {
		fmt.Fprintf(w, "Not restarted: %s\n", strings.Join(r.Left, " "))
	}
}
