//go:build faults

package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"baton.example/baton/internal/ops/local"
)

// restartWithNoInode runs a server until the file $0.stop appears, takes every inode of its disk, and runs it again.
// The shell keeps the disk mounted meanwhile.
const restartWithNoInode = `mkdir -p "$0" && mount -t tmpfs -o size=400m,nr_inodes=1000 tmpfs "$0" || exit
setpriv --pdeathsig KILL "$@" &
until [ -e "$0.stop" ]; do sleep 0.1; done
kill -KILL $!; wait
i=0; while true 2>/dev/null >"$0/hog-$i"; do i=$((i+1)); done
setpriv --pdeathsig KILL "$@" >"$0.log" 2>&1
exec sleep infinity`

func TestAServerStartsOnADiskWithNoInodeLeft(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3, Adjust: func(p *local.Process) {
		if p.Name == "s1" {
			p.Command = append([]string{"unshare", "--map-root-user", "--mount", "sh", "-c", restartWithNoInode, p.Dir}, p.Command...)
		}
	}})
	u, dir := c.user("s1"), filepath.Clean(c.Process("s1").Dir)
	must(t, errors.Join(u.createBucket("hoard"), u.put("hoard", "kept", []byte("saved"))))
	must(t, os.WriteFile(dir+".stop", nil, 0o600))
	c.eventually(func() error {
		log, err := os.ReadFile(dir + ".log")
		if err != nil {
			return err
		}
		if err := u.expect("hoard", "kept", []byte("saved")); err != nil {
			return fmt.Errorf("%w, and the server has logged:\n%s", err, log)
		}
		return nil
	})
}
