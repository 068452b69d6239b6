package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// With one owner down, an acknowledged write is on both of the others. With two down, the last one neither acknowledges
// a write nor answers a read, although it holds the newest version.
func TestOneCopyIsNeverEnough(t *testing.T) {
	share(t)
	const bucket = "pairs"
	c := startCluster(t, local.Options{Servers: 3})
	u := c.user("s1")
	must(t, u.createBucket(bucket))
	c.kill("s3")
	files := map[string][]byte{"inline": content(1, 100), "blob": content(2, 2<<20+1)}
	for key, body := range files {
		must(t, u.put(bucket, key, body))
		at, err := c.operator.Locate(bucket, key)
		must(t, err)
		if len(at.Record) != 2 || at.Copies != 2 {
			t.Fatalf("want two copies: %+v", at)
		}
	}

	c.kill("s2")
	attempts := []func() error{
		func() error { return u.put(bucket, "alone", files["inline"]) },
		func() error { return u.put(bucket, "alone", files["blob"]) },
		func() error { return u.delete(bucket, "inline") },
		func() error { return u.expect(bucket, "blob", files["blob"]) },
		func() error { return u.expect(bucket, "never-written", nil) },
	}
	answers := make(chan error, len(attempts))
	for _, attempt := range attempts {
		go func() { answers <- attempt() }()
	}
	for range attempts {
		if err := <-answers; errorCode(err) != "ServiceUnavailable" {
			t.Errorf("want a refusal that changed nothing, got %v", err)
		}
	}
	c.restart("s2")
	must(t, u.expect(bucket, "alone", nil))
	must(t, u.expect(bucket, "inline", files["inline"]))
}

// Files are written to s1 and s2 while s3 is down. Then s2 goes down, and s1 returns without them, together with s3.
// Those two agree that there are no such files, and must not say so. Once s2 is back, its one copy is enough.
func TestALostDiskDoesNotOutvoteTheLastCopy(t *testing.T) {
	t.Parallel()
	for _, f := range []fault{oldDisk, emptyDisk} {
		t.Run(string(f), func(t *testing.T) {
			share(t)
			const bucket = "outvoted"
			c := startCluster(t, local.Options{Servers: 3})
			u := c.user("s1")
			must(t, u.createBucket(bucket))
			must(t, u.put(bucket, "deleted", content(3, 100)))
			backup := c.copyDisk("s1")
			c.kill("s3")
			files := map[string][]byte{"inline": content(1, 100), "blob": content(2, 2<<20+1), "deleted": nil}
			must(t, errors.Join(u.put(bucket, "inline", files["inline"]), u.put(bucket, "blob", files["blob"]), u.delete(bucket, "deleted")))
			if f == oldDisk {
				time.Sleep(2 * time.Second) // for s1 to report how far its log has come: see the limits in docs/reference/guarantees.md
			}

			c.kill("s1", "s2")
			c.wipe("s1")
			if f == oldDisk {
				must(t, os.CopyFS(c.Process("s1").Dir, os.DirFS(backup)))
			}
			c.restart("s1", "s3")
			time.Sleep(3 * time.Second) // for the controller to find s2 down, and vouch if it will
			for key, body := range files {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				err := user{sdk: c.user("s3").sdk, ctx: ctx}.expect(bucket, key, body)
				cancel()
				if !errors.Is(err, context.DeadlineExceeded) && errorCode(err) != "ServiceUnavailable" {
					t.Errorf("%s: want no answer, got %v", key, err)
				}
			}
			c.restart("s2")
			c.awaitComplete()
			for key, body := range files {
				must(t, c.user("s1").expect(bucket, key, body))
			}
		})
	}
}

// An upload and then a download each take 16 s, and a second upload stalls for 12 s.
// All the while the bucket changes hands, floors rise, and former owners sweep what they held.
func TestTransfersOutlastHandoversAndFloors(t *testing.T) {
	share(t)
	const bucket = "video"
	options := forgetful()
	options.Settings = append(options.Settings, "grace=2s")
	c := startCluster(t, options)
	must(t, c.user("s1").createBucket(bucket))
	want := content(1, 64<<20)
	amidHandovers := func(request *http.Request, read func(io.Reader) error) {
		done := make(chan error, 1)
		go func() {
			response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
			if err == nil {
				err = errors.Join(read(response.Body), response.Body.Close())
				if response.StatusCode != http.StatusOK {
					err = errors.New(response.Status)
				}
			}
			done <- err
		}()
		for len(done) == 0 {
			c.move(api.Move{Bucket: bucket, Replace: 3, In: 5 * time.Second})
			c.awaitComplete()
		}
		must(t, <-done)
	}

	upload := c.signed("s1", http.MethodPut, bucket+"/film", slowly(bytes.NewReader(want)))
	upload.ContentLength = int64(len(want))
	amidHandovers(upload, func(io.Reader) error { return nil })
	clip := want[:5<<20]
	upload = c.signed("s3", http.MethodPut, bucket+"/clip", io.MultiReader(bytes.NewReader(clip[:5<<19]),
		&slowReader{bytes.NewReader(clip[5<<19:]), time.Now().Add(12 * time.Second)}))
	upload.ContentLength = int64(len(clip))
	amidHandovers(upload, func(io.Reader) error { return nil })
	must(t, c.user("s1").expect(bucket, "clip", clip))
	amidHandovers(c.signed("s2", http.MethodGet, bucket+"/film", nil), func(body io.Reader) error {
		got, err := io.ReadAll(slowly(body))
		if !bytes.Equal(got, want) {
			return errors.Join(err, fmt.Errorf("%d bytes came back, and not those sent", len(got)))
		}
		return err
	})
}

// slowReader passes 4 MiB a second.
type slowReader struct {
	io.Reader
	due time.Time
}

func slowly(r io.Reader) io.Reader { return &slowReader{r, time.Now()} }

func (r *slowReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p[:min(len(p), 256<<10)])
	r.due = r.due.Add(time.Duration(n) * time.Second / (4 << 20))
	time.Sleep(time.Until(r.due))
	return n, err
}

// Bits flip on one owner's disk while it runs. No reader sees them, even with another owner down.
func TestRotIsNeverServed(t *testing.T) {
	share(t)
	const bucket, files, size = "rotten", 30, 700_000
	c := startCluster(t, local.Options{Servers: 3})
	u := c.user("s1")
	must(t, u.createBucket(bucket))
	key := func(i int) string { return fmt.Sprint("file-", i) }
	for i := range files {
		must(t, u.put(bucket, key(i), content(i, size)))
	}
	flipped := map[int]bool{}
	c.eventually(func() error {
		for i := range files {
			if !flipped[i] && c.flipBit("s2", content(i, size)[size/2:][:32]) {
				flipped[i] = true
			}
		}
		if len(flipped) < files {
			return fmt.Errorf("only %d files were found on the disk", len(flipped))
		}
		return nil
	})
	c.kill("s3")
	for i := range files {
		must(t, c.user("s2").expect(bucket, key(i), content(i, size)))
	}
}

// flipBit spoils some bytes where they lie on a server's disk, and reports whether it found them.
func (c *cluster) flipBit(server string, sought []byte) (found bool) {
	must(c.t, filepath.WalkDir(c.Process(server).Dir, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path) // a directory, or a file that has just gone, holds nothing
		at := max(bytes.Index(data, sought), bytes.Index(c.decrypt(path, data), sought))
		if at < 0 {
			return nil
		}
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = f.WriteAt([]byte{data[at] ^ 1}, int64(at))
		found = true
		return errors.Join(err, f.Close())
	}))
	return found
}
