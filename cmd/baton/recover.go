package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/ledger"
	"baton.example/baton/internal/local"
	"baton.example/baton/internal/rpc"
	"baton.example/baton/internal/secret"
)

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Show what a control plane without a quorum is waiting for, or tell it to stop waiting",
		Long: "Control members that have lost their config rebuild it from the servers by themselves, once every server has answered.\n" +
			"Name with --lost the ones that never will. A server or member that was declared lost must not return with its old disk.",
		Example: "  baton control recover\n  baton control recover --lost s4",
		Args:    cobra.NoArgs,
	}
	connect := clusterFlag(cmd)
	lost := cmd.Flags().StringSlice("lost", nil, "servers (by name or peer address) and control members (by address) that are gone for good")
	timeout := cmd.Flags().Duration("timeout", 30*time.Second, "how long to wait for a controller")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cluster, network, err := connect()
		if err != nil {
			return err
		}
		defer network.Close()
		for i, name := range *lost {
			if p := cluster.Process(name); p != nil && p.Endpoint == "" {
				(*lost)[i] = p.Address // members know each other only by address
			}
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		version, err := ledger.Recover(ctx, network, cluster.ControlAddresses(), *lost, func(reason string) { cmd.PrintErrln("waiting:", reason) })
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "the control plane is serving config version %d\n", version)
		return err
	}
	return cmd
}

// clusterFlag adds --cluster to cmd, and returns the function that opens the cluster that it names.
func clusterFlag(cmd *cobra.Command) func() (*local.Cluster, *rpc.Client, error) {
	cmd.Flags().String("cluster", "", "the cluster.json `FILE` (default $BATON_CLUSTER)")
	return func() (*local.Cluster, *rpc.Client, error) { return openCluster(cmd) }
}

func openCluster(cmd *cobra.Command) (*local.Cluster, *rpc.Client, error) {
	cluster, err := loadCluster(cmd)
	if err != nil {
		return nil, nil, err
	}
	key, err := secret.Load(cluster.SecretFile)
	if err != nil {
		return nil, nil, err
	}
	return cluster, rpc.NewClient(key.TLS()), nil
}

// loadCluster reads the file that clusterFlag names.
func loadCluster(cmd *cobra.Command) (*local.Cluster, error) {
	path := cmp.Or(cmd.Flag("cluster").Value.String(), os.Getenv("BATON_CLUSTER"))
	if path == "" {
		return nil, errors.New("name the cluster with --cluster FILE or BATON_CLUSTER")
	}
	return local.Load(path)
}
