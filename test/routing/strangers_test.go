package routing

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"baton.example/baton/client"
	"baton.example/baton/internal/gateway"
	frontend "baton.example/baton/internal/s3"
	"baton.example/baton/internal/sys/connlimit"
)

func TestStrangersWhoStallPublicDownloadsLockNoKeyOut(t *testing.T) {
	t.Parallel()
	const limit = 4
	c := startOn(t, client.Options{NoHedges: true}, func() net.Listener { return httptest.NewUnstartedServer(nil).Listener })
	const policy = `{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::files/film"}}`
	c.answers(c.signed(http.MethodPut, c.servers[0].URL+"/files?policy", strings.NewReader(policy)), http.StatusNoContent)
	c.must(c.put("film", strings.NewReader(strings.Repeat("x", 16<<20)))) // more than sockets hold
	for name, config := range map[string]*http.Server{
		"server":  {Handler: c.servers[0].Config.Handler, ConnContext: c.servers[0].Config.ConnContext},
		"gateway": c.newGateway(gateway.MaxKept).Server(),
	} {
		listener := connlimit.Listener(config, httptest.NewUnstartedServer(nil).Listener, limit)
		go func() { _ = config.Serve(frontend.Corkable(listener)) }()
		t.Cleanup(func() { _ = config.Close() })
		for range limit {
			conn, err := net.Dial("tcp", listener.Addr().String())
			c.must(err)
			t.Cleanup(func() { _ = conn.Close() })
			_, err = io.WriteString(conn, "GET /files/film HTTP/1.1\r\nHost: localhost\r\n\r\n")
			c.must(err)
			_, _ = bufio.NewReader(conn).ReadString('\n') // a busy machine may have closed the connection by now
		}
		patient := http.Client{Timeout: 40 * time.Second} // a stalled download ends by itself after a minute
		response, err := patient.Do(c.signed(http.MethodHead, "http://"+listener.Addr().String()+"/files/k", nil))
		if os.IsTimeout(err) {
			t.Errorf("the %s has let no key in: %v", name, err)
		} else if err == nil {
			c.must(response.Body.Close())
		}
	}
}
