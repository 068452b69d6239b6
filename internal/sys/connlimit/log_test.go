package connlimit

import (
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestFailedHandshakesDoNotFloodTheLog(t *testing.T) {
	var logged strings.Builder
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Config.ErrorLog = log.New(&logged, "", 0)
	server.Listener = Listener(server.Config, server.Listener, 100)
	server.StartTLS()
	began := time.Now()
	for range 20 * handshakeLines {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		_, _ = io.WriteString(conn, "no handshake")
		_, _ = io.Copy(io.Discard, conn)
		_ = conn.Close()
	}
	server.Close()
	if lines := strings.Count(logged.String(), "\n"); lines == 0 || lines > handshakeLines+1+int(time.Since(began).Seconds()) {
		t.Errorf("%d lines were logged", lines)
	}
}
