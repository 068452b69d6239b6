package disk

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAQuotaCountsAsAFullDevice(t *testing.T) {
	for errno, wantFull := range map[syscall.Errno]bool{syscall.EDQUOT: true, syscall.ENOSPC: true, syscall.EIO: false} {
		err := call("allocate", os.Stdin, func(int) error { return errno })
		if errors.Is(err, ErrNoSpace) != wantFull || !errors.Is(err, errno) {
			t.Errorf("%v became %v", errno, err)
		}
	}
}

func TestSpaceIsCountedInFragments(t *testing.T) {
	if free, total := spaceOf(unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Blocks: 10, Bavail: 3}); free != 3*4096 || total != 10*4096 {
		t.Fatalf("%d of %d bytes are free", free, total)
	}
}

func TestAFileSystemOutOfInodesIsFull(t *testing.T) {
	for _, test := range []struct {
		inodes, left uint64
		full         bool
	}{{1 << 20, 0, true}, {1 << 20, 63, true}, {1 << 20, 64, false}, {100, 50, false}, {0, 0, false}} {
		if free, _ := spaceOf(unix.Statfs_t{Frsize: 4096, Blocks: 10, Bavail: 3, Files: test.inodes, Ffree: test.left}); (free == 0) != test.full {
			t.Errorf("%+v: %d bytes are free", test, free)
		}
	}
}
