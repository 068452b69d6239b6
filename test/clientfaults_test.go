//go:build awscli

package test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/ops/local"
)

func (c *cluster) workplace(bucket string) *workplace {
	must(c.t, c.user("s1").createBucket(bucket))
	return &workplace{ctx: c.t.Context(), c: c, endpoint: c.Process("s1").Endpoint, bucket: bucket, home: c.t.TempDir()}
}

// Two of three servers are paused. A copy must say so by its status, since some clients take any 200 for success.
// The same calls succeed as soon as the servers are back.
func TestClientsLearnTheOutcomeOfAStuckCopy(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	w, u, body := c.workplace("films"), c.user("s1"), content(1, 100_000)
	must(t, u.put("films", "a b", body))
	const script = `
import boto3, botocore.config, botocore.exceptions, sys
s3 = boto3.client("s3", config=botocore.config.Config(retries={"total_max_attempts": 1}))
statuses = []
s3.meta.events.register_first("before-parse.s3", lambda response_dict, **_: statuses.append(response_dict["status_code"]))
try:
    outcome = s3.copy_object(Bucket="films", Key="boto3", CopySource="films/" + sys.argv[1])["CopyObjectResult"]["ETag"][0]
except botocore.exceptions.ClientError as e:
    outcome = e.response["Error"]["Code"]
assert [outcome, *map(str, statuses)] == sys.argv[2:], (outcome, statuses)`
	aws := []string{"s3api", "copy-object", "--bucket", "films", "--key", "aws", "--copy-source", "films/a b"}
	c.kill(c.controls()...) // so that s1 has only its own word to go by
	must(t, c.Pause("s2", "s3"))
	must(t, w.run("python3", "-c", script, "a b", "ServiceUnavailable", "503"))
	must(t, w.run("python3", "-c", script, "missing", "ServiceUnavailable", "503"))
	if err := w.run("aws", aws...); err == nil || !strings.Contains(err.Error(), "ServiceUnavailable") {
		t.Errorf("the CLI's copy ends with %v", err)
	}
	must(t, errors.Join(c.Resume("s2"), c.Resume("s3")))
	var clients errgroup.Group
	clients.Go(func() error { return w.run("python3", "-c", script, "a b", `"`, "200") })
	clients.Go(func() error { return w.run("python3", "-c", script, "missing", "NoSuchKey", "404") })
	clients.Go(func() error { return w.run("aws", aws...) })
	must(t, clients.Wait())
	must(t, errors.Join(u.expect("films", "boto3", body), u.expect("films", "aws", body)))
}

// rclone creates the bucket before it uploads.
func TestRcloneUploadsWithoutTheControlPlane(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	w, body := c.workplace("films"), content(1, 1000)
	must(t, c.user("s1").put("films", "first", body))
	file := filepath.Join(t.TempDir(), "cut")
	must(t, os.WriteFile(file, body, 0o600))
	c.kill(c.controls()...)
	must(t, w.run("rclone", "copyto", "--retries", "1", "--low-level-retries", "1", file, ":s3:films/cut"))
	must(t, c.user("s2").expect("films", "cut", body))
}
