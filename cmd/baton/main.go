// Command baton runs and operates a Baton cluster.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"baton.example/baton/cmd/internal/listflag"
)

func main() {
	if err := run(untilSignal(), os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "baton:", strings.ReplaceAll(err.Error(), "\n", "; "))
		if errors.As(err, new(shortfallError)) {
			os.Exit(2)
		}
		os.Exit(1)
	}
}

func run(ctx context.Context, args []string) error {
	if err := refuseRepeats(args); err != nil {
		return err
	}
	root := rootCommand()
	root.SetArgs(args)
	return root.ExecuteContext(ctx)
}

// arguments is cobra.ExactArgs, with an error that says which are wanted.
func arguments(n int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) != n {
			return fmt.Errorf("usage: %s", cmd.UseLine())
		}
		return nil
	}
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "baton",
		Short:         "A blob store that speaks S3 and hands buckets from server to server on a schedule",
		Example:       "  baton up --dir baton-data\n  BATON_CLUSTER=baton-data/cluster.json baton status",
		Version:       build(),
		SilenceUsage:  true,
		SilenceErrors: true,
		// A failure is one line.
		DisableSuggestions: true,
	}
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	group("Try it:", demoCommand(), upCommand(), benchCommand())
	group("Run a cluster:", initCommand(), controlCommand(), serverCommand(), gatewayCommand(),
		credentialCommand(), secretCommand())
	group("Watch it:", statusCommand(), topCommand(), traceCommand(), consoleCommand(), routesCommand(), locateCommand(), auditCommand(), changesCommand())
	group("Hand routes over:", moveCommand(), cancelCommand(), waitCommand(), redeployCommand(),
		drainCommand(), rebalanceCommand(), splitCommand(), resumeCommand(), salvageCommand())
	group("Share it between teams:", keyCommand(), quotaCommand(), limitCommand(), usageCommand(), exportCommand(), importCommand())
	group("Move in, back up and restore:", backupCommand(), mirrorCommand(), rewindCommand())
	group("Follow its changes:", eventsCommand(), standbyCommand())
	root.AddCommand(versionCommand())
	completeNames(root)
	takeTypedValues(root)
	listflag.Apply(root)
	root.SetGlobalNormalizationFunc(func(_ *pflag.FlagSet, name string) pflag.NormalizedName {
		return pflag.NormalizedName(strings.ToLower(name))
	})
	return root
}
