package host

import (
	"fmt"

	"baton.example/baton/internal/store/disk"
)

const (
	leastDescriptors = 1024
	// otherDescriptors are for the monitoring port, the files being written, and the runtime.
	otherDescriptors = 128
)

// ConnectionLimits share out the descriptors that the store does not need.
type ConnectionLimits struct {
	Clients int
	Peers   int // that connect to this server. As many again are kept for its own connections to them.
}

// LimitConnections fails if the process may open too few descriptors to serve.
func LimitConnections() (ConnectionLimits, error) {
	all := disk.Descriptors()
	if all < leastDescriptors {
		return ConnectionLimits{}, fmt.Errorf(
			"a server needs %d file descriptors, and may have only %d: raise `ulimit -n` or LimitNOFILE", leastDescriptors, all)
	}
	peers := all / 8
	return ConnectionLimits{Clients: all - 2*peers - 2*disk.CachedFiles() - otherDescriptors, Peers: peers}, nil
}
