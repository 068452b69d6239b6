package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"

	"baton.example/baton/internal/proto/api"
)

func TestSubvolumesOfOneFileSystemHaveOneDevice(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	mounts := []*procfs.MountInfo{
		{MountPoint: "/", MajorMinorVer: "0:30"}, {MountPoint: root + "/var", MajorMinorVer: "0:30"}, {MountPoint: root + `/a\040disk`, MajorMinorVer: "8:1"},
	}
	for name, want := range map[string]string{"etc": "0:30", "var": "0:30", "a disk": "8:1", "a disk too": "0:30"} {
		path := filepath.Join(root, name)
		if err := os.Mkdir(path, 0o700); err != nil {
			t.Fatal(err)
		}
		if got := fileSystemOf(mounts, path); got != want {
			t.Errorf("%s is on %q, and not on %q", name, got, want)
		}
	}
}

func TestADiskThatIsOutOfUseIsNotCalledErased(t *testing.T) {
	failed := func(dir string) api.Held {
		return api.Held{Disks: []api.Disk{{Dir: dir, Problem: "a sync has failed"}}}
	}
	status := &api.Status{Servers: []api.Server{
		{Name: "failed", Health: api.Up, Held: failed("/b/")}, {Name: "other", Health: api.Up, Held: failed("/c")}, {Name: "down", Health: api.Down},
	}}
	for server, want := range map[string]bool{"failed": false, "other": true, "down": false, "departed": false} {
		order := api.DrainDir{Server: server, Dir: "/b"}
		if hasErased(status, order) != want {
			t.Errorf("%s: the disk is erased: %v", server, !want)
		}
	}
}
