package main

import (
	"cmp"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// dialPatience is how long an endpoint may take to show that something listens there.
const dialPatience = 2 * time.Second

// replaceLostEndpoints asks the control plane for the servers that are up, if none that the file names is.
// A file that gives no way to the control plane stays as it is.
func replaceLostEndpoints(cmd *cobra.Command, described *local.Cluster) {
	if len(described.Servers) == 0 || !namesSecret(clusterFile(cmd)) || anyListens(described.Endpoints()) {
		return
	}
	c, err := connect(cmd)
	if err != nil {
		return
	}
	defer c.network.Close()
	status, err := c.operator.Status()
	if err != nil {
		return
	}
	var live []local.Process
	for _, s := range status.Servers {
		if s.Health == api.Up && !s.Drained {
			live = append(live, local.Process{Endpoint: s.Endpoint})
		}
	}
	if len(live) > 0 {
		cmd.PrintErrf("No endpoint in %s answers, so this uses the servers that are up.\n", clusterFile(cmd))
		described.Servers = live
	}
}

// anyListens counts an endpoint that is malformed, so that it gets its own error.
func anyListens(endpoints []string) bool {
	listens := make(chan bool, len(endpoints))
	for _, endpoint := range endpoints {
		u, err := url.Parse(strings.TrimSpace(endpoint))
		if err != nil || !slices.Contains([]string{"http", "https"}, u.Scheme) {
			return true
		}
		go func() {
			conn, err := net.DialTimeout("tcp", net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), u.Scheme)), dialPatience)
			listens <- err == nil && conn.Close() == nil
		}()
	}
	for range endpoints {
		if <-listens {
			return true
		}
	}
	return false
}
