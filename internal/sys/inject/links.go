package inject

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// newLinks tells a process to read its Links from linksFile. It deletes the file once they are in force.
const newLinks = syscall.Signal(42)

// Links is what is wrong with a process's connections to the rest of the cluster. S3 clients are not affected.
type Links struct {
	// Unreachable has the peer addresses to which nothing passes. A cut in both directions is imposed on both ends.
	Unreachable []string
	// Slow limits the process to 100 Mbit/s each way, and delays what it sends by 25 ms or more.
	Slow bool
}

func linksFile(pid int) string { return filepath.Join(os.TempDir(), fmt.Sprint("baton-links-", pid)) }

// Impose replaces the Links of a process that has the same temporary directory, and returns once they are in force.
func (l Links) Impose(pid int) error {
	const patience = 5 * time.Second
	path := linksFile(pid)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(path)
	if err := errors.Join(json.NewEncoder(file).Encode(l), file.Close(), syscall.Kill(pid, newLinks)); err != nil {
		return err
	}
	for began := time.Now(); time.Since(began) < patience; time.Sleep(time.Millisecond) {
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
	}
	return fmt.Errorf("process %d takes no faults of links: it is too old, or was built without -tags inject", pid)
}
