package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/client/shared/congestion"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/monitor"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/rpc"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/s3"
	"baton.example/baton/internal/s3/spool"
	"baton.example/baton/internal/server"
	"baton.example/baton/internal/server/activity"
	"baton.example/baton/internal/server/host"
	"baton.example/baton/internal/server/identity"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/sys/connlimit"
	"baton.example/baton/internal/sys/cores"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/pace"
	"baton.example/baton/internal/sys/panicwatch"
	"baton.example/baton/internal/sys/secret"
)

type serverFlags struct {
	daemonFlags
	leave                         stopFlags
	name, zone                    string
	dirs                          []string
	listen, peerListen, advertise string
	region                        string
	controls, domains             []string
	cache                         byteSize
	weight                        float64
	clockOffset                   time.Duration
	tls                           tlsFlags
	accessLog                     accessLogFlags
	proxies                       proxyFlags
	connections                   host.ConnectionLimits
	ring                          keyfile.Ring
	threads                       *cores.Threads
	watchdog                      *disk.Watchdog
	synced                        map[string]func(took time.Duration) // by directory
	cacheGiven                    bool
	panics                        panicwatch.Watch
}

func serverCommand() *cobra.Command {
	var f serverFlags
	cmd := &cobra.Command{
		Use:   "server",
		Short: "Run one storage server",
		Example: "  baton server --name s1 --zone a --dir /var/lib/baton --listen 10.0.0.1:9000 --peer-listen 10.0.0.1:9001 \\\n" +
			"    --controls 10.0.1.1:9100,10.0.1.2:9100,10.0.1.3:9100 --secret-file /etc/baton/secret\n" +
			"  BATON_NAME=s1 baton server --config /etc/baton/server.yaml",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			f.cacheGiven = cmd.Flags().Changed("cache")
			return f.run(cmd.Context())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&f.name, "name", "", "the server's name, which it keeps across restarts and new disks")
	flags.StringVar(&f.zone, "zone", "", "its failure domain; a route's owners are in different zones")
	flags.StringArrayVar(&f.dirs, "dir", nil, "a directory `DIR` for its state; repeat it for each disk: all hold file bytes, and the first the records too")
	flags.StringVar(&f.listen, "listen", "", "HOST:PORT for S3 clients")
	flags.StringVar(&f.peerListen, "peer-listen", "", "HOST:PORT for other servers")
	flags.StringSliceVar(&f.controls, "controls", nil, "the control members' addresses")
	for _, name := range []string{"name", "zone", "dir", "listen", "peer-listen", "controls"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	flags.StringVar(&f.advertise, "advertise", "", "the host at which others reach both ports (default: the hosts listened on)")
	flags.StringVar(&f.region, "region", "", "the `NAME` of the S3 region, the same on every server; without it a client may name any")
	flags.StringSliceVar(&f.domains, "domain", nil, "a `NAME` under which BUCKET.NAME addresses a bucket on every server, besides localhost and the advertised hosts")
	flags.Float64Var(&f.weight, "weight", 1, "its share of the data, relative to the other servers'")
	flags.Var(&f.cache, "cache",
		"the most memory for the files that are read most (default: 1/8 of the process's first 8GiB, and 1/3 of the rest)")
	flags.DurationVar(&f.clockOffset, "clock-offset", 0, "shift this server's clock, to try out skew")
	f.register(cmd)
	f.leave.register(cmd)
	f.tls.register(cmd)
	f.accessLog.register(cmd)
	f.proxies.register(cmd)
	return cmd
}

// readPlaces tidies the zone and the hosts, or refuses them.
func (f *serverFlags) readPlaces() (err error) {
	if f.zone, err = config.ParseZone(f.zone); err != nil {
		return fmt.Errorf("--zone: %w", err)
	}
	if f.advertise != "" {
		if f.advertise, err = config.ParseHost(f.advertise); err != nil {
			return fmt.Errorf("--advertise: %w", err)
		}
	}
	for i, address := range f.controls {
		f.controls[i] = strings.TrimSpace(address)
		if _, _, err := net.SplitHostPort(f.controls[i]); err != nil {
			return fmt.Errorf("--controls: %q is not HOST:PORT", address)
		}
	}
	return nil
}

// advertised returns the address at which others reach a port that this server listens on.
func (f *serverFlags) advertised(listen string) (string, error) {
	host, port, err := net.SplitHostPort(listen)
	if err != nil {
		return "", err
	}
	if f.advertise != "" {
		host = f.advertise
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return "", fmt.Errorf("others cannot connect to %q: name this machine with --advertise", listen)
	}
	return net.JoinHostPort(host, port), nil
}

func (f *serverFlags) run(ctx context.Context) (err error) {
	if f.name == "" || f.zone == "" || len(f.dirs) == 0 || slices.Contains(f.dirs, "") || len(f.controls) == 0 {
		return errors.New("--name, --zone, --dir and --controls must not be empty")
	}
	if !(f.weight >= 0.01 && f.weight <= 1000) {
		return fmt.Errorf("--weight is %v, and must be from 0.01 to 1000", f.weight)
	}
	if err := errors.Join(f.leave.check(), f.proxies.parse()); err != nil {
		return err
	}
	if err := f.readPlaces(); err != nil {
		return err
	}
	domains, err := config.ParseDomains(f.domains)
	if err != nil {
		return fmt.Errorf("--domain: %w", err)
	}
	address, err := f.advertised(f.peerListen)
	if err != nil {
		return fmt.Errorf("--peer-listen: %w", err)
	}
	endpoint, err := f.advertised(f.listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if f.connections, err = host.LimitConnections(); err != nil {
		return err
	}
	key, err := f.loadSecret(ctx)
	if err != nil {
		return err
	}
	f.ring = keyfile.RingOf(key, f.plain)
	f.carriedLog = filepath.Join(f.dirs[0], "unwritten.log")
	log, watch, err := f.start("server")
	if err != nil {
		return err
	}
	defer watch.Close()
	go f.panics.Run(exitWith(log))
	if err := f.accessLog.open(log, watch); err != nil {
		return err
	}
	if f.cacheGiven {
		f.plan.ChunkCache, f.plan.SpareCache = int64(f.cache), 0
	}
	starting := context.AfterFunc(ctx, func() { exitSoon(log) })
	scheme, err := f.tls.load(ctx, log)
	if err != nil {
		return err
	}
	peerListener, err := congestion.Listen(f.peerListen)
	if err != nil {
		return err
	}
	if tuneCollector(f.plan, 0) {
		defer runtime.KeepAlive(make([]byte, f.plan.HeapFloor))
	}

	rt := env.Lasting(f.clockOffset, newBuffers(f.plan.IdleBuffers))
	peerLimits := rpc.Limits{
		QueueBytes: f.plan.PeerQueue, HandledBytes: f.plan.PeerCalls, Connections: f.connections.Peers, Pool: rt.Buffers(),
	}
	network := peerLimits.NewClient(key.TLS())
	defer network.Close()
	self := identity.Self{Name: f.name, Secret: key.Digest()}
	self.Ask(rt, network, f.controls)
	recorder := activity.NewRecorder(rt, f.dirs)
	f.synced = timeSyncs(f.dirs, watch, recorder.Meter)
	st, err := f.openRecords(rt, self, log)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, st.Close()) }()
	keepLog := f.carryLog(logCipher{f.ring, st.Plain()}, log) // the store's lock covers the file
	defer func() { err = errors.Join(err, keepLog()) }()
	erasure := &server.Erasure{}
	held, err := f.openPieces(rt, log, erasure, st)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, held.Close()) }()
	watch.WatchDisk(allDisks{st, held})
	watch.WatchRecords(st.FileCount)
	f.watchdog = disk.Watch(f.dirs[0], func(took time.Duration) { recorder.Synced(0, took) }, log)
	defer f.watchdog.Close()
	requests := watch.Requests()

	node := server.New(server.Options{
		Runtime: rt, Network: network, Store: st, Log: log, Build: build(), Traffic: requests.Traffic, CacheBytes: uint64(f.plan.ChunkCache),
		PushBytes: f.plan.Pushes,
		Name:      f.name, Zone: f.zone, Weight: f.weight, Address: address, Endpoint: scheme + "://" + endpoint, Controls: f.controls,
		Busy: new(cores.Busy).Share, Room: new(pace.Cores).Measure, Domains: domains, SecretDigest: self.Secret,
		Pieces: held, Tip: host.OpenTip(f.dirs[0], log), RepairBytes: f.plan.Repair, Diskless: exitWith(log),
		LogCrowded: f.logQueue.Crowded, Activity: recorder, Cores: cores.Count(),
		Unsupported: exitWith(log), BesideSecret: f.isBesideSecret(held), KeepsPlainStore: keepsPlainStore(f.dirs[0]),
	})
	erasure.Follow(node)
	watch.RefusesWhile(node.Deposed)
	watch.AnswerComplete(completeSinceStart(ctx, admin.NewClient(rt, network, f.controls)))
	f.threads = cores.NewThreads(cores.Storing)
	// Peers are answered before the boot: a control plane that has lost its disks needs the stored config to start.
	defer peerLimits.Serve(peerListener, key.TLS(), func(request *wire.Request) *wire.Reply {
		f.threads.Notice()
		return node.Handle(request)
	}).Close()
	defer node.Stop()

	booting := context.AfterFunc(ctx, node.Stop)
	err = node.Boot()
	if !booting() {
		return nil
	}
	if err != nil {
		return err
	}
	starting()
	defer node.Leave()
	defer exitSoon(log)
	watch.WatchConfig(node.Objects().Config)
	watch.WatchPieces(func() monitor.Pieces { return monitor.Pieces(node.Holder().Stats()) }, node.Holder().Disks)
	watch.WatchPeers(func() []monitor.Calls { return callsToPeers(node) })
	watch.WatchBackground(node.Objects().Records.Peers.Pacer.Waiting)
	monitor.WatchPushes(watch, node.Pushes().Counts)
	watch.WatchExpiry((*monitor.Expired)(&node.Expired))
	watch.WatchReclaiming(func() monitor.Reclaiming { return monitor.Reclaiming(node.Reclaiming()) })
	go recorder.Run(network, watchedBy(node.Objects().Records.Peers), func() bool { return ctx.Err() != nil })
	go keepResizingCache(ctx, f.plan, node.Objects().Blobs)
	go deleteDamagedWhenDue(ctx, f.dirs[0], node, log)
	return f.serveS3(ctx, node, key, log, watch, requests)
}

func (f *serverFlags) serveS3(
	ctx context.Context, node *server.Server, key secret.Secret, log *slog.Logger, watch *monitor.Monitor, requests *monitor.Requests,
) error {
	listener, err := congestion.Listen(f.listen)
	if err != nil {
		return err
	}
	spooled, err := spool.Open(f.dirs[0])
	if err != nil {
		return err
	}
	defer spooled.Close()
	defer f.accessLog.close(log)
	var starting atomic.Bool
	starting.Store(true)
	watch.UnreadyWhile(func() bool { return starting.Load() || f.watchdog.Stalled() })
	go func() {
		node.AwaitReady()
		starting.Store(false)
	}()
	go node.Objects().Records.Peers.CheckUp(log, func() bool { return ctx.Err() != nil })
	front := s3.NewServer(s3.Options{
		Backend: node.Objects(), Credentials: rootOf(key), Next: nextSecret(key), OldestSecret: key.All()[0].Digest(),
		SecretOf:       keySecrets(key),
		ReservationKey: reservationKey(key), Now: node.Objects().Records.Peers.ClusterTime, Log: log,
		Holder: node, Multipart: node.Uploads(), Changes: node.Changes(), Copies: node.Objects(), LogCrowded: f.logQueue.Crowded,
		Suggest: node.Objects().Blobs.Suggest, Pushes: node.Pushes(),
		Spool: spooled, Memory: &f.plan, Region: strings.ToLower(f.region),
		Observe: requests.Observe, Delays: node.Objects().Records.Peers.Delays, Stopping: &f.leave.stopping, Refusal: node.Deposed,
		RoundTrip: node.Objects().Records.Peers.RoundTrip,
		Activity:  node.Activity, WaitedFor: blame(node.Objects().Records.Peers, node.Activity.Meter),
		Limits: node.Limits(), Meters: node.Meters(),
		AccessLog: f.accessLog.add, Proxies: f.proxies.trusted,
		Unfit: func() bool { return starting.Load() || f.watchdog.Stalled() || node.Deposed() != nil },
		Aside: node.Objects().Records.Peers.Aside,
	})
	front.Handler = f.threads.Handler(f.panics.Handler(front.Handler))
	listener = connlimit.Listener(front, listener, min(f.connections.Clients, int(f.plan.Connections)))
	failed := make(chan error, 1)
	go func() { failed <- front.Serve(f.tls.secure(s3.Corkable(listener))) }()
	go f.threads.Follow(ctx)
	watch.Ready.Store(true)
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	watch.Ready.Store(false)
	return f.leave.stop(front, context.Cause(ctx), log)
}
