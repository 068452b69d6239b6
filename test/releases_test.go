//go:build faults

package test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/config"
)

// The commits of earlier releases.
const (
	release2 = "2b4720e"
	release3 = "0db1ea2"
	release4 = "f375ef6"
	release5 = "12b2ab5b"
	release6 = "a6fdd5b9"
)

// buildRelease builds a commit of this repository.
func buildRelease(t *testing.T, commit string) string {
	dir := t.TempDir()
	const script = `git -C .. archive "$0" | tar -x -C "$1" && cd "$1" && go build -trimpath ./cmd/baton`
	if out, err := exec.Command("sh", "-c", script, commit, dir).CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", commit, err, out)
	}
	return filepath.Join(dir, "baton")
}

// upgrading is a cluster that an earlier release has started, and what its users must find in it at every stage.
type upgrading struct {
	*archive
	stages []stage
}

// stage is what was set up at one stage of an upgrade.
type stage struct {
	bucket        string // it has CORS rules, and a quota of which one file takes more than half
	team, revoked keyPair
	open          *upload // in codedBucket, with one part
}

const overHalfQuota = 600_000

// startRelease starts six servers of two disks each, and stores files that are large enough to be coded.
func startRelease(t *testing.T, program string, settings ...string) *upgrading {
	options, further := forgetful(), t.TempDir()
	options.Servers, options.Settings = 6, append(options.Settings, settings...)
	options.Adjust = func(p *local.Process) {
		p.Command[0] = program
		if p.Endpoint != "" {
			p.Command = append(p.Command, "--dir", filepath.Join(further, p.Name))
		}
	}
	a := &archive{cluster: startCluster(t, options), code: config.NewCode(3, 3), files: map[string][]byte{}}
	u := a.user("s1")
	must(t, u.createBucket(codedBucket))
	for i := range 30 {
		key := fmt.Sprint(i)
		a.files[key] = content(i, 300_000+i%2<<21)
		must(t, u.put(codedBucket, key, a.files[key]))
	}
	return &upgrading{archive: a}
}

func (s stage) rules() []types.CORSRule {
	origin := "https://" + s.bucket + ".example.com"
	return []types.CORSRule{{AllowedOrigins: []string{origin}, AllowedMethods: []string{"GET"}}}
}

// addStage gives the operator's commands with a program.
func (c *upgrading) addStage(program, name string) {
	t, u, s := c.t, c.user("s1"), stage{bucket: name}
	must(t, errors.Join(u.createBucket(name), u.put(name, "large", content(0, overHalfQuota))))
	askWith[any](c.cluster, program, "quota", name, "--bytes", "1MB")
	s.team = askWith[keyPair](c.cluster, program, "key", "create", name, "--write", name)
	s.revoked = askWith[keyPair](c.cluster, program, "key", "create", name+"-revoked", "--admin")
	askWith[any](c.cluster, program, "key", "revoke", s.revoked.AccessKey)
	rules := &types.CORSConfiguration{CORSRules: s.rules()}
	_, err := u.sdk.PutBucketCors(u.ctx, &s3.PutBucketCorsInput{Bucket: &name, CORSConfiguration: rules})
	must(t, err)
	s.open, err = u.sendParts(codedBucket, name, content(1, minPart))
	must(t, err)
	c.stages = append(c.stages, s)
}

// expectEverything checks the files, and the keys, quotas and rules of every stage so far, through every server.
func (c *upgrading) expectEverything() {
	t := c.t
	c.expectFiles()
	for _, s := range c.stages {
		for _, server := range c.serversBut() {
			root, team, where := c.user(server), c.as(s.team).user(server), " of "+s.bucket+" through "+server
			must(t, team.put(s.bucket, "small", []byte(server)))
			must(t, root.expect(s.bucket, "small", []byte(server)))
			wantCode(t, "the key"+where, "AccessDenied", team.expect(codedBucket, "absent", nil))
			err := c.as(s.revoked).user(server).expect(s.bucket, "absent", nil)
			wantCode(t, "the revoked key"+where, "InvalidAccessKeyId", err)

			// The refusal comes before the body is read, so the client must wait for it.
			more := c.signed(server, http.MethodPut, s.bucket+"/more", bytes.NewReader(make([]byte, overHalfQuota)))
			more.Header.Set("Expect", "100-continue")
			if status, answer := send(more); !strings.Contains(answer, "<Code>QuotaExceeded</Code>") {
				t.Errorf("a file past the quota%s: %d %s", where, status, answer)
			}
			cors, err := root.sdk.GetBucketCors(root.ctx, &s3.GetBucketCorsInput{Bucket: &s.bucket})
			must(t, err)
			same(t, "the CORS rules"+where, cors.CORSRules, s.rules())
		}
	}
}

// completeUploads ends those that the stages began.
func (c *upgrading) completeUploads() {
	u, last := c.user("s2"), content(2, 300_000)
	for _, s := range c.stages {
		must(c.t, errors.Join(u.sendPart(s.open, last), u.complete(s.open)))
		c.files[s.bucket] = append(content(1, minPart), last...)
	}
}

func (c *upgrading) expectCleanAudit() {
	if found := c.audit("--read"); found.Unreachable+len(found.Lost) > 0 || found.Checked < len(c.files) {
		c.t.Errorf("the audit found %+v", found)
	}
}
