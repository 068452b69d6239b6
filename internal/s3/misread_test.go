package s3

import (
	"bufio"
	"bytes"
	"net"
	"net/http"
	"strings"
	"testing"
)

func TestAPlusInACopysSourceIsASpace(t *testing.T) {
	f := start(t)
	f.put("a b", "space")
	f.put("a+b", "plus")
	for source, want := range map[string]string{"a+b": "space", "a%20b": "space", "a%2Bb": "plus"} {
		if got := f.do(http.MethodPut, "/files/copy", "", "X-Amz-Copy-Source: files/"+source); got.status != http.StatusOK {
			t.Fatalf("%s: %d %s", source, got.status, got.body)
		}
		f.holds("copy", want)
	}
}

// withoutLength sends a request that has no body, and no header that says so.
func (f *fixture) withoutLength(target string) reply {
	var wire bytes.Buffer
	f.must(f.signed(http.MethodPut, target, "").Write(&wire))
	conn, err := net.Dial("tcp", f.server.Listener.Addr().String())
	f.must(err)
	defer func() { _ = conn.Close() }()
	_, err = conn.Write([]byte(strings.Replace(wire.String(), "Content-Length: 0\r\n", "", 1)))
	f.must(err)
	return f.reply(http.ReadResponse(bufio.NewReader(conn), nil))
}

func TestAnUploadMustStateItsLength(t *testing.T) {
	f := start(t)
	f.put("k", "kept")
	for _, target := range []string{"/files/k", "/files/k?partNumber=1&uploadId=1.AAAAAAAAAAAAAAAAAAAAAA"} {
		if got := f.withoutLength(target); got.status != http.StatusLengthRequired || got.code != "MissingContentLength" {
			t.Errorf("%s: %d %s", target, got.status, got.body)
		}
	}
	f.holds("k", "kept")
	f.put("empty", "")
	if got := f.withoutLength("/another"); got.status != http.StatusOK {
		t.Errorf("creating a bucket: %d %s", got.status, got.body)
	}
}
