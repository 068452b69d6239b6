package main

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// exitAtOnce ends the process with no clean close. A thread that waits for a hung disk cannot die, and would keep every
// port open with nobody to answer. So the sockets are shut down first.
func exitAtOnce() {
	hangUp()
	os.Exit(1)
}

// hangUp shuts down every socket but the standard streams, which may lead to the log.
func hangUp() {
	open, _ := os.ReadDir("/proc/self/fd") // without it, the exit closes them as soon as it can
	for _, entry := range open {
		if fd, err := strconv.Atoi(entry.Name()); err == nil && fd > unix.Stderr {
			_ = unix.Shutdown(fd, unix.SHUT_RDWR) // what is no socket refuses
		}
	}
}
