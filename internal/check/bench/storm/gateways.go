package storm

import (
	"context"
	"os"

	"baton.example/baton/internal/ops/local"
)

const maxGateways = 64

// startGateways runs this program as some gateways. They stop with the cluster.
func startGateways(ctx context.Context, cluster *local.Running, count int) (urls []string, pids []int, _ error) {
	program, err := os.Executable()
	if err != nil {
		return nil, nil, err
	}
	for range count {
		name, err := cluster.AddGateway(ctx, program, cluster.File)
		if err != nil {
			return nil, nil, err
		}
		urls, pids = append(urls, cluster.Process(name).Endpoint), append(pids, cluster.PID(name))
	}
	return urls, pids, nil
}
