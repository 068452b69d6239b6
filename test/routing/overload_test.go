package routing

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"baton.example/baton/client/shared/extension"

	"baton.example/baton/client"
	"baton.example/baton/internal/gateway"
)

func overloaded(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
	if r.URL.Path == extension.ReadyPath { // an overloaded server is still ready
		front.ServeHTTP(w, r)
		return
	}
	w.Header().Set(extension.OverloadHeader, "1")
	answer(http.StatusServiceUnavailable)(id, w, r, front)
}

func TestSlowDownIsNotAnsweredWithMoreLoad(t *testing.T) {
	c := startWithoutHedges(t)
	c.inject(overloaded)
	c.eventually("the client holds calls back", func() bool {
		if status, err := c.plainPut(1, strings.NewReader("x"), nil); status != http.StatusServiceUnavailable {
			t.Fatal(status, err)
		}
		return c.client.Stats().Throttled > 0
	})
	if err := c.put("k", strings.NewReader("new")); err == nil || errors.Is(err, client.ErrIndeterminate) || c.client.Stats().Failovers > 0 {
		t.Fatalf("%v, after %+v", err, c.client.Stats())
	}
	c.inject(nil)
	c.eventually("calls go through again", func() bool { got, _ := c.get("k"); return got == "old" })
}

// Like boto3, this client sends no body unless it gets 100 Continue.
func TestAGatewaysOwnSlowDownIsWholeThoughTheUploadsBodyNeverComes(t *testing.T) {
	c := startWithoutHedges(t)
	_, url := c.startGateway(gateway.MaxKept)
	host := strings.TrimPrefix(url, "http://")
	c.inject(overloaded)
	c.eventually("the gateway refuses an upload itself", func() bool {
		conn, err := net.Dial("tcp", host)
		c.must(err)
		defer func() { _ = conn.Close() }()
		_, err = fmt.Fprintf(conn, "PUT /%s/k HTTP/1.1\r\nHost: %s\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n", bucket, host)
		c.must(err)
		answers := bufio.NewReader(conn)
		for {
			response, err := http.ReadResponse(answers, nil)
			c.must(err)
			document, err := io.ReadAll(response.Body)
			c.must(errors.Join(err, response.Body.Close()))
			if response.StatusCode != http.StatusContinue {
				return strings.Contains(string(document), "did not send")
			}
			_, err = io.WriteString(conn, "x")
			c.must(err)
		}
	})
}
