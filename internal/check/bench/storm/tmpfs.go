package storm

import (
	"bufio"
	"fmt"
	"io"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
)

// Tmpfs is a file system of a fixed size, in memory. It is mounted in the user namespace of a process that only waits, so
// it takes no root, and it outlasts the servers that use it. It ends with this process at the latest.
type Tmpfs struct {
	// Path leads there through the keeper's view of the file systems.
	Path   string
	keeper *exec.Cmd
	input  io.Closer
}

// MountTmpfs makes the directory if need be.
func MountTmpfs(at string, size int64) (*Tmpfs, error) {
	const script = `mkdir -p "$0" && mount -t tmpfs -o size="$1" tmpfs "$0" && echo && exec cat`
	keeper := exec.Command("unshare", "--map-root-user", "--mount", "sh", "-c", script, at, strconv.FormatInt(size, 10))
	var complaint strings.Builder
	keeper.Stderr = &complaint
	input, err := keeper.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := keeper.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := keeper.Start(); err != nil {
		return nil, fmt.Errorf("mounting a disk in memory: %w", err)
	}
	if _, err := bufio.NewReader(output).ReadByte(); err != nil {
		err = keeper.Wait()
		return nil, fmt.Errorf("mounting a disk in memory, which needs user namespaces: %w: %s", err, strings.TrimSpace(complaint.String()))
	}
	return &Tmpfs{Path: fmt.Sprintf("/proc/%d/root%s", keeper.Process.Pid, at), keeper: keeper, input: input}, nil
}

func (t *Tmpfs) space() (used, size int64, err error) {
	var s syscall.Statfs_t
	err = syscall.Statfs(t.Path, &s)
	return int64(s.Blocks-s.Bfree) * s.Frsize, int64(s.Blocks) * s.Frsize, err
}

// Unmount frees the memory, once nobody has a file open there.
func (t *Tmpfs) Unmount() {
	_ = t.input.Close()
	_ = t.keeper.Wait() // however it ends, the mount goes with it
}
