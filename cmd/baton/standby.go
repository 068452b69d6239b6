package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/ops/standby"
)

func standbyCommand() *cobra.Command {
	return parent("standby", "Keep a second cluster seconds behind, and switch to it", standbyRunCommand(),
		standbyStatusCommand(), switchCommand(), promoteCommand(), rejoinCommand(), acceptBreakCommand())
}

// withSite opens the cluster whose file a flag names.
func withSite(cmd *cobra.Command, flag string, do func(*standby.Site) error) error {
	file := cmd.Flag(flag).Value.String()
	if file == "" {
		return fmt.Errorf("usage: %s", cmd.UseLine())
	}
	cluster, err := local.Load(file)
	if err != nil {
		return err
	}
	c, err := connectTo(file, cluster)
	if err != nil {
		return err
	}
	defer c.network.Close()
	store, err := remote.New(cluster)
	if err := cmp.Or(c.needSecret(), err); err != nil {
		return fmt.Errorf("%s: %w", file, err)
	}
	store.Worker = true
	return do(&standby.Site{Name: file, Store: store, Admin: c.operator, Secret: c.secret})
}

func onStandby(cmd *cobra.Command, do func(*standby.Site) error) *cobra.Command {
	cmd.Flags().String("to", "", "the standby's cluster.json `FILE`")
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(*cobra.Command, []string) error { return withSite(cmd, "to", do) }
	return cmd
}

func onPair(cmd *cobra.Command, do func(standby.Pair) error) *cobra.Command {
	cmd.Flags().String("from", "", "the primary's cluster.json `FILE`")
	return onStandby(cmd, func(to *standby.Site) error {
		return withSite(cmd, "from", func(from *standby.Site) error { return do(standby.Pair{From: from, To: to}) })
	})
}

// textOrJSON adds --json, and returns a function that prints one or the other.
func textOrJSON(cmd *cobra.Command) func(result any, text string) error {
	asJSON := cmd.Flags().Bool("json", false, "print one JSON value")
	return func(result any, text string) (err error) {
		switch {
		case !*asJSON:
			_, err = fmt.Fprintln(cmd.OutOrStdout(), text)
		case result != nil:
			err = json.NewEncoder(cmd.OutOrStdout()).Encode(result)
		}
		return err
	}
}

func standbyRunCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run --from FILE --to FILE",
		Short: "Make a new cluster a standby, and keep it current",
		Long: `Make a new cluster a standby, and keep it current.

Run it at the standby's site. It keeps no state of its own, and ends when it is stopped or the standby is promoted.
Several may run: up to eight share the buckets, and each takes over from one that has failed.`,
		Example: "  baton standby run --from east.json --to west.json",
	}
	copies := cmd.Flags().Int("copies", standby.DefaultCopies, "how many files to copy at once")
	return onPair(cmd, func(p standby.Pair) error {
		if *copies < 1 {
			return errors.New("--copies must be at least 1")
		}
		return p.Run(cmd.Context(), *copies, slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)))
	})
}

func standbyStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status --to FILE",
		Short: "Print a standby's lag, as JSON",
		Long: `Print a standby's lag, as JSON.

The standby has every write that was acknowledged before "resolved". That is null until its first copy is whole.`,
		Example: "  baton standby status --to west.json",
	}
	cmd.Flags().Bool("json", true, "it always prints one JSON value")
	return onStandby(cmd, func(s *standby.Site) error {
		status, err := s.Status(cmd.Context())
		if err != nil {
			return err
		}
		encoder := json.NewEncoder(cmd.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(status)
	})
}

func switchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "switch --from FILE --to FILE",
		Short: "Exchange the roles of a primary and its standby, and lose no write",
		Long: `Exchange the roles of a primary and its standby, and lose no write.

It needs a running worker, and a lag under 30 s. Open uploads are not carried over. If it is interrupted, run it again.
The workers then end: start them with the two files exchanged.`,
		Example: "  baton standby switch --from east.json --to west.json",
	}
	timeout := cmd.Flags().Duration("timeout", 5*time.Minute, "give up after this long")
	show := textOrJSON(cmd)
	return onPair(cmd, func(p standby.Pair) error {
		ctx, cancel := context.WithTimeoutCause(cmd.Context(), *timeout, fmt.Errorf("timed out after %v", *timeout))
		defer cancel()
		if err := p.Switch(ctx, stepsTo(cmd)); err != nil {
			return err
		}
		return show(map[string]string{"primary": p.To.Name, "standby": p.From.Name},
			fmt.Sprintf("%s is the primary, and %s is its standby. No write was lost.", p.To.Name, p.From.Name))
	})
}

func stepsTo(cmd *cobra.Command) func(string) {
	return func(step string) { fmt.Fprintln(cmd.ErrOrStderr(), step) }
}

func promoteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "promote --to FILE --accept-loss",
		Short: "Make a standby the primary, without the first site",
		Long: `Make a standby the primary, without the first site.

It first prints what may be missing. Keep clients away from the first site until baton standby rejoin has demoted it.`,
		Example: "  baton standby promote --to west.json --accept-loss",
	}
	accepted := cmd.Flags().Bool("accept-loss", false, "promote it, though it may lack the latest writes")
	show := textOrJSON(cmd)
	return onStandby(cmd, func(s *standby.Site) error {
		outcome := s.Name + " is the primary."
		if err := s.Promote(cmd.Context(), stepsTo(cmd), func(status *standby.Status) error {
			if status.Resolved != nil {
				outcome += " It has every write that was acknowledged before " + timeText(*status.Resolved) + "."
			}
			if err := show(status, partitionsText(status)); err != nil || *accepted {
				return err
			}
			return errors.New("later writes may be lost: add --accept-loss, or use baton standby switch")
		}); err != nil {
			return err
		}
		return show(nil, outcome)
	})
}

func partitionsText(status *standby.Status) string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprint(w, "PARTITION\tHAS ALL WRITES BEFORE\tFILES OWED\tLISTINGS OWED")
	for _, p := range status.Partitions {
		resolved := "unknown"
		if p.Resolved != nil {
			resolved = timeText(*p.Resolved)
		}
		fmt.Fprintf(w, "\n%d\t%s\t%d\t%d", p.Part, resolved, p.OwedFiles, p.OwedListings)
	}
	_ = w.Flush() // a strings.Builder takes everything
	return text.String()
}

func rejoinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rejoin --from FILE --to FILE",
		Short: "Make the former primary a standby, and save the writes that were stranded there",
		Long: `Make the former primary a standby, and save the writes that were stranded there.

After baton standby promote, --from is the promoted site. Files that it never got go to its bucket ` +
			standby.StrandedBucket + `.
If it is interrupted, run it again. Then start baton standby run with the same files.`,
		Example: "  baton standby rejoin --from west.json --to east.json",
	}
	show := textOrJSON(cmd)
	return onPair(cmd, func(p standby.Pair) error {
		s, err := p.Rejoin(cmd.Context(), stepsTo(cmd))
		if err != nil {
			return err
		}
		text := fmt.Sprintf("%d stranded files are in %s/%s at %s. %s is its standby: start baton standby run.",
			s.Files, s.Bucket, s.Prefix, p.From.Name, p.To.Name)
		for _, id := range s.Revoked {
			text += fmt.Sprintf("\nThe key %s was revoked only at %s: revoke it at %s too.", id, p.To.Name, p.From.Name)
		}
		return show(s, text)
	})
}

func acceptBreakCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "accept --from FILE --to FILE",
		Short: "Let a standby give up the files that its primary has lost",
		Long: `Let a standby give up the files that its primary has lost.

Once a primary has been salvaged or has gone back in time, its standby keeps what may be the only good copies.
baton standby status names them. After this command they are replaced or deleted. To keep them, promote instead.`,
		Example: "  baton standby accept --from east.json --to west.json",
	}
	show := textOrJSON(cmd)
	return onPair(cmd, func(p standby.Pair) error {
		if err := p.Accept(cmd.Context()); err != nil {
			return err
		}
		return show(map[string]bool{"accepted": true},
			fmt.Sprintf("The workers will make %s equal to %s.", p.To.Name, p.From.Name))
	})
}
