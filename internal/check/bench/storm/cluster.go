package storm

import (
	"slices"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/rpc"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/secret"
)

// Target describes a running cluster to the load generator.
func Target(cluster *local.Running, client bench.Client) bench.Target {
	processes := slices.Concat(cluster.Servers, cluster.Controls)
	return bench.Target{
		Endpoints: cluster.Endpoints(), AccessKey: cluster.AccessKey, SecretKey: cluster.SecretKey, CAFile: cluster.CAFile,
		Client: client, Direct: true, Impatient: true,
		PIDs: func() (pids []int) {
			for _, p := range processes {
				pids = append(pids, cluster.PID(p.Name))
			}
			return pids
		},
	}
}

// Operator connects to a cluster's control plane.
func Operator(cluster *local.Cluster) (_ *admin.Client, hangUp func(), _ error) {
	s, err := secret.Load(cluster.SecretFile)
	if err != nil {
		return nil, nil, err
	}
	network := rpc.NewClient(s.TLS())
	return admin.NewClient(env.Real(0), network, cluster.ControlAddresses()), func() { network.Close() }, nil
}
