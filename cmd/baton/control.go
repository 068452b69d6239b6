package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/config"
	"baton.example/baton/internal/control"
	"baton.example/baton/internal/env"
	"baton.example/baton/internal/ledger"
	"baton.example/baton/internal/monitor"
	"baton.example/baton/internal/secret"
	"baton.example/baton/internal/wire"
)

type controlFlags struct {
	ledger.Options
	advertise, secretFile, monitor string
	settings                       []string
}

func controlCommand() *cobra.Command {
	var f controlFlags
	cmd := &cobra.Command{
		Use:   "control",
		Short: "Run a member of the control plane",
		Long: "Runs one of the 3 or 5 members that keep the routing config.\n" +
			"The same command starts a new member, restarts it, and replaces it after its directory is lost or rolled back.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd.Context()) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.Dir, "dir", "", "the directory for this member's state")
	flags.StringVar(&f.Listen, "listen", "", "the `HOST:PORT` to listen on; the next port is used too")
	flags.StringVar(&f.advertise, "advertise", "", "this member's `HOST` in --controls (default: that of --listen)")
	flags.StringSliceVar(&f.Members, "controls", nil, "the addresses of all control members, this one included")
	flags.StringSliceVar(&f.Witnesses, "witnesses", nil, "the peer addresses of a few servers, through which members with empty disks find the config")
	flags.StringVar(&f.secretFile, "secret-file", "", "the file that holds the cluster's secret")
	flags.StringVar(&f.monitor, "monitor-listen", "", monitorUsage)
	flags.StringArrayVar(&f.settings, "set", nil, settingsUsage)
	for _, name := range []string{"dir", "listen", "controls", "witnesses", "secret-file"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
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
	if f.Secret, err = secret.Load(f.secretFile); err != nil {
		return err
	}
	f.Self = net.JoinHostPort(cmp.Or(f.advertise, host), port)
	f.Log = slog.New(slog.NewTextHandler(os.Stderr, nil))
	watch, err := monitor.Start(f.monitor, f.Log)
	if err != nil {
		return err
	}
	defer watch.Close()
	rt := env.Real(0)
	f.Serve = func(l control.Ledger) (wire.Handler, func()) {
		member := control.Start(control.Options{Runtime: rt, Ledger: l, Overrides: overrides, Log: f.Log})
		return member.Handle, member.Stop
	}
	return ledger.Run(ctx, f.Options)
}
