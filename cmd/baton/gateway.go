package main

import (
	"context"
	"errors"
	"fmt"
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
	"baton.example/baton/internal/sys/cores"
	"baton.example/baton/internal/sys/memory"
)

const (
	// keyCheckTimeout is how long a gateway waits at a time for a server to judge its key.
	keyCheckTimeout = 2 * time.Second
	keyCheckRest    = 100 * time.Millisecond
)

var errKeyUnjudged = errors.New("no server has judged the gateway's key")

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

// routingClient returns a client with the key in a file, and its transport.
func routingClient(file string) (*client.Client, *gateway.Shared, error) {
	if file == "" {
		return nil, nil, errNoCluster
	}
	store, err := local.LoadStore(file)
	if err != nil {
		return nil, nil, err
	}
	trust, err := certs.Trust(store.CAFile)
	if err != nil {
		return nil, nil, err
	}
	limit, err := memory.Limit()
	if err != nil {
		return nil, nil, err
	}
	own := gateway.NewTransport(trust)
	shared := gateway.NewShared(own, store.AccessKey, store.SecretKey, memory.PlanFor(limit).GatewayBodies/4)
	routing, err := client.New(client.Options{
		Endpoints: store.Endpoints(), AccessKey: store.AccessKey, SecretKey: store.SecretKey,
		Transport: shared,
	})
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", file, err)
	}
	own.Grace = routing.Grace
	return routing, shared, nil
}

// checkKey asks once whether the key from a file is a gateway's.
func checkKey(ctx context.Context, routing *client.Client, file string) error {
	ctx, cancel := context.WithTimeout(ctx, keyCheckTimeout)
	defer cancel()
	switch err := routing.CheckGatewayKey(ctx); {
	case errors.Is(err, client.ErrKeyRefused), errors.Is(err, client.ErrKeyTooStrong):
		return fmt.Errorf("%s: %w; make one with baton key create NAME --gateway", file, err)
	case err != nil:
		return fmt.Errorf("%w: %w", errKeyUnjudged, err)
	}
	return nil
}

func (f *gatewayFlags) run(ctx context.Context, file string) error {
	if err := errors.Join(f.leave.check(), f.proxies.parse()); err != nil {
		return err
	}
	routing, shared, err := routingClient(file)
	if err != nil {
		return err
	}
	defer routing.Close()
	verdict := checkKey(ctx, routing, file)
	if errors.Is(verdict, errKeyUnjudged) {
		f.logTo(os.Stderr).Warn("refusing requests until a server answers", "error", verdict)
	} else if verdict != nil {
		return verdict
	}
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
	confirmed := make(chan struct{})
	g, err := gateway.New(gateway.Options{
		Client: routing, Domains: f.domains, Proxies: f.proxies.trusted, Memory: f.plan.GatewayBodies, Log: log,
		Confirmed: confirmed,
	})
	if err != nil {
		return err
	}
	watch.Register(g.Metrics()...)
	watch.Register(shared.Metrics()...)
	front, failed := g.Server(), make(chan error, 1)
	threads := cores.NewThreads(cores.Relaying)
	front.Handler = threads.Handler(front.Handler)
	limited := connlimit.Listener(front, listener, int(f.plan.GatewayConnections))
	go func() { failed <- front.Serve(f.tls.secure(arrival.Listener(limited))) }()
	log.Info("serving", "endpoint", scheme+"://"+listener.Addr().String())
	for errors.Is(verdict, errKeyUnjudged) {
		select {
		case err := <-failed:
			return errors.Join(err, front.Close())
		case <-ctx.Done():
			return front.Close()
		case <-time.After(keyCheckRest):
			verdict = checkKey(ctx, routing, file)
		}
	}
	if verdict != nil {
		return errors.Join(verdict, front.Close())
	}
	close(confirmed)
	go threads.Follow(ctx)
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
