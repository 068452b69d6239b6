// Package fleet runs the load of an old fleet through gateways, and shows where the time goes. See docs/reference/fleet.md.
package fleet

import "github.com/spf13/cobra"

// Command returns `baton-lab fleet`.
func Command() *cobra.Command {
	root := &cobra.Command{Use: "fleet", Short: "Run the load of an old fleet through gateways, and show where the time goes"}
	root.AddCommand(localCommand(), initCommand(), upCommand(), linksCommand(), loadCommand(), operateCommand(), tableCommand())
	return root
}
