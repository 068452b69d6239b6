package test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/rpc"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/secret"
)

// audit runs the command, and checks that its exit status goes with what it has found.
func (c *cluster) audit(flags ...string) api.Audited {
	c.t.Helper()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(c.t.Context(), binary, append([]string{"audit", "--json", "--cluster", c.File}, flags...)...)
	cmd.Stderr = &stderr
	out, failure := cmd.Output()
	var found api.Audited
	if err := json.Unmarshal(out, &found); err != nil || found.Lost == nil || (failure != nil) != (len(found.Lost)+found.Unreachable > 0) {
		c.t.Fatalf("the audit ended with %v: %s%s", failure, out, &stderr)
	}
	return found
}

func keysOf(files []api.File) string {
	var keys []string
	for _, f := range files {
		keys = append(keys, f.Bucket+"/"+f.Key)
	}
	return strings.Join(keys, " ")
}

// rot damages some copies of the blob that has the bytes of a file's body at an offset.
func (c *cluster) rot(bucket, key string, body []byte, offset int64, copies int) {
	c.t.Helper()
	var holders []string
	c.eventually(func() error {
		blobs := c.locate(bucket, key).Blobs
		holders = blobs[slices.IndexFunc(blobs, func(b admin.BlobLocation) bool { return b.Offset+b.Size > offset })].Copies
		if len(holders) != 3 {
			return fmt.Errorf("the blob is on %v", holders)
		}
		return nil
	})
	for _, server := range holders[:copies] {
		if !c.flipBit(server, body[offset:offset+32]) {
			c.t.Fatalf("%s has no copy of %s to spoil", server, key)
		}
	}
}

// readDamagedCopy lets a holder find the damage, and no owner.
func (c *cluster) readDamagedCopy(server, bucket, key string, size int) {
	t := c.t
	id, err := hex.DecodeString(c.locate(bucket, key).Blobs[0].ID)
	must(t, err)
	shared, err := secret.Load(c.SecretFile)
	must(t, err)
	network := rpc.NewClient(shared.TLS())
	defer network.Close()
	read := &wire.Request{GetCopy: &wire.GetCopy{Blob: record.BlobID(id), To: int64(size)}}
	reply, err := wire.Call(env.Real(0), network, c.Process(server).Address, read, patience)
	if err != nil || reply.Status != wire.Absent {
		t.Fatalf("reading the damaged copy gave %+v, %v", reply, err)
	}
}

func (c *cluster) awaitLost(files int64) {
	c.t.Helper()
	c.eventually(func() error {
		if lost := c.status().Lost; lost != files {
			return fmt.Errorf("status counts %d lost files, want %d", lost, files)
		}
		return nil
	})
}

// expectLost reads a file through a server. A read that keeps trying ends with another code.
func (c *cluster) expectLost(server, bucket, key string) {
	c.t.Helper()
	if err := c.user(server).expect(bucket, key, nil); errorCode(err) != "DataLost" {
		c.t.Fatalf("reading %s gave %v", key, err)
	}
}

func TestALostFileFailsAtOnceAndCountsUntilItIsDeletedOrReplaced(t *testing.T) {
	share(t)
	const bucket = "bucket"
	c := startCluster(t, local.Options{Servers: 6})
	u := c.user("s1")
	must(t, u.createBucket(bucket))
	small, large := content(1, 300_000), content(2, 3<<20)
	must(t, errors.Join(u.put(bucket, "small", small), u.put(bucket, "large", large), u.put(bucket, "sound", content(3, 300_000))))
	c.awaitComplete()
	version := c.describeVersioned("s1", bucket, "small", small).Version
	c.rot(bucket, "small", small, 1000, 3)
	c.rot(bucket, "large", large, 2<<20+1000, 3)

	c.expectLost("s2", bucket, "small")
	// The first reader has been sent the start of this one, so it can only be cut off. It would be kept waiting for 20 s.
	began := time.Now()
	if err := u.expect(bucket, "large", large); err == nil || time.Since(began) >= 20*time.Second {
		t.Fatalf("after %v, reading a file with a lost blob gave %v", time.Since(began), err)
	}
	c.expectLost("s3", bucket, "large")
	c.awaitLost(2)
	c.prints("status", "2 files; `baton audit` names them")
	c.fails("wait --until complete --timeout 100ms", "")
	if _, metrics := fetch(c.Process(c.controller()).Monitor + "/metrics"); !strings.Contains(metrics, "\nbaton_cluster_files_lost 2\n") {
		t.Errorf("the metrics do not count them:\n%s", metrics)
	}
	head, err := u.sdk.HeadObject(u.ctx, &s3.HeadObjectInput{Bucket: new(bucket), Key: new("small")})
	must(t, err)
	same(t, "a lost file's version", middleware.GetRawResponse(head.ResultMetadata).(*smithyhttp.Response).Header.Get("X-Baton-Version"), version)

	// No read follows, so only the records can carry the count.
	c.prints("split "+bucket, "is complete")
	_, err = c.operator.Follow(t.Context(), c.move(api.Move{Bucket: bucket, Replace: 3}).Plan, patience, nil)
	must(t, err)
	all := slices.Concat(c.controls(), c.serversBut())
	c.kill(all...)
	c.restart(all...)
	c.awaitLost(2)

	must(t, u.put(bucket, "small", small))
	c.awaitLost(1)
	must(t, u.delete(bucket, "large"))
	c.awaitLost(0)
	c.awaitComplete()
	must(t, errors.Join(u.expect(bucket, "small", small), u.expect(bucket, "sound", content(3, 300_000))))
}

// A holder finds the damage, as its scrubber would. No client reads the file, and no operator asks for an audit.
func TestABlobWithThreeDamagedCopiesIsFoundAndIsNeverCalledComplete(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u, body := c.user("s1"), content(1, 300_000)
	must(t, errors.Join(u.createBucket("bucket"), u.put("bucket", "file", body)))
	c.awaitComplete()
	c.rot("bucket", "file", body, 1000, 3)
	c.readDamagedCopy("s1", "bucket", "file", len(body))

	isComplete := func(s *api.Status) bool { return s.Awaited.GroupsComplete == 0 && !s.Auditing && s.Lost == 0 }
	noticed := false
	c.eventually(func() error {
		s := c.status()
		if noticed && isComplete(s) {
			t.Fatalf("status passes for complete again: %+v", s)
		}
		noticed = noticed || s.Auditing || slices.ContainsFunc(s.Servers, func(v api.Server) bool { return v.MissingPieces > 0 })
		if s.Lost != 1 || s.Auditing || s.Awaited.GroupsComplete > 0 {
			return fmt.Errorf("%d files are lost, and auditing is %v", s.Lost, s.Auditing)
		}
		return nil
	})
	c.fails("wait --until complete --timeout 100ms", "lost files")
	must(t, u.delete("bucket", "file"))
	c.awaitComplete()
}

func TestAnAuditNamesLostFilesAndRepairsShortOnes(t *testing.T) {
	share(t)
	const many, part = 1100, 5 << 20 // more than two pages
	c := startCluster(t, local.Options{Servers: 4})
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("many"), u.createBucket("harmed"), u.createBucket("empty")))
	c.putMany("many", many, 17<<10)
	c.prints("split many", "is complete")
	bodies := map[string][]byte{"short": content(many, 300_000), "lost": content(many+1, 300_000), "inline": content(0, 100)}
	for key, body := range bodies {
		must(t, u.put("harmed", key, body))
	}
	for i, key := range []string{"short-parts", "lost-parts"} {
		bodies[key] = content(many+2+i, part+100_000)
		up, err := u.sendParts("harmed", key, bodies[key][:part], bodies[key][part:])
		must(t, errors.Join(err, u.complete(up)))
	}
	c.awaitComplete()
	if found := c.audit(); found.Checked != many+len(bodies) || found.Short+len(found.Lost) > 0 {
		t.Fatalf("with no harm done: %+v", found)
	}

	c.rot("harmed", "short", bodies["short"], 1000, 2)
	c.rot("harmed", "lost", bodies["lost"], 1000, 3)
	c.rot("harmed", "short-parts", bodies["short-parts"], 1<<20+1000, 1)
	c.rot("harmed", "lost-parts", bodies["lost-parts"], part+1000, 3)
	const lost = "harmed/lost harmed/lost-parts"
	found := c.audit("--bucket", "harmed", "--read")
	if found.Checked != len(bodies) || found.Short != 2 || keysOf(found.ShortFiles) != "harmed/short harmed/short-parts" || keysOf(found.Lost) != lost {
		t.Fatalf("after the harm: %+v", found)
	}
	if found := c.audit("--read"); found.Short != 0 || keysOf(found.Lost) != lost {
		t.Fatalf("after the repair: %+v", found)
	}
	c.awaitLost(2)
	c.expectLost("s2", "harmed", "lost-parts")
	c.fails("audit --bucket nothing", `no bucket "nothing"`)
	out, _ := exec.CommandContext(t.Context(), binary, "audit", "--cluster", c.File).Output()
	if !strings.Contains(string(out), `harmed  "lost-parts"`) || !strings.Contains(string(out), "1,105 files checked: 0 short, 2 lost.") {
		t.Errorf("the audit printed:\n%s", out)
	}
}

func TestAnAuditCallsNothingLostAmidOverwritesMovesAndDeadServers(t *testing.T) {
	share(t)
	const bucket, files, size = "bucket", 200, 20 << 10
	options := forgetful()
	options.Servers = 6
	c := startCluster(t, options)
	must(t, c.user("s1").createBucket(bucket))
	c.putMany(bucket, files, size)

	var stop atomic.Bool
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop.Store(true)
	for first := range 2 {
		u := c.user("s1")
		writers.Go(func() {
			for i := first; !stop.Load(); i += 2 {
				if err := u.put(bucket, fmt.Sprint(i%(files/2)), content(i, size)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	expectNoLoss := func(flags ...string) api.Audited {
		found := c.audit(flags...)
		if found.Checked != files || len(found.Lost)+found.Unreachable > 0 {
			t.Fatalf("found %+v", found)
		}
		return found
	}
	c.move(api.Move{Bucket: bucket, Replace: 3, In: time.Second})
	c.prints("drain s6 --in 0s --wait=false", "Plan")
	for !slices.ContainsFunc(c.status().Servers, func(s api.Server) bool { return s.Drained }) {
		expectNoLoss()
		expectNoLoss("--read")
	}
	stop.Store(true)
	writers.Wait()
	c.awaitComplete()

	victim := c.locate(bucket, fmt.Sprint(files-1)).Bytes[0]
	c.kill(victim)
	if found := expectNoLoss(); !slices.Contains(found.ShortFiles, api.File{Bucket: bucket, Key: fmt.Sprint(files - 1)}) {
		t.Errorf("with %s dead: %+v", victim, found)
	}
	same(t, "the lost files", c.status().Lost, 0)
}

// Two copies are damaged, and the server with the third is down.
func TestAFileIsNotLostWhileAServerThatMayHaveItIsDown(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u, body := c.user("s1"), content(1, 300_000)
	must(t, errors.Join(u.createBucket("bucket"), u.put("bucket", "file", body)))
	c.awaitComplete()
	c.rot("bucket", "file", body, 1000, 2)
	c.kill("s3")
	if found := c.audit("--read"); len(found.Lost) > 0 || keysOf(found.UnreachableFiles) != "bucket/file" {
		t.Fatalf("found %+v", found)
	}
	c.restart("s3")
	c.awaitComplete()
	if found := c.audit("--read"); found.Checked != 1 || found.Short+found.Unreachable+len(found.Lost) > 0 {
		t.Fatalf("with s3 back: %+v", found)
	}
	must(t, u.expect("bucket", "file", body))
}

func TestSalvageListsTheFilesThatAreLost(t *testing.T) {
	share(t)
	const bucket, files = "bucket", 60
	c := startCluster(t, local.Options{Servers: 6})
	must(t, c.user("s1").createBucket(bucket))
	c.putMany(bucket, files, 20<<10)
	c.awaitComplete()
	// The dead are all the holders of one file, and not all the owners of the records.
	var dead []string
	holders := map[string][]string{}
	for i := range files {
		at := c.locate(bucket, fmt.Sprint(i))
		holders[at.Key] = at.Bytes
		if !slices.Equal(at.Bytes, at.Record) {
			dead = at.Bytes
		}
	}
	var lost []api.File
	for _, key := range slices.Sorted(maps.Keys(holders)) {
		if slices.Equal(holders[key], dead) {
			lost = append(lost, api.File{Bucket: bucket, Key: key})
		}
	}
	c.kill(dead...)
	for _, name := range dead {
		c.awaitHealth(name, api.Down)
	}
	salvaged := scripted[struct{ Audit api.Audited }](c, "salvage --accept-data-loss "+strings.Join(dead, " "))
	if found := salvaged.Audit; len(lost) == 0 || found.Checked != files || !slices.Equal(found.Lost, lost) {
		t.Fatalf("want %v lost, and found %+v", lost, found)
	}
	c.awaitLost(int64(len(lost)))
	c.expectLost(c.serversBut(dead...)[0], bucket, lost[0].Key)
}

func TestAnAuditChecksBytesInFormat1(t *testing.T) {
	share(t)
	dir, m := unpackSpecimen[midway](t, midwayPath)
	// Of the bucket's three owners one has lost its disk. Neither of the others has all of one file, or any of another.
	must(t, os.RemoveAll(filepath.Join(dir, "s2", "store")))
	rotOld(t, dir, "s4", "resting/early-chunked at 0\n")
	rotOld(t, dir, "s6", "resting/early-chunked at 209")
	rotOld(t, dir, "s4", "resting/early-replaced at 0\n")
	rotOld(t, dir, "s6", "resting/early-replaced at 0\n")
	c := startSpecimen(t, dir, midwayServers, m.Addresses)
	for _, flag := range []string{"--read", "--read=false"} {
		if found := c.audit(flag); found.Checked != len(m.Files) || keysOf(found.Lost) != "resting/early-replaced" || found.Unreachable > 0 {
			t.Fatalf("with %s and %d files: %+v", flag, len(m.Files), found)
		}
	}
	c.awaitLost(1)
	c.expectLost("s1", "resting", "early-replaced")
	must(t, c.user("s1").delete("resting", "early-replaced"))
	c.awaitLost(0)
}
