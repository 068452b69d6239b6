package s3

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/s3/spec"
)

// The body is never sent and the server would wait an hour for it, so only a refusal on sight ends each case.
func TestABodyIsRefusedByItsHeaders(t *testing.T) {
	f := start(t, func(f *fixture) { f.limits.Idle = time.Hour })
	reader := f.as(f.createKey(1, config.Read, bucket))
	for _, c := range []struct {
		by             *fixture
		method, target string
		size           int64
		code           string
	}{
		{f, http.MethodPut, "/files/k", spec.MaxObjectBytes + 1, "EntityTooLarge"},
		{f, http.MethodPost, "/files?delete", spec.MaxXMLBytes + 1, "EntityTooLarge"},
		{f, http.MethodPost, "/files/k?uploadId=1", spec.MaxXMLBytes + 1, "EntityTooLarge"},
		{f, http.MethodPut, "/more", spec.MaxXMLBytes + 1, "EntityTooLarge"},
		{f, http.MethodPut, "/files?cors", 1 << 20, "EntityTooLarge"},
		{reader, http.MethodPut, "/files/k", 1 << 20, "AccessDenied"},
	} {
		r := c.by.signed(c.method, c.target, "")
		var head strings.Builder
		f.must(r.Header.Write(&head))
		s := f.open(f.signed(http.MethodGet, "/", ""), 0)
		s.reply()
		_, err := io.WriteString(s, c.method+" "+c.target+" HTTP/1.1\r\nHost: "+r.Host+"\r\nContent-Length: "+strconv.FormatInt(c.size, 10)+"\r\n"+head.String()+"\r\n")
		f.must(err)
		if s.reply().code != c.code {
			t.Errorf("%s %s was not refused with %s", c.method, c.target, c.code)
		}
	}
}

func TestLargeHeadersAndXMLEntitiesAreRefused(t *testing.T) {
	f := start(t)
	response, err := f.server.Client().Do(f.signed(http.MethodGet, "/files/k", "", "Cookie: "+strings.Repeat("x", spec.MaxHeaderBytes+8<<10)))
	f.must(err)
	if response.Body.Close() != nil || response.StatusCode != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("large headers: %s", response.Status)
	}
	f.put("k", "kept")
	entities := `<!DOCTYPE d [<!ENTITY a "k"><!ENTITY b "&a;">]><Delete><Object><Key>&b;</Key></Object></Delete>`
	if r := f.do(http.MethodPost, "/files?delete", entities); r.code != "MalformedXML" {
		t.Errorf("entities: %d %s", r.status, r.body)
	}
	f.holds("k", "kept")
}

func TestASlowHeaderOrHandshakeIsDropped(t *testing.T) {
	for name, opening := range map[string]string{"http": "GET /files/k HTTP/1.1\r\nCookie: ", "tls": "\x16\x03\x01\x3f\xff"} {
		t.Run(name, func(t *testing.T) {
			f := start(t, func(f *fixture) { f.secure, f.limits.Header = name == "tls", 100*time.Millisecond })
			conn, err := net.Dial("tcp", f.server.Listener.Addr().String())
			f.must(err)
			defer conn.Close()
			f.must(conn.SetDeadline(time.Now().Add(30 * time.Second)))
			go func() { // it never falls silent
				for _, err := io.WriteString(conn, opening); err == nil; _, err = io.WriteString(conn, "x") {
					time.Sleep(10 * time.Millisecond)
				}
			}()
			if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Error("the connection is still open")
			}
		})
	}
}
