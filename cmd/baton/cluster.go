package main

import (
	"cmp"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/rpc"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/secret"
)

func clusterFlag(cmd *cobra.Command) {
	cmd.Flags().String("cluster", "", "the cluster.json `FILE` (default $BATON_CLUSTER)")
}

// loadCluster reads the file that clusterFlag names.
func loadCluster(cmd *cobra.Command) (*local.Cluster, error) {
	path := cmp.Or(cmd.Flag("cluster").Value.String(), os.Getenv("BATON_CLUSTER"))
	if path == "" {
		return nil, errors.New("name the cluster with --cluster FILE or BATON_CLUSTER")
	}
	return local.Load(path)
}

// connection is a command's way into a cluster. The caller closes its network.
type connection struct {
	cluster *local.Cluster
	secret  secret.Secret
	network *rpc.Client
}

// connect opens the cluster that clusterFlag names.
func connect(cmd *cobra.Command) (*connection, error) {
	cluster, err := loadCluster(cmd)
	if err != nil {
		return nil, err
	}
	return connectTo(cluster)
}

func connectTo(cluster *local.Cluster) (*connection, error) {
	key, err := secret.Load(cluster.SecretFile)
	if err != nil {
		return nil, err
	}
	return &connection{cluster, key, rpc.NewClient(key.TLS())}, nil
}

func (c *connection) operator() *admin.Client {
	return admin.NewClient(env.Real(0), c.network, c.cluster.ControlAddresses())
}
