package disk

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

func TestAQuotaCountsAsAFullDevice(t *testing.T) {
	for errno, wantFull := range map[syscall.Errno]bool{syscall.EDQUOT: true, syscall.ENOSPC: true, syscall.EIO: false} {
		err := call("allocate", os.Stdin, func(int) error { return errno })
		if errors.Is(err, ErrNoSpace) != wantFull || !errors.Is(err, errno) {
			t.Errorf("%v became %v", errno, err)
		}
	}
}
