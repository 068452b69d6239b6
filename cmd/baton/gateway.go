package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/client"
	"baton.example/baton/internal/gateway"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/sys/arrival"
	"baton.example/baton/internal/sys/certs"
	"baton.example/baton/internal/sys/connlimit"
)

const (
	gatewayConnections = 8192
	gatewayMemory      = 256 << 20
	// gatewayNotice is how long a stopping gateway fails its readiness check before it closes its port.
	gatewayNotice = time.Second
	// gatewayDrain is how long it then waits for the requests that it has.
	gatewayDrain = time.Minute
)

type gatewayFlags struct {
	listen, monitor string
	domains         []string
	tls             tlsFlags
}

func gatewayCommand() *cobra.Command {
	var f gatewayFlags
	cmd := &cobra.Command{
		Use:   "gateway",
		Short: "Serve S3 to stock clients, and hide failed servers from them",
		Long: "Sends each call to an owner of its key, and to another server if that one fails.\n" +
			"Clients sign with their own keys. The key in the cluster file only fetches routes.",
		Example: "  baton gateway --listen 127.0.0.1:9100 --cluster gateway.json",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	clusterFlag(cmd)
	cmd.Flags().StringVar(&f.listen, "listen", "127.0.0.1:9100", "the `HOST:PORT` at which to serve S3")
	cmd.Flags().StringVar(&f.monitor, "monitor", "", "the `HOST:PORT` at which to serve metrics")
	cmd.Flags().StringSliceVar(&f.domains, "domain", nil, "a `DOMAIN` of the cluster, under which hosts name buckets")
	f.tls.register(cmd)
	return cmd
}

func routingClient(file string) (*client.Client, error) {
	if file == "" {
		return nil, errNoCluster
	}
	store, err := local.LoadStore(file)
	if err != nil {
		return nil, err
	}
	trust, err := certs.Trust(store.CAFile)
	if err != nil {
		return nil, err
	}
	return client.New(client.Options{
		Endpoints: store.Endpoints(), AccessKey: store.AccessKey, SecretKey: store.SecretKey, TLS: trust,
	})
}

func (f *gatewayFlags) run(cmd *cobra.Command) error {
	log := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	scheme, err := f.tls.load(cmd.Context(), log)
	if err != nil {
		return err
	}
	routing, err := routingClient(clusterFile(cmd))
	if err != nil {
		return err
	}
	defer routing.Close()
	g := gateway.New(gateway.Options{Client: routing, Domains: f.domains, Memory: gatewayMemory, Log: log})
	failed := make(chan error, 2)
	if f.monitor != "" {
		metrics := &http.Server{Addr: f.monitor, Handler: g.Metrics(), ReadHeaderTimeout: time.Minute}
		defer func() { _ = metrics.Close() }()
		go func() { failed <- fmt.Errorf("--monitor: %w", metrics.ListenAndServe()) }()
	}
	listener, err := new(net.ListenConfig).Listen(cmd.Context(), "tcp", f.listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	outliveTheLog()
	server := g.Server()
	limited := connlimit.Listener(server, listener, gatewayConnections)
	go func() { failed <- server.Serve(f.tls.secure(arrival.Listener(limited))) }()
	cmd.PrintErrln("The gateway is at", scheme+"://"+listener.Addr().String())
	select {
	case err := <-failed:
		return errors.Join(err, server.Close())
	case <-cmd.Context().Done():
	}
	g.BeginStop()
	time.Sleep(gatewayNotice)
	draining, cancel := context.WithTimeout(context.WithoutCancel(cmd.Context()), gatewayDrain)
	defer cancel()
	if err := server.Shutdown(draining); err != nil {
		return fmt.Errorf("some requests had not ended after %v: %w", gatewayDrain, err)
	}
	return nil
}
