package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
)

// shown returns a server as status shows it.
func (c *cluster) shown(name string) admin.Server {
	c.t.Helper()
	servers := scripted[admin.Status](c, "status").Servers
	return servers[slices.IndexFunc(servers, func(s admin.Server) bool { return s.Name == name })]
}

func TestStatusCountsEveryDiskAndNamesOneThatIsFullOrBad(t *testing.T) {
	share(t)
	const mib, files = 1 << 20, 40
	second, third := t.TempDir(), t.TempDir()
	c := startCluster(t, local.Options{Servers: 3, Adjust: func(p *local.Process) {
		if p.Name != "s1" {
			return
		}
		const script = `mkdir -p "$0" && mount -t tmpfs -o size=200m tmpfs "$0" && mount -t tmpfs -o size=300m tmpfs "$1" && shift && exec "$@"`
		p.Command = slices.Concat([]string{"unshare", "--map-root-user", "--mount", "sh", "-c", script, p.Dir, second},
			p.Command, []string{"--dir", second})
	}})
	u := c.user("s2")
	must(t, u.createBucket("bucket"))
	for i := range files {
		must(t, u.put("bucket", fmt.Sprint(i), content(i, mib)))
	}
	c.eventually(func() error {
		// The rest is the records' ballast, logs and indexes.
		s := c.shown("s1")
		if s.Used < files*mib || s.Used > 2*files*mib || s.Free < 350*mib || s.Used+s.Free > 510*mib || s.Room < 300*mib || s.Room > s.Free {
			return fmt.Errorf("with %d MiB on disks of 500, s1 shows %+v", files, s)
		}
		return nil
	})

	hog := fmt.Sprintf("/proc/%d/root%s/hog", c.PID("s1"), second)
	must(t, os.WriteFile(hog, make([]byte, c.shown("s1").Disks[1].Free-2*mib), 0o600))
	c.eventuallyPrints("status", second+" on s1 is full")

	c.kill("s2")
	c.Process("s2").Command = append(c.Process("s2").Command, "--dir", third)
	c.restart("s2")
	c.kill("s2")
	must(t, os.RemoveAll(filepath.Join(third, "pieces")))
	must(t, os.WriteFile(filepath.Join(third, "pieces"), nil, 0o600))
	c.restart("s2")
	c.eventuallyPrints("status", third+" on s2 is out of use")
}

// eventuallyPrints waits for a command line to succeed and to print something.
func (c *cluster) eventuallyPrints(line, want string) {
	c.t.Helper()
	c.eventually(func() error {
		out, err := c.typed(line)
		if err == nil && !strings.Contains(out, want) {
			err = fmt.Errorf("baton %s: want %q in:\n%s", line, want, out)
		}
		return err
	})
}
