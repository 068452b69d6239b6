package main

import (
	"os"

	"baton.example/baton/internal/sys/blocking"
)

// Only a server waits for disks often enough to keep the runtime's monitor thread busy.
func init() {
	if len(os.Args) > 1 && os.Args[1] == "server" {
		blocking.SlowMonitor()
	}
}
