package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"baton.example/baton/internal/ops/console"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/sys/certs"
	"baton.example/baton/internal/sys/connlimit"
)

const consoleConnections = 256

type consoleFlags struct {
	listen   string
	gateways []string
	vault    string
	tls      tlsFlags
}

func consoleCommand() *cobra.Command {
	var f consoleFlags
	cmd := &cobra.Command{
		Use:   "console",
		Short: "Serve the web console",
		Long: "Serves a page with the timeline of windows, the servers' health and live waits, from which moves can be scheduled.\n" +
			"It needs the cluster's secret, and also serves the HTTP API and the commands of those who have a credential instead.",
		Example: "  baton console\n  baton console --listen :9443 --tls-cert console.pem --tls-key console.key",
		Args:    cobra.NoArgs,
	}
	clusterFlag(cmd)
	cmd.Flags().StringVar(&f.listen, "listen", "127.0.0.1:9090", "the `HOST:PORT` to serve; any but loopback needs TLS")
	cmd.Flags().StringSliceVar(&f.gateways, "gateways", nil, "show whether the gateways at these `URLS` are ready")
	cmd.Flags().StringVar(&f.vault, "vault", "", "show the age of the backup in the vault that this `FILE` describes")
	f.tls.register(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cluster, err := loadCluster(cmd)
		if err != nil {
			return err
		}
		outliveTheLog()
		where, stop, err := serveConsole(cmd, cluster, &f)
		if err != nil {
			return err
		}
		defer stop()
		cmd.PrintErrln("The console is at", where)
		<-cmd.Context().Done()
		return nil
	}
	return cmd
}

// addOutside tells a console of the gateways and the vault.
func (f *consoleFlags) addOutside(page *console.Console, caFile string) error {
	if len(f.gateways) > 0 {
		trust, err := certs.Trust(caFile)
		if err != nil {
			return fmt.Errorf("--gateways needs the ca_file in cluster.json: %w", err)
		}
		if page.Gateways, err = console.NewGateways(f.gateways, trust); err != nil {
			return fmt.Errorf("--gateways: %w", err)
		}
	}
	if f.vault != "" {
		vault, err := openVault(f.vault)
		if err != nil {
			return fmt.Errorf("--vault: %w", err)
		}
		page.Snapshots = vault.List
	}
	return nil
}

// serveConsole returns what to tell the operator. Only a terminal is given a link that signs in, so that no log has one.
func serveConsole(cmd *cobra.Command, cluster *local.Cluster, f *consoleFlags) (where string, stop func(), err error) {
	log := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	scheme, err := f.tls.load(cmd.Context(), log)
	if err != nil {
		return "", nil, err
	}
	bind, err := net.ResolveTCPAddr("tcp", f.listen)
	if err != nil {
		return "", nil, fmt.Errorf("--listen: %w", err)
	}
	if f.tls.config == nil && !bind.IP.IsLoopback() {
		return "", nil, errors.New("beyond loopback the password would travel in the clear: add --tls-cert and --tls-key, or use an SSH tunnel")
	}
	listener, err := net.ListenTCP("tcp", bind)
	if err != nil {
		return "", nil, err
	}
	c, err := connectTo("", cluster)
	if err == nil {
		err = c.needSecret()
	}
	if err != nil {
		return "", nil, errors.Join(err, listener.Close())
	}
	page := console.New(c.operator, c.secret, log)
	if err := f.addOutside(page, cluster.CAFile); err != nil {
		c.network.Close()
		return "", nil, errors.Join(err, listener.Close())
	}
	page.HasNewestSecret = c.hasNewestSecret
	if active := c.secret.Active(); len(active) > 1 {
		page.SecretInForce = func() bool { return len(accepting(active[0], cluster.Controls)) > 0 }
	}
	watching, stopWatching := context.WithCancel(cmd.Context())
	go page.Watch(watching)
	server := page.Server()
	limited := connlimit.Listener(server, listener, consoleConnections)
	go func() { _ = server.Serve(f.tls.secure(limited)) }() // it ends with stop

	url := scheme + "://" + listener.Addr().String()
	where = url + " (sign in with a credential's token, or the console_password in cluster.json)"
	if term.IsTerminal(int(os.Stderr.Fd())) {
		where = page.Link(url, operatorName())
	}
	return where, func() { stopWatching(); _ = server.Close(); c.network.Close() }, nil
}
