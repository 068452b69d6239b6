package main

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/config"
)

func upCommand() *cobra.Command {
	var o local.Options
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a cluster on this machine",
		Long: "Starts three control members and some servers on loopback, and stays in the foreground until it is interrupted.\n" +
			"Run again on the same directory, it reopens the same cluster.",
		Example: "  baton up --dir baton-data\n  baton up --servers 9 --skew 2s --set renew-every=1m",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			// To local, zero means that the flag was left out.
			for name, value := range map[string]*int{"servers": &o.Servers, "port": &o.Port} {
				if !cmd.Flags().Changed(name) {
					*value = 0
				} else if *value == 0 {
					return fmt.Errorf("--%s cannot be 0", name)
				}
			}
			return runUp(cmd, o)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&o.Servers, "servers", local.DefaultServers, "how many servers to run")
	flags.StringVar(&o.Dir, "dir", "baton-data", "the directory for all data, logs and cluster.json")
	flags.IntVar(&o.Port, "port", local.DefaultPort, "the first port; a cluster of N servers uses 3N+10")
	flags.DurationVar(&o.Skew, "skew", 0, "spread the servers' clocks over this span")
	flags.StringArrayVar(&o.Settings, "set", nil, settingsUsage)
	flags.BoolVar(&o.TLS, "tls", false, "serve S3 over TLS, with a certificate that DIR/ca.pem vouches for; later runs keep it")
	flags.BoolVar(&o.AccessLog, "access-log", false,
		"have each server log its S3 calls in DIR/SERVER.access.log, which keeps the names of erased files")
	flags.BoolVar(&o.Plain, "plain", false, plainUsage)
	return cmd
}

const settingsUsage = "a setting of the cluster, as `NAME=VALUE`; baton status lists them"

func runUp(cmd *cobra.Command, o local.Options) (err error) {
	if _, err := config.ParseOverrides(o.Settings); err != nil {
		return err
	}
	if o.Binary, err = os.Executable(); err != nil {
		return err
	}
	ctx, began := cmd.Context(), time.Now()
	o.Died = func(err error) {
		// An interrupt from the terminal reaches the children too.
		if ctx.Err() == nil {
			cmd.PrintErrln(err)
		}
	}
	cluster, err := local.Start(ctx, o)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	where, stop, err := serveConsole(cmd, cluster.Cluster, &consoleFlags{listen: strings.TrimPrefix(cluster.Console, "http://")})
	if err != nil {
		return fmt.Errorf("the console: %w", err)
	}
	defer stop()
	cmd.PrintErrf("%d servers are serving, after %.1f s. Ctrl-C stops them.\n  S3 endpoint:  %s (any server's will do)\n  credentials:  in %s\n  to operate:   export BATON_CLUSTER=%[4]s\n",
		len(cluster.Servers), time.Since(began).Seconds(), cluster.Servers[0].Endpoint, cluster.File)
	if cluster.CAFile != "" {
		cmd.PrintErrf("  to trust it:  export AWS_CA_BUNDLE=%s\n", cluster.CAFile)
	}
	cmd.PrintErrln("  console:     ", where)
	<-ctx.Done()
	return nil
}
