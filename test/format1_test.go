package test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/proto/api"
)

const (
	midwayPath    = "testdata/format-1-midway.zip"
	midwayServers = 6
	// staleLabel is in the files that were replaced or deleted before the upgrade.
	staleLabel = "stale bytes"
)

var midwayBuckets = []string{"resting", "moving", "behind", "lent"}

// midway says what is in the archive of a format-1 cluster that was killed while one bucket was in mid-handover,
// another was on loan, and an owner of a third had missed writes.
type midway struct {
	Addresses []string
	Time      time.Time
	Loan      string // the plan
	Files     []versionedFile
	Open      []bucketUpload
}

type versionedFile struct {
	storedFile
	Version string
}

type bucketUpload struct {
	Bucket string
	openUpload
}

func (c *cluster) describeVersioned(server, bucket, key string, want []byte) versionedFile {
	c.t.Helper()
	answer, err := http.DefaultClient.Do(c.signed(server, http.MethodHead, bucket+"/"+key, nil))
	must(c.t, err)
	must(c.t, answer.Body.Close())
	return versionedFile{c.user(server).describe(c.t, bucket, key, want), answer.Header.Get("X-Baton-Version")}
}

func (m *midway) expectFiles(c *cluster, servers ...string) {
	c.t.Helper()
	for i, f := range m.Files {
		same(c.t, "a file", c.describeVersioned(servers[i%len(servers)], f.Bucket, f.Key, nil), f)
	}
	for _, bucket := range midwayBuckets {
		must(c.t, c.user(servers[0]).expect(bucket, "early-deleted", nil))
	}
}

func (m *midway) completeUploads(c *cluster, server string) {
	for _, open := range m.Open {
		u := c.user(server)
		must(c.t, u.complete(&upload{bucket: open.Bucket, key: open.Key, id: open.ID, parts: open.Parts}))
		same(c.t, "an upload that was open", u.describe(c.t, open.Bucket, open.Key, nil).SHA256, open.SHA256)
	}
}

func migrating(s *api.Status) bool {
	return s.Routes.Migrating > 0 || slices.ContainsFunc(s.Servers, func(s api.Server) bool { return s.Old != nil })
}

// awaitMigration also waits for the segments of old chunks to be unlinked.
func (c *cluster) awaitMigration(servers ...string) {
	c.t.Helper()
	c.eventually(func() error {
		if status := c.status(); migrating(status) {
			return fmt.Errorf("%d routes are migrating: %v", status.Routes.Migrating, status.MigrationTroubles())
		}
		for _, name := range servers {
			if left, err := filepath.Glob(filepath.Join(c.Process(name).Dir, "store", "blobs-*")); len(left) > 0 || err != nil {
				return fmt.Errorf("%s still has %v: %w", name, left, err)
			}
		}
		return nil
	})
}

func TestFormat1OpensWholeInMidHandoverAndMidLoan(t *testing.T) {
	share(t)
	dir, m := unpackSpecimen[midway](t, midwayPath)
	c := startSpecimen(t, dir, midwayServers, m.Addresses)
	m.expectFiles(c, c.serversBut()...)
	c.awaitMigration(c.serversBut()...) // while the loan lasts
	m.expectFiles(c, c.serversBut()...)
	m.completeUploads(c, "s1")
	c.expectDisksWereRead(specimen{})

	// No window starts before the last, so a clock from before the specimen could move nothing.
	if now := c.status().Time; now.Before(m.Time) {
		return
	} else if now.Sub(m.Time) < 360*24*time.Hour {
		scripted[api.Cancelled](c, "cancel "+m.Loan)
	}
	for _, name := range []string{"s2", "s5"} {
		c.prints("drain "+name+" --in 0s", "may be destroyed")
		c.kill(name)
		c.wipe(name)
	}
	m.expectFiles(c, c.serversBut("s2", "s5")...)
}

func TestFormat1SurvivesKillsWhileItMigrates(t *testing.T) {
	share(t)
	dir, m := unpackSpecimen[midway](t, midwayPath)
	c := startSpecimen(t, dir, midwayServers, m.Addresses)
	kills := 0
	// Each run ends as soon as some server has freed old bytes.
	for left := oldBytes(c.status()); kills == 0 || migrating(c.status()) && kills < 6; kills++ {
		c.eventually(func() error {
			for range 20 {
				status := c.status()
				if now := oldBytes(status); now < left || !migrating(status) {
					left = now
					return nil
				}
				left = max(left, oldBytes(status))
				time.Sleep(5 * time.Millisecond)
			}
			return fmt.Errorf("%d bytes are left", left)
		})
		c.logf("%d bytes are left in format 1", left)
		c.kill(c.serversBut()...)
		c.restart(c.serversBut()...)
	}
	c.awaitMigration(c.serversBut()...)
	m.expectFiles(c, c.serversBut()...)
	m.completeUploads(c, "s1")
}

func oldBytes(s *api.Status) (sum int64) {
	for _, server := range s.Servers {
		if server.Old != nil {
			sum += server.Old.Bytes
		}
	}
	return sum
}

// rotOld changes a byte of every stored copy of a text on a server.
func rotOld(t *testing.T, dir, server, text string) {
	segments, err := filepath.Glob(filepath.Join(dir, server, "store", "*.seg"))
	must(t, err)
	found := false
	for _, path := range segments {
		content, err := os.ReadFile(path)
		must(t, err)
		found = found || bytes.Contains(content, []byte(text))
		must(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte(text), []byte("?"+text[1:])), 0o600))
	}
	if !found {
		t.Fatalf("%s does not have %q", server, text)
	}
}

func TestFormat1WithRottenChunks(t *testing.T) {
	share(t)
	dir, m := unpackSpecimen[midway](t, midwayPath)
	// Of the bucket's three owners one has lost its disk. Neither of the others has all of one file, or any of another.
	must(t, os.RemoveAll(filepath.Join(dir, "s2", "store")))
	rotOld(t, dir, "s4", "resting/early-chunked at 0\n")
	rotOld(t, dir, "s6", "resting/early-chunked at 209")
	rotOld(t, dir, "s4", "resting/early-replaced at 0\n")
	rotOld(t, dir, "s6", "resting/early-replaced at 0\n")
	c := startSpecimen(t, dir, midwayServers, m.Addresses)
	m.Files = slices.DeleteFunc(m.Files, func(f versionedFile) bool { return f.Bucket == "resting" && f.Key == "early-replaced" })
	m.expectFiles(c, c.serversBut()...)

	const report = `1 of its files, such as "early-replaced" in resting: no server supplies a chunk of it`
	c.eventually(func() error {
		out, err := c.typed("status")
		if err == nil && strings.Count(out, report) != 2 {
			err = fmt.Errorf("status does not report the lost file alone:\n%s", out)
		}
		return err
	})
	if _, err := c.typed("wait --until complete --timeout 100ms"); err == nil || !strings.Contains(err.Error(), report) {
		t.Errorf("a wait ended with %v", err)
	}
	must(t, c.user("s1").delete("resting", "early-replaced"))
	c.awaitMigration(c.serversBut()...)
	m.expectFiles(c, c.serversBut()...)
}
