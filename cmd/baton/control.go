package main

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync/atomic"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/control"
	"baton.example/baton/internal/control/ledger"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/rpc"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/panicwatch"
)

type controlFlags struct {
	ledger.Options
	daemonFlags
	advertise string
	settings  []string
}

func controlCommand() *cobra.Command {
	var f controlFlags
	cmd := &cobra.Command{
		Use:   "control",
		Short: "Run a member of the control plane",
		Long: "Runs one of the 3 or 5 members that keep the routing config.\n" +
			"The same command starts a new member, restarts it, and replaces it after its directory is lost or rolled back.",
		Example: "  baton control --dir /var/lib/baton-control --listen 10.0.1.1:9100 --secret-file /etc/baton/secret \\\n" +
			"    --controls 10.0.1.1:9100,10.0.1.2:9100,10.0.1.3:9100 --witnesses 10.0.0.1:9001,10.0.0.2:9001\n" +
			"  baton control --config /etc/baton/control.yaml",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd.Context()) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.Dir, "dir", "", "the directory for this member's state")
	flags.StringVar(&f.Listen, "listen", "", "the `HOST:PORT` to listen on; the next port is used too")
	flags.StringVar(&f.advertise, "advertise", "", "this member's `HOST` in --controls (default: that of --listen)")
	flags.StringSliceVar(&f.Members, "controls", nil, "the addresses of all control members, this one included")
	flags.StringSliceVar(&f.Witnesses, "witnesses", nil, "the peer addresses of a few servers, through which members with empty disks find the config")
	flags.StringArrayVar(&f.settings, "set", nil, settingsUsage)
	for _, name := range []string{"dir", "listen", "controls", "witnesses"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	f.register(cmd)
	cmd.AddCommand(recoverCommand())
	return cmd
}

func (f *controlFlags) run(ctx context.Context) error {
	overrides, err := config.ParseOverrides(f.settings)
	if err != nil {
		return err
	}
	host, port, err := net.SplitHostPort(f.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if f.Secret, err = f.loadSecret(ctx); err != nil {
		return err
	}
	f.Self = net.JoinHostPort(cmp.Or(f.advertise, host), port)
	log, watch, err := f.start("control")
	if err != nil {
		return err
	}
	defer watch.Close()
	go new(panicwatch.Watch).Run(exitWith(log))
	context.AfterFunc(ctx, func() { exitSoon(log) })

	var serving atomic.Pointer[control.Member]
	watch.WatchCluster(func() *api.Status {
		if member := serving.Load(); member != nil {
			return member.Status()
		}
		return nil
	})
	watch.WatchBusiest(func() []api.BusyBucket {
		if member := serving.Load(); member != nil {
			return member.Busiest()
		}
		return nil
	})
	rt := env.Real(0)
	f.Log, f.Plain = log, f.plain
	network := rpc.NewClient(f.Secret.TLS())
	defer network.Close()
	f.Serve = func(l control.Ledger) (wire.Handler, func()) {
		member := control.Start(control.Options{
			Runtime: rt, Ledger: l, Members: f.Members, Overrides: overrides, Log: f.Log, Unsupported: exitWith(log),
			Audit: admin.NewClient(rt, network, f.Members).AuditAll, Servers: network,
		})
		serving.Store(member)
		watch.Ready.Store(true)
		return member.Handle, func() {
			watch.Ready.Store(false)
			serving.Store(nil)
			member.Stop()
		}
	}
	return ledger.Run(ctx, f.Options)
}
