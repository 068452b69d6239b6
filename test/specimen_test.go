package test

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"baton.example/baton/internal/control/ledger"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/rpc"
	"baton.example/baton/internal/sys/secret"
)

const (
	specimenDir     = "testdata/specimens"
	specimenFacts   = "facts.json"
	specimenServers = 4 // unless the facts say otherwise
	specimenSecret  = "this-secret-is-public-and-only-for-the-test-specimens"
)

// specimen says what is in an archive of a whole cluster's disks, as the build that wrote them told its clients.
type specimen struct {
	Addresses []string // of the peer ports
	Version   config.Version
	Root      keyPair
	Halves    []half
	Plans     []api.Moved
	Changes   []api.Change
	Servers   int
	Coded     bool // the large files of the first half have shards
}

// half is a bucket, and a split one that is named after it.
type half struct {
	Bucket        string
	Files         []storedFile
	Open          openUpload
	Team, Revoked keyPair
	Quota         api.Quota
	CORS          []types.CORSRule
}

type storedFile struct {
	Bucket, Key, SHA256 string
	Size                int64
	Headers             http.Header
}

type openUpload struct {
	Key, ID, SHA256 string
	Size            int64
	Parts           []types.CompletedPart
}

func sha256Of(body []byte) string { return fmt.Sprintf("%x", sha256.Sum256(body)) }

func writeSpecimenSecret(t *testing.T, dir string) {
	must(t, os.WriteFile(filepath.Join(dir, "secret"), []byte(specimenSecret), 0o600))
}

// describe reads a file. Unless want is nil, the file must hold that.
func (u user) describe(t *testing.T, bucket, key string, want []byte) storedFile {
	t.Helper()
	out, err := u.sdk.GetObject(u.ctx, &s3.GetObjectInput{Bucket: &bucket, Key: &key, ChecksumMode: types.ChecksumModeEnabled})
	must(t, err)
	defer out.Body.Close()
	body, err := io.ReadAll(out.Body)
	must(t, err)
	if want != nil && !slices.Equal(body, want) {
		t.Fatalf("%s/%s does not hold what was put", bucket, key)
	}
	headers := http.Header{}
	lasting := regexp.MustCompile(`^(Etag|Last-Modified|Cache-Control|Content-.*|X-Amz-(Meta|Checksum)-.*)$`)
	for name, values := range middleware.GetRawResponse(out.ResultMetadata).(*smithyhttp.Response).Header {
		if lasting.MatchString(name) {
			headers[name] = values
		}
	}
	return storedFile{Bucket: bucket, Key: key, SHA256: sha256Of(body), Size: int64(len(body)), Headers: headers}
}

func same[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%s:\n got %+v\nwant %+v", what, got, want)
	}
}

func TestSpecimensStillOpen(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(specimenDir, "*.zip"))
	if len(paths) == 0 {
		t.Fatalf("no specimens: %v", err)
	}
	t.Parallel()
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			share(t)
			c, s := openSpecimen(t, path)
			c.expectDisksWereRead(s)
			same(t, "the root credentials", keyPair{c.AccessKey, c.SecretKey}, s.Root)
			same(t, "the record of changes", scripted[[]api.Change](c, "changes --last 1000")[:len(s.Changes)], s.Changes)
			for _, plan := range s.Plans {
				c.expectPlan(plan)
			}
			for _, h := range s.Halves {
				c.expectFiles(h)
			}
			if s.Coded {
				c.expectCoded(s.Halves[0])
			}
			// The old records must also survive this build's handovers and sweeps.
			// A clock from before the specimen would have to wait for those, since no window starts before the last.
			if c.status().Time.After(s.Changes[len(s.Changes)-1].Time) {
				c.prints("drain s1 --in 0s", "is complete")
				for _, h := range s.Halves {
					c.awaitFloorRise(h.Bucket + "-split")
					c.expectFiles(h)
				}
			}
			for _, h := range s.Halves {
				c.expectTeams(h)
				c.expectWritesContinue(h)
			}
		})
	}
}

func openSpecimen(t *testing.T, path string) (*cluster, specimen) {
	dir, s := unpackSpecimen[specimen](t, path)
	return startSpecimen(t, dir, cmp.Or(s.Servers, specimenServers), s.Addresses), s
}

func unpackSpecimen[Facts any](t *testing.T, path string) (dir string, facts Facts) {
	archive, err := zip.OpenReader(path)
	must(t, err)
	defer archive.Close()
	dir = t.TempDir()
	must(t, os.CopyFS(dir, archive))
	writeSpecimenSecret(t, dir)
	text, err := os.ReadFile(filepath.Join(dir, specimenFacts))
	must(t, err)
	must(t, json.Unmarshal(text, &facts))
	return dir, facts
}

// startSpecimen starts a copy on new ports. The members wait for the old addresses until those are declared lost.
func startSpecimen(t *testing.T, dir string, servers int, addresses []string) *cluster {
	key, err := secret.Load(filepath.Join(dir, "secret"))
	must(t, err)
	network := rpc.NewClient(key.TLS())
	defer network.Close()
	var declaring sync.WaitGroup
	defer declaring.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	o := local.Options{Dir: dir, Servers: servers, Settings: append(forgetful().Settings, "upload-expiry=0s")}
	o.Adjust = func(p *local.Process) {
		if p.Name == "s1" {
			members := strings.Split(p.Command[slices.Index(p.Command, "--controls")+1], ",")
			// If this fails, so does the start.
			declaring.Go(func() {
				_, _ = ledger.Recover(ctx, network, members, addresses, func(reason string) { t.Log(reason) })
			})
		}
	}
	return startCluster(t, o)
}

// expectDisksWereRead fails if a process gave up on its disk, which the others would hide by repairing it.
func (c *cluster) expectDisksWereRead(s specimen) {
	logOf := func(name string) string {
		log, err := os.ReadFile(c.Process(name).Log)
		must(c.t, err)
		return string(log)
	}
	for _, name := range c.serversBut() {
		if log := logOf(name); !strings.Contains(log, "disk_intact=true") || strings.Contains(log, "level=ERROR") {
			c.t.Errorf("%s did not take its disk as it was:\n%s", name, log)
		}
	}
	had := 0
	for _, name := range c.controls() {
		if match := regexp.MustCompile(`\bhad=(\d+)`).FindStringSubmatch(logOf(name)); match != nil {
			had, _ = strconv.Atoi(match[1])
		}
	}
	if config.Version(had) < s.Version {
		c.t.Errorf("the members' own disks gave them config %d, and held %d", had, s.Version)
	}
}

// expectPlan wants a plan to be pending until its start, and carried out from then on.
func (c *cluster) expectPlan(want api.Moved) {
	c.eventually(func() error {
		status := scripted[api.Status](c, "status")
		if !slices.ContainsFunc(status.Plans, func(p api.Plan) bool {
			return p.Plan == want.Plan && p.Start.Equal(want.Start) && p.Routes == want.Routes && !p.Cancelled &&
				(p.Pending > 0) == status.Time.Before(want.Start)
		}) {
			return fmt.Errorf("the plans are %+v, and one was %+v", status.Plans, want)
		}
		return nil
	})
}

func (c *cluster) expectFiles(h half) {
	t, split := c.t, h.Bucket+"-split"
	same(t, "the routes of "+split, len(scripted[[]api.Route](c, "routes --bucket "+split)), 2)
	for _, server := range c.serversBut() {
		u := c.user(server)
		for _, f := range h.Files {
			same(t, "a file through "+server, u.describe(t, f.Bucket, f.Key, nil), f)
		}
		for _, key := range []string{"deleted", "aborted", h.Open.Key} {
			must(t, u.expect(h.Bucket, key, nil))
		}
		wantCode(t, "a deleted bucket", "NoSuchBucket", u.expect(h.Bucket+"-deleted", "file", nil))
	}
	u := c.user("s2")
	for bucket, usage := range map[string]api.Usage{h.Bucket: {Files: 1, Bytes: h.Open.Size}, split: {}} {
		var got, want []string
		for _, f := range h.Files {
			if f.Bucket == bucket {
				want, usage.Files, usage.Bytes = append(want, f.Key), usage.Files+1, usage.Bytes+f.Size
			}
		}
		listing, err := u.sdk.ListObjectsV2(u.ctx, &s3.ListObjectsV2Input{Bucket: &bucket})
		must(t, err)
		for _, o := range listing.Contents {
			got = append(got, *o.Key)
		}
		same(t, "the listing of "+bucket, got, slices.Sorted(slices.Values(want)))
		c.awaitUsage(bucket, usage.Files, usage.Bytes)
	}
	uploads, err := u.sdk.ListMultipartUploads(u.ctx, &s3.ListMultipartUploadsInput{Bucket: &h.Bucket})
	must(t, err)
	if len(uploads.Uploads) != 1 || *uploads.Uploads[0].UploadId != h.Open.ID {
		t.Errorf("the open uploads are %+v, not just %s", uploads.Uploads, h.Open.ID)
	}
}

func (c *cluster) expectCoded(h half) {
	for _, key := range []string{"chunked", "assembled"} {
		if blobs := c.locate(h.Bucket, key).Blobs; len(blobs) == 0 || len(blobs[0].Shards) == 0 {
			c.t.Errorf("%s does not begin with a coded blob: %+v", key, blobs)
		}
	}
}

func (c *cluster) expectTeams(h half) {
	t, root, team := c.t, c.user("s2"), c.as(h.Team).user("s3")
	must(t, team.put(h.Bucket, "new", []byte("new")))
	must(t, team.expect(h.Bucket+"-split", "absent", nil))
	wantCode(t, "writing what a key may only read", "AccessDenied", team.put(h.Bucket+"-split", "new", nil))
	wantCode(t, "a revoked key", "InvalidAccessKeyId", c.as(h.Revoked).user("s3").expect(h.Bucket, "new", nil))

	same(t, "the quota", ask[api.Quota](c, "quota", h.Bucket), h.Quota)
	// The refusal comes before the body is read, so the client must wait for it.
	large := c.signed("s2", http.MethodPut, h.Bucket+"/large", bytes.NewReader(make([]byte, h.Quota.MaxBytes/2)))
	large.Header.Set("Expect", "100-continue")
	if status, answer := send(large); status != http.StatusForbidden || !strings.Contains(answer, "<Code>QuotaExceeded</Code>") {
		t.Errorf("a file that fits only an empty bucket: %d %s", status, answer)
	}
	cors, err := root.sdk.GetBucketCors(root.ctx, &s3.GetBucketCorsInput{Bucket: &h.Bucket})
	must(t, err)
	same(t, "the CORS rules", cors.CORSRules, h.CORS)
}

func (c *cluster) expectWritesContinue(h half) {
	t, u := c.t, c.user("s4")
	must(t, u.complete(&upload{bucket: h.Bucket, key: h.Open.Key, id: h.Open.ID, parts: h.Open.Parts}))
	same(t, "the upload that was open", u.describe(t, h.Bucket, h.Open.Key, nil).SHA256, h.Open.SHA256)

	for _, f := range h.Files {
		_, err := u.sdk.PutObject(u.ctx, &s3.PutObjectInput{Bucket: &f.Bucket, Key: &f.Key, IfNoneMatch: aws.String("*")})
		wantCode(t, "creating "+f.Key+" again", "PreconditionFailed", err)
		_, err = u.sdk.PutObject(u.ctx, &s3.PutObjectInput{Bucket: &f.Bucket, Key: &f.Key, IfMatch: &f.Headers["Etag"][0], Body: strings.NewReader("new")})
		must(t, err)
		must(t, u.expect(f.Bucket, f.Key, []byte("new")))
	}
}
