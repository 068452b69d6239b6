// Package scale takes the measurements in docs/reference/performance.md that `baton bench` cannot.
package scale

import (
	"os"

	"github.com/spf13/cobra"
)

// Command returns `baton-lab scale`.
func Command() *cobra.Command {
	root := &cobra.Command{Use: "scale", Short: "Measure a large Baton cluster"}
	root.PersistentFlags().String("cluster", os.Getenv("BATON_CLUSTER"), "the cluster.json `file` (default $BATON_CLUSTER)")
	root.AddCommand(spreadCommand())
	return root
}
