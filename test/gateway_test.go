package test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/server/coord"
)

// gatewayFile writes a cluster file that has nothing but a key and two servers.
func (c *cluster) gatewayFile(key keyPair) string {
	const form = `{"access_key": %q, "secret_key": %q, "ca_file": %q, "servers": [{"endpoint": %q}, {"endpoint": %q}]}`
	return tempFile(c.t, fmt.Appendf(nil, form, key.AccessKey, key.SecretKey, c.CAFile, c.Endpoints()[0], c.Endpoints()[1]))
}

// addGateway starts a gateway whose key only reads routes, and returns its name.
func (c *cluster) addGateway() string {
	c.t.Helper()
	name, err := c.AddGateway(c.t.Context(), binary, c.gatewayFile(ask[keyPair](c, "key", "create", "gw", "--gateway")))
	must(c.t, err)
	return name
}

func TestAGatewaysKeyReadsRoutesAndNothingElse(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	must(t, c.user("s1").createBucket("ink"))
	must(t, c.user("s1").put("ink", "file", []byte("text")))
	gateway := c.team("gw", "--gateway")
	for path, want := range map[string]int{
		"ink?baton-routes": http.StatusOK, "absent?baton-routes": http.StatusNotFound,
		"ink": http.StatusForbidden, "ink/file": http.StatusForbidden, "?baton-export": http.StatusForbidden,
	} {
		if status, answer := send(gateway.signed("s2", http.MethodGet, path, nil)); status != want {
			t.Errorf("%s got %d: %s", path, status, answer)
		}
	}
	if keys := ask[api.Export](c, "export").Keys; len(keys) != 1 || !keys[0].Gateway {
		t.Errorf("the export has %+v", keys)
	}
	for whose, file := range map[string]string{
		"a team's":   c.gatewayFile(ask[keyPair](c, "key", "create", "ink", "--write", "ink")),
		"a backup's": c.gatewayFile(ask[keyPair](c, "key", "create", "backup", "--read-all")),
		"an admin's": c.gatewayFile(ask[keyPair](c, "key", "create", "chief", "--admin")),
		"the root's": c.File,
	} {
		// A gateway that takes the key ends too, since it cannot listen at that port.
		out, err := exec.CommandContext(t.Context(), binary, "gateway", "--listen", "127.0.0.1:-1", "--cluster", file).
			CombinedOutput()
		if err == nil || !strings.Contains(string(out), "NAME --gateway") {
			t.Errorf("with %s key, a gateway ends with %v: %s", whose, err, out)
		}
	}
}

// Requests wait in the sockets of a paused gateway, which sees no close. Each that a save has followed must undo
// nothing, and each of the others must succeed.
func TestAPausedGatewayUndoesNoLaterWriteAndStoresTheRest(t *testing.T) {
	share(t)
	const bucket = "drafts"
	c := startCluster(t, local.Options{Servers: 3, TLS: true})
	u, gateway := c.user("s1"), c.addGateway()
	must(t, c.user(gateway).createBucket(bucket))
	type held struct {
		conn     net.Conn
		request  *http.Request
		body     []byte
		followed bool
	}
	calls := map[string]held{}
	for i, size := range []int{10, 30_000, 10, 30_000} {
		key, body := fmt.Sprint("file-", i), content(i, size)
		must(t, u.put(bucket, key, []byte("first")))
		request := c.signed(gateway, http.MethodPut, bucket+"/"+key, bytes.NewReader(body))
		calls[key] = held{c.dialTLS(request.Host), request, body, i < 2}
	}

	must(t, c.Pause(gateway))
	for _, call := range calls {
		must(t, call.request.Write(call.conn))
	}
	time.Sleep(coord.Lenient + 100*time.Millisecond) // the promise's bound
	for key, call := range calls {
		if call.followed {
			must(t, u.put(bucket, key, []byte("later")))
		}
	}
	must(t, c.Resume(gateway))

	for key, call := range calls {
		status, body := http.StatusOK, call.body
		if call.followed {
			status, body = http.StatusServiceUnavailable, []byte("later")
		}
		response, err := http.ReadResponse(bufio.NewReader(call.conn), nil)
		must(t, err)
		must(t, response.Body.Close())
		if response.StatusCode != status {
			t.Errorf("%s got %s, want %d", key, response.Status, status)
		}
		must(t, u.expect(bucket, key, body))
	}
}

// The ends of two bodies wait in the sockets of a paused gateway, which sees no close. Their servers stay healthy.
func TestAGatewayThatPausesInMidBodyUndoesNoConditionalWrite(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u, gateway := c.user("s1"), c.addGateway()
	must(t, u.createBucket("ink"))
	save := func(key, text string) {
		r := c.signed("s1", http.MethodPut, "ink/"+key, strings.NewReader(text))
		r.Header.Set("If-Match", "*")
		if status, answer := send(r); status != http.StatusOK {
			t.Fatalf("a save got %d: %s", status, answer)
		}
	}
	large := content(1, 2<<20)
	begin := func(key string) (sendRest func(), status func() int) {
		must(t, u.put("ink", key, nil))
		save(key, "draft") // so the PUT gets a date, and no reservation
		r := c.signed(gateway, http.MethodPut, "ink/"+key, bytes.NewReader(large))
		r.Header.Set("Expect", "100-continue")
		var unsent bytes.Buffer
		must(t, r.Write(&unsent))
		conn, err := net.Dial("tcp", r.Host)
		must(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		answers := bufio.NewReader(conn)
		status = func() int {
			response, err := http.ReadResponse(answers, r)
			must(t, err)
			must(t, response.Body.Close())
			return response.StatusCode
		}
		_, err = conn.Write(unsent.Next(unsent.Len() - 1000))
		must(t, err)
		if got := status(); got != http.StatusContinue {
			t.Fatalf("the start of %s got %d", key, got)
		}
		return func() {
			_, err := unsent.WriteTo(conn)
			must(t, err)
		}, status
	}
	endFollowed, followed := begin("followed")
	endAlone, alone := begin("alone")

	must(t, c.Pause(gateway))
	endFollowed()
	endAlone()
	time.Sleep(coord.Lenient + 100*time.Millisecond) // the promise's bound
	save("followed", "later")
	must(t, c.Resume(gateway))

	if a, b := followed(), alone(); a != http.StatusServiceUnavailable || b != http.StatusOK {
		t.Errorf("the PUT that a save followed got %d, and the other %d", a, b)
	}
	must(t, u.expect("ink", "followed", []byte("later")))
	must(t, u.expect("ink", "alone", large))
}

// The body is too large to keep, so it gets a date. Handovers end while its client is still sending.
func TestADatedUploadThroughAGatewayOutlastsHandovers(t *testing.T) {
	share(t)
	options := forgetful()
	options.Servers = 4
	c := startCluster(t, options)
	u, gateway := c.user("s1"), c.addGateway()
	must(t, u.createBucket("ink"))
	const size = 65 << 20
	body, feed := io.Pipe()
	r := c.signedChunks(gateway, "ink/k", body, size)
	answer := make(chan string, 1)
	go func() { _, text := send(r); answer <- text }()
	large := make([]byte, size)
	_, err := fmt.Fprintf(feed, "%x\r\n%s\r\n", size, large)
	must(t, err)

	must(t, u.put("ink", "other", nil))
	if status, text := send(c.signed("s1", http.MethodDelete, "ink/other", nil)); status != http.StatusNoContent {
		t.Fatalf("the delete got %d: %s", status, text)
	}
	c.move(api.Move{Bucket: "ink", Replace: 1, In: time.Second})
	for range 3 { // so that the owners have forgotten the delete
		c.awaitFloorRise("ink")
	}

	sum := crc32.NewIEEE()
	_, _ = sum.Write(large)
	_, _ = fmt.Fprintf(feed, "0\r\nx-amz-checksum-crc32:%s\r\n\r\n", base64.StdEncoding.EncodeToString(sum.Sum(nil)))
	_ = feed.Close()
	if text := <-answer; text != "" {
		t.Fatalf("the upload got %s", text)
	}
	must(t, u.expect("ink", "k", large))
}

// signedChunks returns a PUT of a new file, whose body has the chunks that SDKs send over TLS.
func (c *cluster) signedChunks(server, path string, body io.Reader, size int) *http.Request {
	r, err := http.NewRequestWithContext(c.t.Context(), http.MethodPut, c.Process(server).Endpoint+"/"+path, body)
	must(c.t, err)
	r.Header.Set("If-None-Match", "*")
	r.Header.Set("X-Amz-Content-Sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER")
	r.Header.Set("X-Amz-Trailer", "x-amz-checksum-crc32")
	r.Header.Set("X-Amz-Decoded-Content-Length", strconv.Itoa(size))
	must(c.t, sigv4.NewKeyring(sigv4.Credentials{AccessKey: c.AccessKey, SecretKey: c.SecretKey}).Sign(r, time.Now()))
	return r
}

// The answer to the first try is taken for lost, as when its gateway is killed.
func TestAnSDKsRetryThroughAGatewayKnowsItsOwnConditionalWrite(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	gateway := c.addGateway()
	must(t, c.user(gateway).createBucket("ink"))
	for _, try := range []struct {
		call, attempt string
		want          int
	}{
		{"a", "1", http.StatusOK}, {"a", "2", http.StatusOK},
		{"b", "1", http.StatusPreconditionFailed}, {"b", "2", http.StatusPreconditionFailed},
	} {
		r := c.signed(gateway, http.MethodPut, "ink/k", strings.NewReader("text"))
		r.Header.Set("If-None-Match", "*")
		r.Header.Set("User-Agent", "aws-sdk-js/3")
		r.Header.Set("Amz-Sdk-Invocation-Id", try.call)
		r.Header.Set("Amz-Sdk-Request", "attempt="+try.attempt)
		if status, answer := send(r); status != try.want {
			t.Errorf("%+v got %d: %s", try, status, answer)
		}
	}
}

func TestALargePutThroughAGatewayOutlastsAnAutosave(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	gateway := c.addGateway()
	must(t, c.user(gateway).createBucket("ink"))
	must(t, c.user("s1").put("ink", "k", nil))
	save := func() {
		r := c.signed("s1", http.MethodPut, "ink/k", strings.NewReader("draft"))
		r.Header.Set("If-Match", "*")
		if status, answer := send(r); status != http.StatusOK {
			t.Fatalf("a save got %d: %s", status, answer)
		}
	}
	save()
	const size = 20 << 20
	finish := c.stalledPut(gateway, "ink/k", size)
	save()
	if answer := finish(); answer != "" {
		t.Errorf("the upload got %s", answer)
	}
	must(t, c.user("s2").expect("ink", "k", make([]byte, size)))

	reserve := c.signed("s1", http.MethodPut, "ink/k", nil)
	reserve.Method, reserve.URL.RawQuery = http.MethodPost, extension.ReserveParam
	reserve.Header.Set(extension.SignedAsHeader, fmt.Sprint("method=PUT&content-length=", size))
	save()
	if status, answer := send(reserve); status != http.StatusNotImplemented {
		t.Errorf("a reservation that the next save would end got %d: %s", status, answer)
	}
}

func TestAGatewayThatStartsFirstStillHasItsKeyJudged(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	file := c.gatewayFile(ask[keyPair](c, "key", "create", "chief", "--admin"))
	c.kill("s1", "s2", "s3")
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	gateway := exec.CommandContext(ctx, binary, "gateway", "--listen", "127.0.0.1:0", "--cluster", file)
	stderr, err := gateway.StderrPipe()
	must(t, err)
	must(t, gateway.Start())
	log := bufio.NewReader(stderr)
	_, err = log.ReadString('\n') // it has found no server
	must(t, err)
	c.restart("s1", "s2", "s3")
	rest, _ := io.ReadAll(log)
	if err := gateway.Wait(); err == nil || !strings.Contains(string(rest), "NAME --gateway") {
		t.Errorf("the gateway ends with %v: %s", err, rest)
	}
}
