package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/sys/env"
)

// soon leaves the new owners a moment to copy ahead.
const soon = 5 * time.Second

// orderFlags adds --in, --at and --dry-run, and checks them before the command runs.
func orderFlags(cmd *cobra.Command, defaultIn time.Duration) *api.Order {
	order, flags := &api.Order{}, cmd.Flags()
	flags.DurationVar(&order.In, "in", defaultIn, "start this long from now")
	flags.TimeVar(&order.At, "at", time.Time{}, []string{time.RFC3339}, "start at this `TIME`, such as 2030-01-31T04:00:00Z")
	flags.BoolVar(&order.DryRun, "dry-run", false, "say what would move, and change nothing")
	cmd.PersistentPreRunE = func(*cobra.Command, []string) error {
		if flags.Changed("at") {
			if flags.Changed("in") || order.At.IsZero() {
				return errors.New("--at needs a time to come, and cannot be combined with --in")
			}
			order.In = 0
		}
		return order.Check()
	}
	return order
}

// outcome is the result of a command that makes a plan and may see it through.
type outcome struct {
	*api.Moved
	Complete bool   `json:"complete"`
	Dir      string `json:"dir,omitempty"`      // of a drain of one disk
	Unerased bool   `json:"unerased,omitempty"` // that disk may still show files
}

// planning adds the flags of such a command. The function that it returns places the order and follows the plan.
// A plan for later is not waited for, unless always is set or --wait is given.
func planning(cmd *cobra.Command, defaultIn time.Duration, always bool) func(*admin.Client, func(api.Order) (*api.Moved, error)) (outcome, error) {
	flags, order := cmd.Flags(), orderFlags(cmd, defaultIn)
	usage := "return only once the handovers are complete"
	if !always {
		usage += "; off if --in or --at is given"
	}
	wait := flags.Bool("wait", true, usage)
	timeout := flags.Duration("timeout", 0, "stop waiting, and fail, after this long; the plan goes on")
	return func(client *admin.Client, place func(api.Order) (*api.Moved, error)) (outcome, error) {
		if !flags.Changed("timeout") {
			*timeout = env.Forever
		}
		moved, err := place(*order)
		later := !always && !flags.Changed("wait") && (flags.Changed("in") || flags.Changed("at"))
		if err != nil || order.DryRun || !*wait || later {
			return outcome{Moved: moved}, err
		}
		showMoved(cmd.ErrOrStderr(), moved)
		progress, err := client.Follow(cmd.Context(), moved.Plan, *timeout, planProgress())
		if err != nil {
			return outcome{}, err
		}
		return outcome{Moved: &progress.Moved, Complete: true}, nil
	}
}

func showOutcome(w io.Writer, o outcome) {
	switch {
	case o.Dir != "":
		showDrainedDir(w, o)
	case o.Moved == nil:
		fmt.Fprintln(w, "The server takes routes again. Run rebalance to give it some.")
	case !o.Complete:
		showMoved(w, o.Moved)
	case o.Kind == config.Drain:
		fmt.Fprintf(w, "Plan %s is complete: the server holds nothing that is needed, and may be destroyed.\n", o.Plan)
	default:
		fmt.Fprintf(w, "Plan %s is complete.\n", o.Plan)
	}
}

func drainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "drain SERVER",
		Short:   "Move everything off a server or one of its disks, and return once that may be destroyed",
		Example: "  baton drain s4 --dry-run\n  baton drain s4\n  baton drain s4 --dir /mnt/b/baton",
		Args:    arguments(1),
	}
	run := planning(cmd, soon, true)
	undo := cmd.Flags().Bool("undo", false, "let a drained server take routes again, or call off the drain of a disk")
	dir := cmd.Flags().String("dir", "", "drain only the further disk that the server was given as --dir `DIR`")
	cmd.MarkFlagsMutuallyExclusive("dir", "wait")
	for _, other := range []string{"in", "at", "dry-run"} {
		cmd.MarkFlagsMutuallyExclusive("undo", other)
	}
	return operate(cmd, func(client *admin.Client, args []string) (outcome, error) {
		switch {
		case cmd.Flags().Changed("dir") && *undo:
			return outcome{Complete: true, Dir: *dir}, client.UndrainDir(args[0], *dir)
		case cmd.Flags().Changed("dir"):
			return drainDir(cmd, client, api.DrainDir{Server: args[0], Dir: *dir}, run)
		case *undo:
			return outcome{Complete: true}, client.Undrain(args[0])
		}
		return run(client, func(o api.Order) (*api.Moved, error) { return client.Drain(api.Drain{Order: o, Server: args[0]}) })
	}, showOutcome)
}

func rebalanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "rebalance",
		Short:   "Even out the servers' bytes and requests, by disk size and weight",
		Example: "  baton rebalance --dry-run\n  baton rebalance --in 10m",
		Args:    cobra.NoArgs,
	}
	run := planning(cmd, soon, false)
	return operate(cmd, func(client *admin.Client, _ []string) (outcome, error) {
		return run(client, func(o api.Order) (*api.Moved, error) { return client.Rebalance(api.Rebalance{Order: o}) })
	}, showOutcome)
}

func splitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "split BUCKET",
		Short:   "Halve each of a bucket's routes, and spread the halves",
		Example: "  baton split designs",
		Args:    arguments(1),
	}
	run := planning(cmd, 0, false)
	return operate(cmd, func(client *admin.Client, args []string) (outcome, error) {
		return run(client, func(o api.Order) (*api.Moved, error) { return client.Split(api.Split{Order: o, Bucket: args[0]}) })
	}, showOutcome)
}
