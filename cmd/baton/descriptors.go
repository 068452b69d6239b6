package main

import (
	"fmt"

	"baton.example/baton/internal/store/disk"
)

const (
	leastDescriptors = 1024
	// otherDescriptors are for the monitoring port, the files being written, and the runtime.
	otherDescriptors = 128
)

// connectionLimits share out the descriptors that the store does not need.
type connectionLimits struct {
	clients int
	peers   int // that connect to this server. As many again are kept for its own connections to them.
}

func limitConnections() (connectionLimits, error) {
	all := disk.Descriptors()
	if all < leastDescriptors {
		return connectionLimits{}, fmt.Errorf(
			"a server needs %d file descriptors, and may have only %d: raise `ulimit -n` or LimitNOFILE", leastDescriptors, all)
	}
	peers := all / 8
	return connectionLimits{clients: all - 2*peers - 2*disk.CachedFiles() - otherDescriptors, peers: peers}, nil
}
