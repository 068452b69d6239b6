package test

import (
	"bufio"
	"bytes"
	"crypto/md5"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/server/coord"
)

// Requests wait in the sockets of a paused server, which sees no close. The kernel dates TLS records as it does plain
// bytes. Each request that a save has followed must undo nothing, and each of the others must succeed.
func TestAPausedServerUndoesNoLaterWriteAndStoresTheRest(t *testing.T) {
	share(t)
	const bucket = "drafts"
	c := startCluster(t, local.Options{Servers: 4, TLS: true})
	must(t, c.user("s1").createBucket(bucket))
	owners := c.owners(bucket)
	u, sleeper := c.user(owners[0]), c.serversBut(owners...)[0]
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
		request := c.signed(sleeper, http.MethodPut, bucket+"/"+key, bytes.NewReader(body))
		calls[key] = held{c.dialTLS(request.Host), request, body, i < 2}
	}

	must(t, c.Pause(sleeper))
	for _, call := range calls {
		must(t, call.request.Write(call.conn))
	}
	time.Sleep(coord.Prompt + 100*time.Millisecond) // the promise's bound
	for key, call := range calls {
		if call.followed {
			must(t, u.put(bucket, key, []byte("later")))
		}
	}
	must(t, c.Resume(sleeper))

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

func (c *cluster) dialTLS(address string) net.Conn {
	authority, err := os.ReadFile(c.CAFile)
	must(c.t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	conn, err := tls.Dial("tcp", address, &tls.Config{RootCAs: roots})
	must(c.t, err)
	c.t.Cleanup(func() { _ = conn.Close() }) // the server may have gone
	must(c.t, conn.SetDeadline(time.Now().Add(patience)))
	return conn
}

// A limit of the guarantees, and its remedy. The test is the proxy: it keeps signed requests back. To a server each
// is the new request of a client whose clock is slow, so the date in a signature must order nothing.
func TestOnlyAConditionGuardsAWriteThatAProxyHoldsBack(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u := c.user("s1")
	must(t, u.createBucket("designs"))
	plain := c.signed("s1", http.MethodPut, "designs/k", strings.NewReader("old"))
	guarded := c.signed("s1", http.MethodPut, "designs/k", strings.NewReader("old"))
	must(t, u.put("designs", "k", []byte("first")))
	guarded.Header.Set("If-Match", fmt.Sprintf(`"%x"`, md5.Sum([]byte("first"))))
	time.Sleep(2 * coord.Prompt) // so that the dates differ by more than the bound
	must(t, u.put("designs", "k", []byte("new")))

	if status, answer := send(guarded); status != http.StatusPreconditionFailed {
		t.Errorf("the conditional write got %d: %s", status, answer)
	}
	must(t, u.expect("designs", "k", []byte("new")))
	if status, answer := send(plain); status != http.StatusOK {
		t.Errorf("the plain write got %d: %s", status, answer)
	}
	must(t, u.expect("designs", "k", []byte("old")))
}
