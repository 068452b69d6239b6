package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"baton.example/baton/cmd/baton-lab/compare"
	"baton.example/baton/cmd/baton-lab/fleet"
	"baton.example/baton/cmd/baton-lab/large"
	"baton.example/baton/cmd/baton-lab/scale"
	"baton.example/baton/cmd/baton-lab/slow"
	"baton.example/baton/cmd/baton-lab/twosites"
	"baton.example/baton/cmd/baton-lab/uploads"
	"baton.example/baton/cmd/internal/listflag"
)

func main() {
	root := &cobra.Command{
		Use:           "baton-lab",
		Short:         "Measure Baton and other S3 stores, on clusters that you can throw away",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		untilSignal(fleet.Command()), untilSignal(large.Command()), untilSignal(compare.Command()),
		untilSignal(startCommand()), untilSignal(stormsCommand()), untilSignal(refillCommand()),
		untilSignal(standInsCommand()), untilSignal(starveCommand()), untilSignal(recordsCommand()), untilSignal(twosites.Command(program())),
		untilSignal(codingCommand()), untilSignal(codedReadsCommand()), scale.Command(), slow.Command(), uploads.Command())
	listflag.Apply(root)
	if err := root.Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "baton-lab:", err)
		os.Exit(1)
	}
}

// untilSignal is for commands that have clusters to stop. A signal ends their context instead of the process.
func untilSignal(cmd *cobra.Command) *cobra.Command {
	cmd.PersistentPreRun = func(running *cobra.Command, _ []string) {
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		cobra.OnFinalize(stop)
		running.SetContext(ctx)
	}
	return cmd
}
