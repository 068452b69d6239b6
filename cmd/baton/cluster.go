package main

import (
	"cmp"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/console"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/rpc"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/certs"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/secret"
)

var errNoCluster = errors.New("name the cluster with --cluster FILE or BATON_CLUSTER")

func clusterFlag(cmd *cobra.Command) {
	cmd.Flags().String("cluster", "", "the cluster.json `FILE` (default $BATON_CLUSTER)")
}

func clusterFile(cmd *cobra.Command) string {
	return cmp.Or(cmd.Flag("cluster").Value.String(), os.Getenv("BATON_CLUSTER"))
}

// loadCluster reads the file that clusterFlag names.
func loadCluster(cmd *cobra.Command) (*local.Cluster, error) {
	if clusterFile(cmd) == "" {
		return nil, errNoCluster
	}
	return local.Load(clusterFile(cmd))
}

// connection is a command's way into a cluster. The caller closes its network.
type connection struct {
	file     string
	cluster  *local.Cluster
	operator *admin.Client
	network  interface {
		wire.Network
		Close()
	}
	// With a credential, remote is the network, and there is no secret.
	remote *console.Remote
	secret secret.Secret
}

// connect opens the cluster that clusterFlag names.
func connect(cmd *cobra.Command) (*connection, error) {
	cluster, err := loadCluster(cmd)
	if err != nil {
		return nil, err
	}
	return connectTo(clusterFile(cmd), cluster)
}

func connectTo(file string, cluster *local.Cluster) (_ *connection, err error) {
	c, controls := &connection{file: file, cluster: cluster}, cluster.ControlAddresses()
	if cluster.Token == "" {
		if c.secret, err = secret.Load(cluster.SecretFile); err != nil {
			return nil, err
		}
		c.network = rpc.NewClient(c.secret.TLS())
	} else {
		trust, err := certs.Trust(cluster.CAFile)
		if err != nil {
			return nil, err
		}
		if c.remote, err = console.NewRemote(cluster.Console, cluster.Token, trust); err != nil {
			return nil, err
		}
		c.network, controls = c.remote, []string{cluster.Console}
	}
	c.operator = admin.NewClient(env.Real(0), c.network, controls).As(api.Root + " (" + operatorName() + ")")
	return c, nil
}

func (c *connection) needSecret() error {
	if c.remote != nil {
		return errors.New("no credential allows this: it needs the cluster's secret")
	}
	return nil
}

func (c *connection) withSecret() admin.Teams {
	return admin.Teams{Client: c.operator, Secret: c.secret, HasNewest: c.hasNewestSecret}
}

// teams are the commands for which the holder of a credential borrows the console's secret.
type teams interface {
	CreateKey(api.CreateKey) (*admin.NewKey, error)
	Export() (*api.Export, error)
}

func (c *connection) teams() teams {
	if c.remote != nil {
		return c.remote
	}
	return c.withSecret()
}
