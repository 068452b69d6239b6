package storm

import (
	"context"
	"os"

	"baton.example/baton/internal/ops/local"
)

const maxGateways = 64

// startGateways runs this program as some gateways, and returns their endpoints. They stop with the cluster.
func startGateways(ctx context.Context, cluster *local.Running, count int) (endpoints []string, _ error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	for range count {
		name, err := cluster.AddGateway(ctx, program, cluster.File)
		if err != nil {
			return nil, err
		}
		endpoints = append(endpoints, cluster.Process(name).Endpoint)
	}
	return endpoints, nil
}
