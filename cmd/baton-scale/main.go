// Command baton-scale takes the measurements in docs/scale.md that `baton bench` cannot. It is not for production clusters.
package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "baton-scale", Short: "Measure a large Baton cluster", SilenceUsage: true, SilenceErrors: true}
	root.PersistentFlags().String("cluster", os.Getenv("BATON_CLUSTER"), "the cluster.json `file` (default $BATON_CLUSTER)")
	root.AddCommand(fillCommand(), readCommand(), spreadCommand(), mergeCommand())
	if err := root.Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "baton-scale:", err)
		os.Exit(1)
	}
}
