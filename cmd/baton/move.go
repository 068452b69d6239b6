package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
)

func moveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "move (--routes N | --bucket B | --from SERVER)",
		Short: "Schedule a boundary at which routes change hands",
		Example: `  baton move --routes 5000 --replace 3 --in 30s
  baton move --from s1 --for 10m`,
		Args: cobra.NoArgs,
	}
	var move api.Move
	flags := cmd.Flags()
	flags.IntVar(&move.Routes, "routes", 0, "move any `N` routes")
	flags.StringVar(&move.Bucket, "bucket", "", "move the routes of this `BUCKET`")
	flags.StringVar(&move.From, "from", "", "move the routes of this `SERVER` off it")
	flags.StringVar(&move.To, "to", "", "make this `SERVER` one of the new owners")
	flags.IntVar(&move.Replace, "replace", 1, "how many of each route's three owners to replace")
	order := orderFlags(cmd, 10*time.Second)
	flags.DurationVar(&move.For, "for", 0, "make it a loan, handed back this long after the start")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		// An order reads zero as "not given", so a zero that was typed must not get that far.
		switch {
		case flags.Changed("routes") && move.Routes == 0:
			return errors.New("--routes must be at least 1")
		case move.Replace == 0:
			return errors.New("--replace must be 1, 2 or 3, not 0")
		case flags.Changed("for") && move.For == 0:
			return errors.New("--for must be more than 0s")
		}
		for _, name := range []string{"bucket", "from", "to"} {
			if flag := flags.Lookup(name); flag.Changed && flag.Value.String() == "" {
				return fmt.Errorf("--%s needs a name", name)
			}
		}
		move.In, move.At, move.DryRun = order.In, order.At, order.DryRun
		return move.Check()
	}
	return operate(cmd, func(client *admin.Client, _ []string) (*api.Moved, error) { return client.Move(move) }, showMoved)
}

func showMoved(w io.Writer, m *api.Moved) {
	subject := "Plan " + m.Plan
	if m.Plan == "" {
		subject = "Dry run: the plan"
	}
	if m.Splits > 0 {
		subject += " halves " + routeCount(m.Splits) + " and"
	}
	if m.End.IsZero() {
		fmt.Fprintf(w, "%s moves %s at %s, copying about %s.\n", subject, routesAndSlots(m.Routes, m.Slots), timeText(m.Start), byteCount(m.Bytes))
	} else {
		fmt.Fprintf(w, "%s lends %s from %s until %s, copying about %s.\n", subject, routeCount(m.Routes), timeText(m.Start), timeText(m.End), byteCount(m.Bytes))
	}
	if m.Skipped > 0 {
		fmt.Fprintf(w, "It leaves out %s that the --to server owns already.\n", routeCount(m.Skipped))
	}
}

func routesAndSlots(routes, slots int) string {
	if slots == 0 {
		return routeCount(routes)
	}
	return routeCount(routes) + " and " + plural(slots, "slot")
}

func plural(n int, noun string) string { return english.Plural(n, noun, "") }

func cancelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "cancel PLAN",
		Short:   "Cancel a plan, or hand its routes back if it is already fixed",
		Example: "  baton cancel p12",
		Args:    arguments(1),
	}
	return operate(cmd, func(client *admin.Client, args []string) (*api.Cancelled, error) { return client.Cancel(args[0]) }, showCancelled)
}

func showCancelled(w io.Writer, c *api.Cancelled) {
	if c.Unplanned+c.SlotsUnplanned > 0 || c.Outcome == api.Unplanned {
		fmt.Fprintf(w, "Plan %s is cancelled: %s will stay unchanged.\n", c.Plan, routesAndSlots(c.Unplanned, c.SlotsUnplanned))
	}
	if c.Outcome == api.HandedBack {
		fmt.Fprintf(w, "Plan %s was already fixed: %s will be handed back at %s.\n", c.Plan, routesAndSlots(c.HandedBack, c.SlotsHandedBack), timeText(c.Start))
	}
}

func waitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "wait --until settled|complete|coded",
		Short:   "Wait until no plan is pending and every route has settled, everything has all its pieces, or all that is due is coded",
		Example: "  baton wait --until complete --timeout 30m",
		Args:    cobra.NoArgs,
	}
	until := (*api.State)(cmd.Flags().String("until", "", "the `STATE` to wait for: settled, complete or coded"))
	timeout := cmd.Flags().Duration("timeout", 5*time.Minute, "fail after this long")
	ask := func(client *admin.Client, _ []string) (*api.Status, error) {
		if *timeout < 0 {
			return nil, errors.New("--timeout must not be negative")
		}
		return client.Wait(cmd.Context(), *until, *timeout, nil)
	}
	return operate(cmd, ask, func(w io.Writer, s *api.Status) {
		if *until == api.Coded {
			showStorage(w, s.Storage)
			return
		}
		fmt.Fprintf(w, "Every route is %s (%s).\n", *until, routeCount(s.Routes.Total))
		showCrowding(w, s)
	})
}
