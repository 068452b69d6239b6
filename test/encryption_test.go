package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/internal/check/remains"
	"baton.example/baton/internal/ops/local"
)

// planted is a cluster whose users have stored one of each thing that encryption must hide.
type planted struct {
	*cluster
	search *remains.Search // it has no secret
	labels []string
	files  map[string][]byte
}

const plantedBucket = "vq7zk2xw9hj4tm6rb8nc3pd5"

func plant(c *cluster) *planted {
	p := &planted{cluster: c, search: remains.New(1), files: map[string][]byte{}}
	label := func(words ...any) string {
		p.labels = append(p.labels, fmt.Sprint(words...))
		return fmt.Sprint(words...)
	}
	u := c.user("s1")
	p.search.Add(label("bucket's name"), []byte(plantedBucket))
	must(c.t, u.createBucket(plantedBucket))
	c.team(p.search.Name(label("key's name")), "--read", plantedBucket, "--prefix", p.search.Name(label("prefix"))+"/")
	status, answer := send(c.signed("s1", http.MethodPut, plantedBucket+"?versioning",
		strings.NewReader("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")))
	same(c.t, answer, status, http.StatusOK)
	for _, size := range []int{20, 16 << 10, 300 << 10, 2 << 20} {
		key := p.search.Name(label("name ", size))
		for _, version := range []string{"old", "new"} {
			p.files[key] = p.search.Content(label(version, " content ", size), size)
			_, err := u.sdk.PutObject(c.t.Context(), &s3.PutObjectInput{
				Bucket: new(plantedBucket), Key: &key, Body: bytes.NewReader(p.files[key]),
				Metadata: map[string]string{"note": p.search.Name(label(version, " metadata ", size))},
				Tagging:  new("tag=" + p.search.Name(label(version, " tag ", size))),
			})
			must(c.t, err)
		}
	}
	_, err := u.sendParts(plantedBucket, p.search.Name(label("upload's name")),
		p.search.Content(label("large part"), minPart), p.search.Content(label("small part"), 100))
	must(c.t, err)
	return p
}

func (p *planted) found() map[string][]string {
	all := map[string][]string{}
	for _, process := range slices.Concat(p.Servers, p.Controls) {
		found, err := p.search.InDir(process.Dir)
		must(p.t, err)
		maps.Copy(all, found)
	}
	return all
}

func (p *planted) expectHidden(when string) {
	p.t.Helper()
	for label, paths := range p.found() {
		p.t.Errorf("%s, the %s is readable in %v", when, label, paths)
	}
}

func (p *planted) expectServed() {
	for key, want := range p.files {
		p.eventually(func() error { return p.user("s2").expect(plantedBucket, key, want) })
	}
}

func (p *planted) putWithSSE() error {
	const sse = types.ServerSideEncryptionAes256
	stored, err := p.user("s1").sdk.PutObject(p.t.Context(),
		&s3.PutObjectInput{Bucket: new(plantedBucket), Key: new("asked"), ServerSideEncryption: sse})
	if err == nil && stored.ServerSideEncryption != sse {
		return errors.New("the answer does not confirm the encryption")
	}
	return err
}

func TestNoDiskOfACrashedClusterShowsANameOrAByte(t *testing.T) {
	share(t)
	p := plant(startCluster(t, local.Options{Servers: 3}))
	p.eventually(p.putWithSSE)
	everybody := slices.Concat(p.controls(), p.serversBut())
	p.kill(everybody...)
	p.expectHidden("after a crash")

	// A replay, a repair and a clean stop each write the same things in other ways.
	p.restart(everybody...)
	p.awaitComplete()
	p.kill("s3")
	p.wipe("s3")
	p.restart("s3")
	p.awaitComplete()
	p.expectServed()
	must(t, p.Terminate("s1"))
	p.kill(slices.Concat(p.controls(), p.serversBut("s1"))...)
	p.expectHidden("after a repair")
}

// It also shows that the search finds every planted thing on plain disks.
func TestAPlainClusterIsEncryptedProcessByProcess(t *testing.T) {
	share(t)
	p := plant(startCluster(t, local.Options{Servers: 3, Plain: true}))
	p.eventually(func() error {
		if found := p.found(); len(found) < len(p.labels) {
			return fmt.Errorf("of %q, the search finds only %v", p.labels, found)
		}
		return nil
	})
	everybody := slices.Concat(p.controls(), p.serversBut())
	for _, name := range everybody {
		process := p.Process(name)
		process.Command = slices.DeleteFunc(process.Command, func(flag string) bool { return flag == "--plain" })
	}
	p.kill(p.controls()...) // which discards etcd's plain pages
	p.restart(p.controls()...)
	for _, name := range everybody {
		for _, member := range p.Controls {
			p.awaitStatus(member.Monitor+"/-/ready", http.StatusOK)
		}
		p.awaitComplete()
		same(t, "SSE-S3 while "+name+" is plain", errorCode(p.putWithSSE()), "NotImplemented")
		p.kill(name)
		p.wipe(name)
		p.restart(name)
	}
	p.awaitComplete()
	p.eventually(p.putWithSSE)
	p.prints("status", "every folder; SSE-S3 is accepted")
	same(t, "the servers beside their secret", len(p.status().Encryption.BesideSecret), 3)
	p.expectServed()
	p.expectHidden("after the conversion")

	p.kill("s3")
	p.wipe("s3")
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	command := append(slices.Clone(p.Process("s3").Command), "--plain")
	said, err := exec.CommandContext(ctx, command[0], command[1:]...).CombinedOutput()
	if err == nil || ctx.Err() != nil || !bytes.Contains(said, []byte("takes no plain folder")) {
		t.Errorf("a plain server ends with %v, and says:\n%s", err, said)
	}
}
