package main

import (
	"baton.example/baton/internal/ops/monitor"
	"baton.example/baton/internal/server"
)

func callsToPeers(node *server.Server) (calls []monitor.Calls) {
	for _, summary := range node.Objects().Records.Peers.Summaries() {
		calls = append(calls, monitor.Calls(summary))
	}
	return calls
}
