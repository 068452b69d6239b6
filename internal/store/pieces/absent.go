package pieces

import (
	"errors"

	"baton.example/baton/internal/store/disk"
)

// Absent stands in for a disk in memory that is not mounted.
func Absent(name string) Disk { return absentDisk{memoryDisk{title: name}} }

type absentDisk struct{ memoryDisk }

func (absentDisk) openFiles() (disk.FS, error) { return nil, errors.New("it is not mounted") }
