package test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

var format1Program = flag.String("format-1-program", "", "write "+midwayPath+" with this `PROGRAM`, a build of 0.1.0")

func TestWriteMidwaySpecimen(t *testing.T) {
	if *format1Program == "" {
		t.Skip("needs -format-1-program PROGRAM")
	}
	defer func(built string) { binary = built }(binary)
	binary = *format1Program
	dir := t.TempDir()
	writeSpecimenSecret(t, dir)
	c := startCluster(t, local.Options{Dir: dir, Port: specimenPort, Servers: midwayServers, Settings: []string{"upload-expiry=0s", "grace=1s"}})
	m := &midway{}
	for _, bucket := range midwayBuckets {
		must(t, c.user("s1").createBucket(bucket))
		m.write(c, "s1", bucket, "early")
	}
	m.forceCompaction(c)

	m.Loan = scripted[api.Moved](c, "move --bucket lent --replace 2 --in 0s --for 8760h").Plan
	c.awaitOldWindow("lent", func(w api.Window) bool { return w.Loan && w.State == api.Settled })
	m.write(c, "s1", "lent", "lent")

	// The server that falls behind must leave the handover its three old owners.
	moving := c.oldWindows("moving")[0].Owners
	behind := slices.DeleteFunc(c.oldWindows("behind")[0].Owners, func(name string) bool { return slices.Contains(moving, name) })[0]
	c.kill(behind)
	m.write(c, moving[0], "behind", "missed")

	// With two of its new owners dead or paused, the window opens and cannot settle.
	must(t, c.Pause(c.serversBut(append(moving, behind)...)[0]))
	scripted[api.Moved](c, "move --bucket moving --replace 3 --in 0s")
	c.awaitOldWindow("moving", func(w api.Window) bool { return w.State == api.Open && !slices.Equal(w.Owners, moving) })
	m.Time = scripted[api.Status](c, "status").Time
	c.kill(append(c.serversBut(behind), c.controls()...)...)
	m.save(c, dir)
}

// oldWindows is windows for a cluster that only its own program can talk to.
func (c *cluster) oldWindows(bucket string) []api.Window {
	return scripted[[]api.Route](c, "routes --bucket "+bucket)[0].Windows
}

func (c *cluster) awaitOldWindow(bucket string, wanted func(api.Window) bool) {
	c.eventually(func() error {
		if windows := c.oldWindows(bucket); !slices.ContainsFunc(windows, wanted) {
			return fmt.Errorf("the windows of %s are %+v", bucket, windows)
		}
		return nil
	})
}

func (m *midway) put(c *cluster, server, bucket, key string, size int) {
	body := compressible(bucket+"/"+key, size)
	must(c.t, c.user(server).put(bucket, key, body))
	m.Files = append(m.Files, c.describeVersioned(server, bucket, key, body))
}

// write stores one of each kind of file that has blobs, and an inline one.
func (m *midway) write(c *cluster, server, bucket, prefix string) {
	t, u := c.t, c.user(server)
	for _, key := range []string{"-replaced", "-deleted"} {
		must(t, u.put(bucket, prefix+key, compressible(staleLabel, 20_000)))
	}
	must(t, u.delete(bucket, prefix+"-deleted"))
	m.put(c, server, bucket, prefix+"-replaced", 30_000)
	m.put(c, server, bucket, prefix+"-inline", 300)
	m.put(c, server, bucket, prefix+"-chunked", 2<<20+777)

	parts := [][]byte{compressible(bucket+prefix+" first", minPart), compressible(bucket+prefix+" last", 500)}
	if prefix != "early" {
		whole, err := u.sendParts(bucket, prefix+"-assembled", parts...)
		must(t, err)
		must(t, u.complete(whole))
		m.Files = append(m.Files, c.describeVersioned(server, bucket, whole.key, bytes.Join(parts, nil)))
	}
	open, err := u.sendParts(bucket, prefix+"-open", parts[1])
	must(t, err)
	m.Open = append(m.Open, bucketUpload{bucket, openUpload{Key: open.key, ID: open.id, Parts: open.parts, SHA256: sha256Of(parts[1])}})
}

// forceCompaction leaves small files among garbage, until some server has moved their chunks.
func (m *midway) forceCompaction(c *cluster) {
	u := c.user("s1")
	for i := range 24 {
		m.put(c, "s1", "resting", fmt.Sprint("kept-", i), 20_000)
		must(c.t, u.put("resting", "garbage", make([]byte, 2<<20)))
		if i%8 == 7 {
			time.Sleep(time.Second) // a segment that fills quickly does not end
		}
	}
	must(c.t, u.delete("resting", "garbage"))
	c.eventually(func() error {
		info, err := os.Stat(filepath.Join(c.Process(c.oldWindows("resting")[0].Owners[0]).Dir, "store", "moved-0000000001.seg"))
		if err == nil && info.Size() < 100_000 {
			err = fmt.Errorf("compaction has moved %d bytes", info.Size())
		}
		return err
	})
}

func (m *midway) save(c *cluster, dir string) {
	t := c.t
	unread := []string{"secret", "cluster.json", "layout.json", "logs"}
	for _, p := range c.Controls {
		unread, m.Addresses = append(unread, filepath.Join(p.Name, "etcd")), append(m.Addresses, p.Address)
	}
	for _, p := range c.Servers {
		unread, m.Addresses = append(unread, filepath.Join(p.Name, "store", "ballast")), append(m.Addresses, p.Address)
	}
	for _, name := range unread {
		must(t, os.RemoveAll(filepath.Join(dir, name)))
	}
	facts, err := json.MarshalIndent(m, "", "  ")
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, specimenFacts), facts, 0o600))
	file, err := os.OpenFile(midwayPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	must(t, err)
	archive := zip.NewWriter(file)
	must(t, archive.AddFS(os.DirFS(dir)))
	must(t, archive.Close())
	must(t, file.Close())
}
