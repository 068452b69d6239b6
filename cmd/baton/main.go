// Command baton runs and operates a Baton cluster.
package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
)

func main() {
	if err := rootCommand().ExecuteContext(untilSignal()); err != nil {
		fmt.Fprintln(os.Stderr, "baton:", strings.ReplaceAll(err.Error(), "\n", "; "))
		os.Exit(1)
	}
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
		Version:       build(),
		SilenceUsage:  true,
		SilenceErrors: true,
		// A failure is one line.
		DisableSuggestions: true,
	}
	root.AddCommand(upCommand(), initCommand(), controlCommand())
	root.AddCommand(benchCommand(), demoCommand())
	root.AddCommand(operatorCommands()...)
	root.AddCommand(serverCommand())
	root.AddCommand(redeployCommand(), consoleCommand())
	return root
}
