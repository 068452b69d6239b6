package main

import (
	"os"

	"baton.example/baton/internal/sys/blocking"
)

// Only a server waits for disks often enough to keep the runtime's monitor thread busy.
func init() { //nolint:gochecknoinits // only an init function is sure to run on the main thread
	if len(os.Args) > 1 && os.Args[1] == "server" {
		blocking.SlowMonitor()
	}
}
