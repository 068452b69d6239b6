// Package inject lets a build with the tag "inject" suffer a slow or frozen disk or a cut network on a signal, so that the storm
// can measure them without root. In every other build it does nothing.
package inject

import "syscall"

// Each signal begins its fault, and the next ends it.
const (
	SlowDisk = syscall.SIGUSR1 // every sync, and every read of a file's bytes, takes 100 times as long
	Cut      = syscall.SIGUSR2 // nothing passes to or from the other processes; S3 clients still get through
	// FrozenDisk is a real-time signal, which nothing sends by accident. No sync ends.
	FrozenDisk = syscall.Signal(40)
	FailedDisk = syscall.Signal(41) // every sync fails
)

// OnlyDir names the environment variable that, if set, keeps the faults of syncs to one directory.
const OnlyDir = "INJECT_ONLY_DIR"

// DiskRate names the environment variable that, if set, caps the MB a second that each process writes to its files.
const DiskRate = "INJECT_DISK_MB_S"
