package ledger

import (
	"errors"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// hideInFile returns a path from which this process can read the content. The file is only in memory.
func hideInFile(content []byte) (path string, remove func(), err error) {
	fd, err := unix.MemfdCreate("key", unix.MFD_CLOEXEC)
	if err != nil {
		return "", nil, os.NewSyscallError("memfd_create", err)
	}
	f := os.NewFile(uintptr(fd), "key")
	if _, err := f.Write(content); err != nil {
		return "", nil, errors.Join(err, f.Close())
	}
	return "/proc/self/fd/" + strconv.Itoa(fd), func() { _ = f.Close() }, nil
}
