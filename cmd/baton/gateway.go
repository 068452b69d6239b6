package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/congestion"
	"baton.example/baton/internal/gateway"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/sys/arrival"
	"baton.example/baton/internal/sys/certs"
	"baton.example/baton/internal/sys/connlimit"
)

// keyCheckTimeout is how long a gateway that starts waits for a server to judge its key.
const keyCheckTimeout = 2 * time.Second

type gatewayFlags struct {
	daemonFlags
	listen  string
	domains []string
	proxies proxyFlags
	tls     tlsFlags
	leave   stopFlags
}

func gatewayCommand() *cobra.Command {
	var f gatewayFlags
	cmd := &cobra.Command{
		Use:   "gateway",
		Short: "Serve S3 to stock clients, and hide failed servers from them",
		Long: "Sends each call to an owner of its key, and to another server if that one fails.\n" +
			"Clients sign with their own keys. The cluster's FILE needs only a --gateway key and some servers' endpoints.",
		Example: "  baton gateway --listen 127.0.0.1:9200 --cluster gateway.json",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd.Context(), clusterFile(cmd)) },
	}
	clusterFlag(cmd)
	cmd.Flags().StringVar(&f.listen, "listen", "127.0.0.1:9200", "the `HOST:PORT` at which to serve S3")
	cmd.Flags().StringSliceVar(&f.domains, "domain", nil, "a `DOMAIN` of the cluster, under which hosts name buckets")
	f.proxies.register(cmd)
	f.registerWithoutSecret(cmd)
	f.leave.register(cmd)
	f.tls.register(cmd)
	return cmd
}

// routingClient returns a client with the key in a file. It fails if a server refuses that key, but not if none answers.
func routingClient(ctx context.Context, file string, log *slog.Logger) (*client.Client, error) {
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
	routing, err := client.New(client.Options{
		Endpoints: store.Endpoints(), AccessKey: store.AccessKey, SecretKey: store.SecretKey,
		Transport: gateway.NewTransport(trust),
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	ctx, cancel := context.WithTimeout(ctx, keyCheckTimeout)
	defer cancel()
	err = routing.CheckGatewayKey(ctx)
	if errors.Is(err, client.ErrKeyRefused) || errors.Is(err, client.ErrKeyTooStrong) {
		routing.Close()
		return nil, fmt.Errorf("%s: %w; make one with baton key create NAME --gateway", file, err)
	} else if err != nil {
		log.Warn("no server has confirmed the gateway's key", "error", err)
	}
	return routing, nil
}

func (f *gatewayFlags) run(ctx context.Context, file string) error {
	if err := errors.Join(f.leave.check(), f.proxies.parse()); err != nil {
		return err
	}
	routing, err := routingClient(ctx, file, f.logTo(os.Stderr))
	if err != nil {
		return err
	}
	defer routing.Close()
	listener, err := congestion.Listen(f.listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	log, watch, err := f.start("gateway")
	if err != nil {
		return err
	}
	defer watch.Close()
	scheme, err := f.tls.load(ctx, log)
	if err != nil {
		return err
	}
	if os.Getenv("GOGC") == "" {
		defer runtime.KeepAlive(make([]byte, f.plan.GatewayBodies/32)) // a small heap would be collected very often
	}
	g := gateway.New(gateway.Options{
		Client: routing, Domains: f.domains, Proxies: f.proxies.trusted, Memory: f.plan.GatewayBodies, Log: log,
	})
	watch.Register(g.Metrics()...)
	front, failed := g.Server(), make(chan error, 1)
	limited := connlimit.Listener(front, listener, int(f.plan.GatewayConnections))
	go func() { failed <- front.Serve(f.tls.secure(arrival.Listener(limited))) }()
	log.Info("serving", "endpoint", scheme+"://"+listener.Addr().String())
	watch.Ready.Store(true)
	select {
	case err := <-failed:
		return errors.Join(err, front.Close())
	case <-ctx.Done():
	}
	watch.Ready.Store(false)
	g.BeginStop()
	return f.leave.stop(front, context.Cause(ctx), log)
}
