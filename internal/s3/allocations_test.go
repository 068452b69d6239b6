//go:build !race

package s3

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
)

// The counts include those of net/http's server, and of the fake backend.
func TestTheAllocationsOfARequest(t *testing.T) {
	content := strings.Repeat("x", 4096)
	for _, c := range []struct {
		method, sent, answered string
		most                   float64
	}{{http.MethodGet, "", content, 52}, {http.MethodPut, content, "", 80}} {
		f := start(t)
		f.put("k", content)
		var request bytes.Buffer
		f.must(f.signed(c.method, "/files/k", c.sent).Write(&request))
		s := f.open(f.signed(http.MethodHead, "/files/k", ""), 0)
		skipAnswer := func(bodyBytes int) {
			line, err := s.responses.ReadSlice('\n')
			if !bytes.HasPrefix(line, []byte("HTTP/1.1 200")) {
				t.Fatalf("%s got %q, %v", c.method, line, err)
			}
			for len(line) != len("\r\n") {
				line, err = s.responses.ReadSlice('\n')
				f.must(err)
			}
			_, err = s.responses.Discard(bodyBytes)
			f.must(err)
		}
		skipAnswer(0)
		got := testing.AllocsPerRun(100, func() {
			_, err := s.Write(request.Bytes())
			f.must(err)
			skipAnswer(len(c.answered))
		})
		if got > c.most {
			t.Errorf("a %s allocates %v objects, and may take %v", c.method, got, c.most)
		}
	}
}
