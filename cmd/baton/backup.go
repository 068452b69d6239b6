package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/backup"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/sys/typed"
)

// mostTransfers keeps a slip of the finger from taking all the memory. Each transfer may hold 4 MiB.
const mostTransfers = 1024

func backupCommand() *cobra.Command {
	return parent("backup", "Keep snapshots of the cluster in a vault, which is a bucket of any S3 store",
		backupCreateCommand(), backupListCommand(), backupRestoreCommand(),
		backupVerifyCommand(), backupPruneCommand())
}

// onVault completes a command of the backup. A result is printed even beside an error. Failures fail the command.
func onVault[Result any](
	cmd *cobra.Command, do func(*backup.Vault, []string) (*Result, error), show func(io.Writer, *Result) remote.Failures,
) *cobra.Command {
	file := cmd.Flags().String("vault", "", "the vault's `FILE`: like cluster.json, and with a bucket")
	asJSON := cmd.Flags().Bool("json", false, "print one JSON value")
	_ = cmd.MarkFlagRequired("vault") // the flag exists
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		vault, err := openVault(*file)
		if err != nil {
			return err
		}
		result, err := do(vault, args)
		if result == nil {
			return err
		}
		var text strings.Builder
		failed := show(&text, result)
		if *asJSON {
			return cmp.Or(json.NewEncoder(cmd.OutOrStdout()).Encode(result), err, failed.Err())
		}
		for _, f := range failed {
			fmt.Fprintf(cmd.OutOrStdout(), "failed: %s %q: %s\n", f.Bucket, f.Key, f.Why)
		}
		columns := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprint(columns, text.String())
		return cmp.Or(columns.Flush(), err, failed.Err())
	}
	return cmd
}

func openVault(file string) (*backup.Vault, error) {
	described, err := local.LoadStore(file)
	if err != nil {
		return nil, err
	}
	bucket := strings.TrimSpace(described.Bucket)
	if bucket == "" || strings.Contains(bucket, "/") {
		return nil, fmt.Errorf(`%s needs "bucket": the name of the vault's bucket, with no slash`, file)
	}
	store, err := remote.New(described)
	if err != nil {
		return nil, err
	}
	return backup.NewVault(store, bucket)
}

// clusterStore opens the S3 side of the file that clusterFlag names.
func clusterStore(cmd *cobra.Command) (*remote.Store, error) {
	if clusterFile(cmd) == "" {
		return nil, errNoCluster
	}
	described, err := local.LoadStore(clusterFile(cmd))
	if err != nil {
		return nil, err
	}
	replaceLostEndpoints(cmd, described)
	return remote.New(described)
}

// backupOptions adds the flags of a command that moves many things.
func backupOptions(cmd *cobra.Command, things string) *backup.Options {
	news := newsTo(cmd.ErrOrStderr())
	o := &backup.Options{
		Progress: func(p backup.Progress) { news(backupProgressText(p, things)) },
		Say:      func(line string) { fmt.Fprintln(cmd.ErrOrStderr(), line) },
	}
	cmd.Flags().Var(&o.Shard, "shard", "do share `I/N` of the work, where I counts from 0")
	cmd.Flags().IntVar(&o.Transfers, "transfers", backup.DefaultTransfers, "have `N` "+things+" under way at once")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if o.Transfers < 1 || o.Transfers > mostTransfers {
			return fmt.Errorf("--transfers must be from 1 to %d", mostTransfers)
		}
		return nil
	}
	return o
}

func backupProgressText(p backup.Progress, things string) string {
	line := fmt.Sprintf("%d %s, %.0f a second", p.Files, things, float64(p.Files)/p.Elapsed.Seconds())
	if p.Copied > 0 {
		line += fmt.Sprintf("; %d copied, %s", p.Copied, byteCount(p.CopiedBytes))
	}
	if p.Failures > 0 {
		line += fmt.Sprintf("; %d failed", p.Failures)
	}
	if done := float64(p.Files) / float64(p.Expected.Files); p.Files > 0 && done < 1 {
		left := time.Duration(min(float64(p.Elapsed)*(1-done)/done, math.MaxInt64/2))
		line = fmt.Sprintf("%3d%% done; %s; about %s left", int(100*done), line, left.Round(time.Second))
	}
	return line
}

func tallyText(t backup.Tally) string {
	return fmt.Sprintf("%d files of %s, %d copied, %d failed", t.Files, byteCount(t.Bytes), t.Copied, t.Failures)
}

func readSelection(flag, file, bucket string) (*backup.Selection, error) {
	text, err := typed.ReadText(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flag, err)
	}
	selection, err := backup.ParseSelection(string(text), bucket)
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", flag, file, err)
	}
	return selection, nil
}

const metricsHelp = "also write the age of the last good snapshot to this `FILE`, for node_exporter"

func backupCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create",
		Short: "Add a snapshot of every bucket, and of the teams' keys and rules",
		Long: `It copies what has changed since the newest snapshot, and removes nothing. Run it again to resume.
The cluster's FILE needs only a --read-all key and the endpoints of some servers.`,
		Example: "  baton backup create --cluster reader.json --vault vault.json\n" +
			"  baton backup create --cluster reader.json --vault vault.json --snapshot 2030-01-31 --shard 0/16",
		Args: cobra.NoArgs,
	}
	clusterFlag(cmd)
	var order backup.Create
	o := backupOptions(cmd, "files")
	cmd.Flags().StringVar(&order.Name, "snapshot", "", "the snapshot's `NAME`, which shards need (default: the time)")
	again := cmd.Flags().String("again", "", "copy the files anew that this `FILE` names, as verify --json prints it")
	metrics := cmd.Flags().String("metrics", "", metricsHelp)
	return onVault(cmd, func(vault *backup.Vault, _ []string) (_ *backup.Created, err error) {
		if order.Cluster, err = clusterStore(cmd); err != nil {
			return nil, err
		}
		if cmd.Flags().Changed("again") {
			damaged, err := readSelection("--again", *again, "")
			if err != nil {
				return nil, err
			}
			order.Again = damaged.Files
		}
		created, err := vault.Create(cmd.Context(), order, *o)
		if created != nil && created.Break != "" {
			o.Say("There is a break: " + created.Break + ". Files may be lost, so prune stops there.")
		}
		if *metrics != "" {
			_, metricsErr := listSnapshots(cmd, vault, *metrics)
			err = cmp.Or(err, metricsErr)
		}
		return created, err
	}, func(w io.Writer, c *backup.Created) remote.Failures {
		state := stateText(backup.Snapshot{Complete: c.Complete, MissingShards: c.MissingShards})
		fmt.Fprintf(w, "%s. The snapshot %s is %s.\n", tallyText(c.Tally), c.Snapshot, state)
		return c.Failed
	})
}

func listSnapshots(cmd *cobra.Command, vault *backup.Vault, metrics string) (*[]backup.Snapshot, error) {
	list, err := vault.List(cmd.Context())
	if err != nil {
		// With no file there would be no alert. One that is there has an age, which goes on rising.
		if _, missing := os.Stat(metrics); metrics != "" && errors.Is(missing, fs.ErrNotExist) {
			err = errors.Join(err, vault.WriteMetrics(metrics, nil))
		}
		return nil, err
	}
	if metrics != "" {
		err = vault.WriteMetrics(metrics, list)
	}
	return &list, err
}

func stateText(s backup.Snapshot) string {
	state := "complete"
	if !s.Complete {
		state = "unfinished"
	}
	if len(s.MissingShards) > 0 && s.MissingShards[0] != new(backup.Shard).String() {
		state += ", and waits for the shards " + strings.Join(s.MissingShards, " ")
	}
	if s.Failed > 0 {
		state += ", with " + plural(s.Failed, "failure")
	}
	if s.Restoring != "" {
		state += ", during a restore of " + s.Restoring
	}
	if s.Break != "" {
		state += ", after a break: " + s.Break
	}
	return state
}

func backupListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "list", Short: "List the snapshots and the unfinished runs, oldest first",
		Example: "  baton backup list --vault vault.json", Args: cobra.NoArgs,
	}
	metrics := cmd.Flags().String("metrics", "", metricsHelp)
	return onVault(cmd, func(vault *backup.Vault, _ []string) (*[]backup.Snapshot, error) {
		return listSnapshots(cmd, vault, *metrics)
	}, func(w io.Writer, list *[]backup.Snapshot) remote.Failures {
		fmt.Fprintln(w, "SNAPSHOT\tBEGAN\tFILES\tSIZE\tSTATE")
		for _, s := range *list {
			fmt.Fprintf(w, "%s\t%s\t%d\t%s\t%s\n", s.Name, timeText(s.Time), s.Files, byteCount(s.Bytes), stateText(s))
		}
		return nil
	})
}

func backupVerifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "verify SNAPSHOT", Short: "Read every byte that a snapshot names, and check it",
		Example: "  baton backup verify 2030-01-31 --vault vault.json", Args: arguments(1),
	}
	o := backupOptions(cmd, "files")
	return onVault(cmd, func(vault *backup.Vault, args []string) (*backup.Verified, error) {
		return vault.Verify(cmd.Context(), args[0], *o)
	}, func(w io.Writer, v *backup.Verified) remote.Failures {
		fmt.Fprintf(w, "%d files of %s are whole, %d failed.\n", v.Files, byteCount(v.Bytes), len(v.Failed))
		return v.Failed
	})
}

func backupPruneCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "prune",
		Short: "Remove old snapshots, and the files that only they have",
		Long: `It is the only command that removes anything from a vault. It keeps the newest snapshot, each one that was
the newest within --keep, and each unfinished run with its base. It stops at a break in the cluster's history,
and once a snapshot has met a restore that has not ended.`,
		Example: "  baton backup prune --vault vault.json --keep 30d",
		Args:    cobra.NoArgs,
	}
	var order backup.Prune
	o := backupOptions(cmd, "deletes")
	cmd.Flags().DurationVar(&order.Keep, "keep", 0, "how far back to keep snapshots")
	cmd.Flags().BoolVar(&order.AcceptLoss, "accept-loss", false, "let snapshots expire in spite of a break or an unfinished restore")
	cmd.Flags().StringSliceVar(&order.Abandon, "abandon", nil, "remove this unfinished `RUN` for good")
	return onVault(cmd, func(vault *backup.Vault, _ []string) (*backup.Pruned, error) {
		if !cmd.Flags().Changed("keep") {
			if len(order.Abandon) == 0 {
				return nil, errors.New("say how far back to keep snapshots, such as --keep 30d")
			}
			order.Keep = math.MaxInt64
		}
		return vault.Prune(cmd.Context(), order, *o)
	}, func(w io.Writer, p *backup.Pruned) remote.Failures {
		for _, name := range p.Removed {
			fmt.Fprintf(w, "Removed %s.\n", name)
		}
		for _, name := range p.Unfinished {
			fmt.Fprintf(w, "Kept the unfinished run %s, and its base. Resume it, or add --abandon %[1]s.\n", name)
		}
		fmt.Fprintf(w, "%d objects deleted, %s kept.\n", p.Deleted, plural(len(p.Kept), "snapshot"))
		return p.Failed
	})
}
