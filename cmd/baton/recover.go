package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/control/ledger"
)

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Show what the control plane is waiting for, or tell it to stop waiting",
		Long: "The control plane starts once most servers answer, and changes the config while half of them do.\n" +
			"Name with --lost the ones that never will. A member that was declared lost must not return with its old disk,\n" +
			"nor a server before it is salvaged.",
		Example: "  baton control recover\n  baton control recover --lost s4",
		Args:    cobra.NoArgs,
	}
	clusterFlag(cmd)
	lost := cmd.Flags().StringSlice("lost", nil, "servers (by name or peer address) and control members (by address) that are gone for good")
	timeout := cmd.Flags().Duration("timeout", 30*time.Second, "how long to wait for a controller")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := connect(cmd)
		if err != nil {
			return err
		}
		defer c.network.Close()
		if err := c.needSecret(); err != nil {
			return err
		}
		for i, name := range *lost {
			if p := c.cluster.Process(name); p != nil && p.Endpoint == "" {
				(*lost)[i] = p.Address // members know each other only by address
			}
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		version, err := ledger.Recover(ctx, c.network, c.cluster.ControlAddresses(), *lost, func(reason string) { cmd.PrintErrln("waiting:", reason) })
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "the control plane is serving config version %d\n", version)
		return err
	}
	return cmd
}
