package storm

import (
	"context"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/sys/secret"
)

const maxGateways = 64

// StartGateways runs a program as some gateways. They stop with the cluster.
func StartGateways(ctx context.Context, cluster *local.Running, program string, count int) (urls []string, pids []int, _ error) {
	key, err := GatewayKey(cluster.Cluster)
	if err != nil {
		return nil, nil, err
	}
	file, err := cluster.WriteGatewayFile(key.AccessKey, key.SecretKey)
	if err != nil {
		return nil, nil, err
	}
	for range count {
		name, err := cluster.AddGateway(ctx, program, file)
		if err != nil {
			return nil, nil, err
		}
		urls, pids = append(urls, cluster.Process(name).Endpoint), append(pids, cluster.PID(name))
	}
	return urls, pids, nil
}

// GatewayKey makes a key for gateways.
func GatewayKey(cluster *local.Cluster) (*admin.NewKey, error) {
	operator, hangUp, err := Operator(cluster)
	if err != nil {
		return nil, err
	}
	defer hangUp()
	s, err := secret.Load(cluster.SecretFile)
	if err != nil {
		return nil, err
	}
	return admin.Teams{Client: operator, Secret: s}.CreateKey(api.CreateKey{Name: "gateway", Gateway: true})
}
