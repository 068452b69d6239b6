//go:build awscli

package test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/internal/ops/local"
)

// directlyAndThroughAGateway runs a job twice, each time with a bucket of its own, and a small file as its tree.
func directlyAndThroughAGateway(t *testing.T, job func(*workplace)) {
	c := startCluster(t, local.Options{Servers: 3})
	for bucket, server := range map[string]string{"direct": "s1", "forwarded": c.addGateway()} {
		must(t, c.user("s1").createBucket(bucket))
		w := &workplace{ctx: t.Context(), c: c, endpoint: c.Process(server).Endpoint, bucket: bucket, home: t.TempDir()}
		w.tree = filepath.Join(w.home, "file")
		must(t, os.WriteFile(w.tree, []byte("text"), 0o600))
		job(w)
	}
}

func TestStockClientsKeepWithinAPrefix(t *testing.T) {
	share(t)
	directlyAndThroughAGateway(t, func(w *workplace) {
		root := w.c.user("s1")
		must(t, root.put(w.bucket, "bob/a", []byte("his")))
		must(t, root.enableVersioning(w.bucket))
		_, err := root.sdk.CreateMultipartUpload(root.ctx,
			&s3.CreateMultipartUploadInput{Bucket: &w.bucket, Key: new("bob/big")})
		must(t, err)
		w.c = w.c.team("ann", "--write", w.bucket, "--prefix", "ann/", "--expires", "1h")
		aws, mc := "s3://"+w.bucket, "baton/"+w.bucket
		must(t, w.runAll(
			[]string{"python3", "clients/narrow.py", w.bucket},
			[]string{"aws", "s3", "mv", "--recursive", aws + "/ann/", aws + "/ann/moved/"},
			[]string{"mc", "cp", w.tree, mc + "/ann/mc"},
			[]string{"mc", "ls", mc + "/ann/"},
			[]string{"mc", "cat", mc + "/ann/mc"},
			[]string{"mc", "rm", mc + "/ann/mc"},
			[]string{"rclone", "copyto", w.tree, ":s3:" + w.bucket + "/ann/rclone/file"},
		))
		if err := w.run("aws", "s3", "ls", aws); err == nil || !strings.Contains(err.Error(), `under "ann/"`) {
			t.Errorf("a listing of the whole bucket ends with %v", err)
		}
		must(t, root.expect(w.bucket, "bob/a", []byte("his")))
	})
}

func TestStockClientsTagAndPublishFiles(t *testing.T) {
	share(t)
	directlyAndThroughAGateway(t, func(w *workplace) {
		mc := "baton/" + w.bucket
		says := func(want string, args ...string) {
			out, err := w.command(args[0], args[1:]...).CombinedOutput()
			if err != nil || !strings.Contains(string(out), want) {
				t.Fatalf("%v says %s: %v", args, out, err)
			}
		}
		strangerGets := func(want int, path string) {
			w.c.eventually(func() error {
				r, err := http.NewRequestWithContext(w.ctx, http.MethodGet, w.endpoint+"/"+w.bucket+path, nil)
				must(t, err)
				if status, answer := send(r); status != want {
					return fmt.Errorf("%s gets %d %s", path, status, answer)
				}
				return nil
			})
		}
		says("", "python3", "clients/tags.py", w.bucket)
		says("", "mc", "cp", "--tags", "by=mc", w.tree, mc+"/pub/logo")
		says(`"Value": "mc"`, "aws", "s3api", "get-object-tagging", "--bucket", w.bucket, "--key", "pub/logo")
		says("", "mc", "tag", "set", mc+"/pub/logo", "state=final")
		says("final", "mc", "tag", "list", mc+"/pub/logo")
		for _, public := range []string{mc + "/pub/", mc} {
			says("", "mc", "anonymous", "set", "download", public)
			says("download", "mc", "anonymous", "get", public)
			strangerGets(http.StatusOK, "/pub/logo")
			strangerGets(http.StatusForbidden, "?prefix=pub/")
			if public != mc {
				strangerGets(http.StatusForbidden, "/a")
			}
			if n := w.c.status().Public; n != 1 {
				t.Errorf("the status counts %d public buckets", n)
			}
			says("", "mc", "anonymous", "set", "none", public)
			strangerGets(http.StatusForbidden, "/pub/logo")
		}
	})
}
