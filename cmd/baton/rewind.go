package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/ops/rewind"
)

func rewindCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rewind BUCKET --to TIME",
		Short: "Put a versioned bucket back as it was, by adding versions",
		Long: `Put a versioned bucket back as it was, by adding versions.

Each key gets a copy of the version that was current then, or a delete marker if it had none.
No version is removed, so a rewind can be repeated, or undone by another.`,
		Example: "  baton rewind designs --to 2030-01-31T04:00:00Z --prefix covers/ --dry-run",
		Args:    arguments(1),
	}
	var order rewind.Order
	flags := cmd.Flags()
	flags.TimeVar(&order.To, "to", time.Time{}, []string{time.RFC3339},
		"go back to this `TIME`, such as 2030-01-31T04:00:00Z")
	flags.StringVar(&order.Prefix, "prefix", "", "only the keys that start with this `TEXT`")
	flags.BoolVar(&order.DryRun, "dry-run", false, "count what would change, and change nothing")
	asJSON := flags.Bool("json", false, "print one JSON value")
	clusterFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		order.Bucket = args[0]
		result, err := runRewind(cmd, order)
		if result == nil {
			return err
		}
		if *asJSON {
			return cmp.Or(json.NewEncoder(cmd.OutOrStdout()).Encode(result), err, result.Failed.Err())
		}
		for _, f := range result.Failed {
			fmt.Fprintf(cmd.OutOrStdout(), "Failed: %q: %s\n", f.Key, f.Why)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s.\n", rewindText(result, order.DryRun))
		return cmp.Or(err, result.Failed.Err())
	}
	return cmd
}

func runRewind(cmd *cobra.Command, order rewind.Order) (*rewind.Result, error) {
	if order.To.IsZero() {
		return nil, errors.New("say which time to go back to, such as --to 2030-01-31T04:00:00Z")
	}
	cluster, err := loadCluster(cmd)
	if err != nil {
		return nil, err
	}
	store, err := remote.New(cluster)
	if err != nil {
		return nil, err
	}
	say := newsTo(cmd.ErrOrStderr())
	order.Progress = func(r *rewind.Result) { say(rewindText(r, order.DryRun) + " so far") }
	return rewind.Run(cmd.Context(), store, order)
}

func rewindText(r *rewind.Result, dryRun bool) string {
	verb := ""
	if dryRun {
		verb = " would be"
	}
	return fmt.Sprintf("%s%s restored, %d deleted, %d unchanged", plural(r.Restored, "file"), verb, r.Deleted,
		r.Unchanged)
}
