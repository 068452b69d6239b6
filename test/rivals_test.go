package test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/internal/ops/local"
)

// The server with the fastest clock is paused in the middle of a hundred writes, so some have passed the check of
// their socket. Their clients leave and write through another server. Those later writes must stay.
func TestAWriteThatPassedItsCheckDoesNotLandOnTop(t *testing.T) {
	share(t)
	const bucket, sleeper, rounds, keys = "drafts", "s6", 8, 100
	c := startCluster(t, local.Options{Servers: 6, Skew: 2 * time.Second})
	u := c.user("s1")
	must(t, u.createBucket(bucket))
	must(t, c.user(sleeper).put(bucket, "warm", nil))
	want := map[string][]byte{}
	for round := range rounds {
		name := func(i int) string { return fmt.Sprint(round, "-", i) }
		for _, conn := range c.pauseAmidPuts(sleeper, keys, func(i int) string { return bucket + "/" + name(i) }) {
			must(t, conn.Close())
		}
		for i := range keys {
			if i%2 == 0 {
				want[name(i)] = nil
				must(t, u.delete(bucket, name(i)))
			} else {
				want[name(i)] = []byte("newer")
				must(t, u.put(bucket, name(i), want[name(i)]))
			}
		}
		must(t, c.Resume(sleeper))
	}
	time.Sleep(2 * time.Second)
	for key, body := range want {
		if err := u.expect(bucket, key, body); err != nil {
			t.Error(err)
		}
	}
}

// pauseAmidPuts lets a server find many PUTs at once, and pauses it when it has answered one. It returns their connections.
func (c *cluster) pauseAmidPuts(server string, puts int, path func(int) string) []net.Conn {
	must(c.t, c.Pause(server))
	conns, answered := make([]net.Conn, puts), make(chan error, puts)
	for i := range conns {
		conns[i] = c.sendRaw(server, http.MethodPut, path(i), content(i, []int{10, 10, 30_000}[i%3]))
		go func() {
			_, err := bufio.NewReader(conns[i]).Peek(1)
			answered <- err
		}()
	}
	must(c.t, c.Resume(server))
	must(c.t, <-answered)
	must(c.t, c.Pause(server))
	return conns
}

// With no fault, plain writes succeed and conditional ones learn their outcome, however they collide.
func TestPlainAndConditionalWritersShareAKey(t *testing.T) {
	share(t)
	const bucket, key, plainWrites = "shared", "design", 150
	c := startCluster(t, local.Options{Servers: 6, Skew: 2 * time.Second})
	must(t, c.user("s1").createBucket(bucket))
	must(t, c.user("s1").put(bucket, key, nil))
	var mu sync.Mutex
	outcomes := map[string]int{}
	count := func(kind string, err error) {
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			kind += " " + errorCode(err)
		}
		outcomes[kind]++
	}
	body := func(writer, n int) []byte { return fmt.Append(content(n, []int{10, 30_000}[n%2]), writer) }

	var plain, conditional sync.WaitGroup
	stop := make(chan struct{})
	for i, server := range c.serversBut() {
		u := c.user(server)
		if i < 2 {
			plain.Go(func() {
				for n := range plainWrites {
					count("plain", u.put(bucket, key, body(i, n)))
					time.Sleep(time.Duration(n%8) * time.Millisecond)
				}
			})
			continue
		}
		conditional.Go(func() {
			for n := 0; ; n++ {
				select {
				case <-stop:
					return
				default:
					count("conditional", u.swap(bucket, key, body(i, n)))
				}
			}
		})
	}
	plain.Wait()
	close(stop)
	conditional.Wait()

	t.Log(outcomes)
	if outcomes["plain"] != 2*plainWrites || outcomes["conditional"] == 0 || outcomes["conditional PreconditionFailed"] == 0 {
		t.Error("want every plain write to succeed, and conditional ones both to win and to lose")
	}
	for _, known := range []string{"plain", "conditional", "conditional PreconditionFailed", "conditional ConditionalRequestConflict"} {
		delete(outcomes, known)
	}
	if len(outcomes) > 0 {
		t.Errorf("failures: %v", outcomes)
	}
}

// swap replaces whatever a HEAD finds.
func (u user) swap(bucket, key string, body []byte) error {
	head, err := u.sdk.HeadObject(u.ctx, &s3.HeadObjectInput{Bucket: &bucket, Key: &key})
	if err != nil {
		return err
	}
	_, err = u.sdk.PutObject(u.ctx, &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: bytes.NewReader(body), IfMatch: head.ETag})
	return err
}

// With the default grace and renewals no sweep runs during this test, so only the writers can free these bytes.
func TestBytesThatNoRecordNamesGoAtOnce(t *testing.T) {
	share(t)
	const bucket, key, size, each = "refused", "taken", 3 << 20, 40
	c := startCluster(t, local.Options{Servers: 3})
	u := c.user("s1")
	must(t, u.createBucket(bucket))
	must(t, u.put(bucket, key, nil))
	upload, err := u.sdk.CreateMultipartUpload(u.ctx, &s3.CreateMultipartUploadInput{Bucket: aws.String(bucket), Key: aws.String(key)})
	must(t, err)
	for i := range each {
		in := &s3.PutObjectInput{Bucket: upload.Bucket, Key: upload.Key, Body: bytes.NewReader(content(i, size)), IfNoneMatch: aws.String("*")}
		if _, err := u.sdk.PutObject(u.ctx, in); errorCode(err) != "PreconditionFailed" {
			t.Fatal(err)
		}
		part := &s3.UploadPartInput{
			Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: aws.Int32(1),
			Body: bytes.NewReader(content(i, size)), ContentMD5: aws.String("1B2M2Y8AsgTpgAmY7PhCfg=="),
		}
		if _, err := u.sdk.UploadPart(u.ctx, part); errorCode(err) != "BadDigest" {
			t.Fatal(err)
		}
		c.breakOffPut("s2", bucket+"/"+key, content(i, size))
	}
	// Each of the three kinds sent 120 MiB. What may stay is the open segments, the index and the reserve for a full disk.
	c.awaitDiskUse(c.serversBut(), 60<<20)
}

// breakOffPut sends all of a PUT but its last byte.
func (c *cluster) breakOffPut(server, path string, body []byte) {
	c.t.Helper()
	request := c.signed(server, http.MethodPut, path, bytes.NewReader(body))
	var whole bytes.Buffer
	must(c.t, request.Write(&whole))
	conn, err := net.Dial("tcp", request.Host)
	must(c.t, err)
	_, err = conn.Write(whole.Bytes()[:whole.Len()-1])
	must(c.t, errors.Join(err, conn.Close()))
}
