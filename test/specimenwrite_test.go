package test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

var newSpecimen = flag.String("new-specimen", "", "write testdata/specimens/`NAME`.zip with this build")

// specimenPort is outside what local.FreePorts gives out, so no test is ever at a specimen's old addresses.
const specimenPort = 20900

func TestWriteSpecimen(t *testing.T) {
	if *newSpecimen == "" {
		t.Skip("needs -new-specimen NAME")
	}
	dir := t.TempDir()
	writeSpecimenSecret(t, dir)
	s := specimen{Servers: 7, Coded: true} // one server can be drained, and six remain for the shards
	settings := []string{"upload-expiry=0s", "code=3+3", "code-after=20s"}
	c := startCluster(t, local.Options{Dir: dir, Port: specimenPort, Servers: s.Servers, Settings: settings})
	s.Root = keyPair{c.AccessKey, c.SecretKey}

	// A server flushes its index as it stops, and not again for 30 s. So the second half is only in the logs.
	s.Halves = append(s.Halves, c.writeHalf("indexed"))
	time.Sleep(20 * time.Second)
	scripted[any](c, "wait --until coded")
	c.expectCoded(s.Halves[0])
	for _, name := range c.serversBut() {
		must(t, c.Terminate(name))
		c.restart(name)
	}
	c.awaitComplete()
	s.Halves = append(s.Halves, c.writeHalf("logged"))
	s.Plans = []api.Moved{
		scripted[api.Moved](c, "move --bucket indexed --in 8760h"),
		scripted[api.Moved](c, "move --bucket logged --in 20s"),
	}
	s.Changes, s.Version = scripted[[]api.Change](c, "changes --last 1000"), c.status().Version
	c.kill(append(c.serversBut(), c.controls()...)...)

	unread := []string{"secret", "cluster.json", "layout.json", "logs"}
	for _, p := range c.Controls {
		unread, s.Addresses = append(unread, filepath.Join(p.Name, "etcd")), append(s.Addresses, p.Address)
	}
	for _, p := range c.Servers {
		s.Addresses = append(s.Addresses, p.Address)
	}
	for _, name := range unread {
		must(t, os.RemoveAll(filepath.Join(dir, name)))
	}
	facts, err := json.MarshalIndent(s, "", "  ")
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, specimenFacts), facts, 0o600))

	// An old specimen is never replaced.
	file, err := os.OpenFile(filepath.Join(specimenDir, *newSpecimen+".zip"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	must(t, err)
	archive := zip.NewWriter(file)
	must(t, archive.AddFS(os.DirFS(dir)))
	must(t, archive.Close())
	must(t, file.Close())
}

// writeHalf stores one of every kind of thing, in buckets whose names begin with bucket.
func (c *cluster) writeHalf(bucket string) half {
	t, u, split := c.t, c.user("s1"), bucket+"-split"
	h := half{Bucket: bucket}
	for _, name := range []string{bucket, split, bucket + "-deleted"} {
		must(t, u.createBucket(name))
	}
	must(t, u.deleteBucket(bucket+"-deleted"))
	stored := func(bucket, key string, body []byte) { h.Files = append(h.Files, u.describe(t, bucket, key, body)) }
	put := func(in s3.PutObjectInput, bucket, key string, size int) {
		body := compressible(fmt.Sprint(bucket, key, size), size)
		in.Bucket, in.Key, in.Body = &bucket, &key, bytes.NewReader(body)
		_, err := u.sdk.PutObject(u.ctx, &in)
		must(t, err)
		stored(bucket, key, body)
	}

	for i := range 16 {
		if i == 8 {
			c.prints("split "+split, "is complete")
		}
		put(s3.PutObjectInput{}, split, fmt.Sprintf("file-%02d", i), 100+i%2*20_000)
	}
	for _, key := range []string{"deleted", "replaced", "swapped"} {
		must(t, u.put(bucket, key, compressible("stale", 20_000)))
	}
	must(t, u.delete(bucket, "deleted"))
	put(s3.PutObjectInput{}, bucket, "replaced", 30_000)
	put(s3.PutObjectInput{IfMatch: &u.describe(t, bucket, "swapped", nil).Headers["Etag"][0]}, bucket, "swapped", 200)
	put(s3.PutObjectInput{IfNoneMatch: aws.String("*")}, bucket, "claimed", 300)
	put(s3.PutObjectInput{}, bucket, "empty", 0)
	put(s3.PutObjectInput{}, bucket, "chunked", 1<<20+777)
	put(s3.PutObjectInput{
		Metadata: map[string]string{"colour": "teal"}, ContentType: aws.String("image/png"), CacheControl: aws.String("max-age=60"),
		ContentDisposition: aws.String("attachment"), ChecksumAlgorithm: types.ChecksumAlgorithmSha256,
	}, bucket, "folder/naïve + odd%.png", 4000)

	parts := [][]byte{compressible(bucket+" first", minPart), compressible(bucket+" last", 50_000)}
	whole, err := u.sendParts(bucket, "assembled", parts...)
	must(t, err)
	must(t, u.complete(whole))
	stored(bucket, "assembled", bytes.Join(parts, nil))
	aborted, err := u.sendParts(bucket, "aborted", parts[1])
	must(t, err)
	must(t, u.abort(aborted))
	open, err := u.sendParts(bucket, "open", parts[1])
	must(t, err)
	h.Open = openUpload{Key: open.key, ID: open.id, Parts: open.parts, Size: int64(len(parts[1])), SHA256: sha256Of(parts[1])}

	h.Team = ask[keyPair](c, "key", "create", "test-only", "--write", bucket, "--read", split)
	h.Revoked = ask[keyPair](c, "key", "create", "test-only-revoked", "--admin")
	c.revoke(c.as(h.Revoked))
	h.Quota = ask[api.Quota](c, "quota", bucket, "--bytes", "7MB", "--files", "50")
	h.CORS = []types.CORSRule{{
		AllowedOrigins: []string{"https://*.example.com"}, AllowedMethods: []string{"GET", "PUT"}, AllowedHeaders: []string{"*"},
		ExposeHeaders: []string{"ETag"}, MaxAgeSeconds: aws.Int32(600),
	}}
	_, err = u.sdk.PutBucketCors(u.ctx, &s3.PutBucketCorsInput{Bucket: &bucket, CORSConfiguration: &types.CORSConfiguration{CORSRules: h.CORS}})
	must(t, err)
	return h
}

// compressible returns bytes that compress well, and yet differ with the label and from one block to the next.
func compressible(label string, size int) []byte {
	const block = 64 << 10
	var body []byte
	for len(body) < size {
		line := fmt.Appendf(nil, "%s at %d\n", label, len(body))
		body = append(body, bytes.Repeat(line, block/len(line))...)
	}
	return body[:size]
}
