package test

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/server/coord"
)

// The kernel dates only a socket's last byte, which here is no part of the write.
func TestBytesThatFollowAHeldUpWriteDoNotMakeItPrompt(t *testing.T) {
	share(t)
	const bucket = "drafts"
	c := startCluster(t, local.Options{Servers: 4, TLS: true})
	must(t, c.user("s1").createBucket(bucket))
	owners := c.owners(bucket)
	u, sleeper := c.user(owners[0]), c.serversBut(owners...)[0]
	conns := map[string]net.Conn{}
	for _, key := range []string{"goodbye", "pipelined"} {
		must(t, u.put(bucket, key, []byte("first")))
		conns[key] = c.dialTLS(c.signed(sleeper, http.MethodGet, bucket, nil).Host)
	}

	must(t, c.Pause(sleeper))
	for key, conn := range conns {
		must(t, c.signed(sleeper, http.MethodPut, bucket+"/"+key, strings.NewReader("abandoned")).Write(conn))
	}
	time.Sleep(coord.Prompt + 100*time.Millisecond) // the promise's bound
	for key := range conns {
		must(t, u.put(bucket, key, []byte("later")))
	}
	must(t, conns["goodbye"].(*tls.Conn).CloseWrite())
	next := c.signed(sleeper, http.MethodHead, bucket, nil)
	next.Close = true
	must(t, next.Write(conns["pipelined"]))
	must(t, c.Resume(sleeper))

	for key, conn := range conns {
		_, _ = io.Copy(io.Discard, conn) // until the server has done with it, in whatever way
		if err := u.expect(bucket, key, []byte("later")); err != nil {
			t.Error(err)
		}
	}
}
