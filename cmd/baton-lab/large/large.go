// Package large fills servers with millions of records, and runs the main job on them. See cmd/baton-lab/large/README.md.
package large

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/check/fill"
	"baton.example/baton/internal/ops/local"
)

// Command returns `baton-lab large`.
func Command() *cobra.Command {
	root := &cobra.Command{Use: "large", Short: "Fill servers with millions of records, and run the main job on them"}
	root.AddCommand(prepareCommand(), fillCommand(), runCommand())
	return root
}

func orderFlags(f *pflag.FlagSet) *fill.Order {
	o := &fill.Order{Workload: bench.OldFleet(1, codeAfter)}
	f.IntVar(&o.Workload.Buckets, "buckets", 1200, "how many buckets, each with one route")
	f.IntVar(&o.Files, "files", 50_000, "how many files each has")
	f.IntVar(&o.Originals, "originals", 4000, "how many files are uploaded, whose bytes the others share")
	f.Int64Var(&o.Workload.Size, "size", o.Workload.Size, "the mean size of a file, in bytes")
	return o
}

func piecesFlag(f *pflag.FlagSet) *float64 {
	return f.Float64("pieces", 2, "the rows of pieces for each record: a third of the code's shards")
}

func prepareCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "prepare CLUSTER_FILE RECIPE",
		Short: "Create the buckets and the originals in a new cluster that is running, and write the recipe for fill",
		Args:  cobra.ExactArgs(2),
	}
	order := orderFlags(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cluster, err := local.Load(args[0])
		if err != nil {
			return err
		}
		operator, hangUp, err := storm.Operator(cluster)
		if err != nil {
			return err
		}
		defer hangUp()
		target := bench.Target{Endpoints: cluster.Endpoints(), AccessKey: cluster.AccessKey, SecretKey: cluster.SecretKey, CAFile: cluster.CAFile, Client: bench.Plain}
		recipe, err := fill.Prepare(cmd.Context(), target, operator, *order, bench.StepPrinter(cmd.ErrOrStderr()))
		if err != nil {
			return err
		}
		bench.Sleep(cmd.Context(), fill.CursorsSaved)
		return recipe.Save(args[1])
	}
	return cmd
}

func fillCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fill RECIPE SERVER DIR SECRET_FILE",
		Short: "Fill one server that has stopped. Fill every server before any starts again",
		Args:  cobra.ExactArgs(4),
	}
	piecesEach := piecesFlag(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		recipe, err := fill.Load(args[0])
		if err != nil {
			return err
		}
		began := time.Now()
		count, err := recipe.Fill(fill.Server{Name: args[1], Dir: args[2], SecretFile: args[3]}, *piecesEach, slog.Default())
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%d records in %.0f s\n", count, time.Since(began).Seconds())
		return err
	}
	return cmd
}
