package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// shown returns a server as status shows it.
func (c *cluster) shown(name string) api.Server {
	c.t.Helper()
	servers := scripted[api.Status](c, "status").Servers
	return servers[slices.IndexFunc(servers, func(s api.Server) bool { return s.Name == name })]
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

	// Status shows a server's last report, and third copies may have come since. So the kernel says what is free.
	c.awaitComplete()
	disk := fmt.Sprintf("/proc/%d/root%s", c.PID("s1"), second)
	var free int64
	c.eventually(func() error {
		var space syscall.Statfs_t
		must(t, syscall.Statfs(disk, &space))
		free = int64(space.Bavail) * space.Bsize
		if shown := c.shown("s1").Disks[1].Free; shown < free-2*mib || shown > free+2*mib {
			return fmt.Errorf("the second disk has %d bytes free, and shows %d", free, shown)
		}
		return nil
	})
	must(t, os.WriteFile(disk+"/hog", make([]byte, free-2*mib), 0o600))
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

func TestStatusAndLocateShowTheBytesOfADeletedFile(t *testing.T) {
	share(t)
	const bucket, size = "bucket", 5<<20 + 100_000
	c := startCluster(t, local.Options{Servers: 3, Settings: []string{"grace=15s"}})
	u, body := c.user("s1"), content(1, size)
	must(t, errors.Join(u.createBucket(bucket), u.put(bucket, "whole", body)))
	up, err := u.sendParts(bucket, "parts", body[:5<<20], body[5<<20:])
	must(t, errors.Join(err, u.complete(up)))
	c.awaitComplete()
	awaitGarbage := func(want int64) {
		c.eventually(func() error {
			if garbage := c.status().Garbage; garbage != want {
				return fmt.Errorf("status shows %d bytes of garbage, want %d", garbage, want)
			}
			return nil
		})
	}
	awaitGarbage(0)
	must(t, errors.Join(u.delete(bucket, "whole"), u.delete(bucket, "parts")))
	awaitGarbage(2 * 3 * size)
	c.prints("status", "about 31 MiB on all disks")
	for _, key := range []string{"whole", "parts"} {
		if at := scripted[admin.Location](c, "locate bucket "+key); !at.Deleted || at.Copies != 3 || len(at.Bytes) != 3 || len(at.Blobs) != 6 {
			t.Errorf("within grace: %+v", at)
		}
	}
	c.prints("locate bucket whole", "s1 s2 s3, in 6 blobs")

	awaitGarbage(0)
	c.prints("locate bucket whole", "no proof that they have been erased")
	if at := scripted[map[string]json.RawMessage](c, "locate bucket whole"); at["copies"] != nil || at["erased_by"] == nil {
		t.Errorf("after grace: %s", at)
	}
}
