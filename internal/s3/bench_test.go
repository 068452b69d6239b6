package s3

import (
	"bytes"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"baton.example/baton/internal/sys/linelog"
)

// BenchmarkGet4K times GETs on one connection, the client included. Run it with -cpu 1, so that time is CPU time:
// the difference between its first two cases is then what the front end costs above net/http.
func BenchmarkGet4K(b *testing.B) {
	content := strings.Repeat("x", 4096)
	run := func(b *testing.B, f *fixture) {
		r := f.signed(http.MethodGet, "/files/designs/2026/cover.png", "", "X-Amz-Checksum-Mode: ENABLED")
		var wire bytes.Buffer
		f.must(r.Write(&wire))
		s := f.open(r, 0)
		b.ReportAllocs()
		for b.Loop() {
			// Skipping the header unparsed keeps the client's share the same in both cases.
			for line := []byte(nil); len(line) != len("\r\n"); {
				var err error
				line, err = s.responses.ReadSlice('\n')
				f.must(err)
			}
			_, err := s.responses.Discard(len(content))
			f.must(err)
			_, err = s.Write(wire.Bytes())
			f.must(err)
		}
	}
	b.Run("bare", func(b *testing.B) {
		f := start(b)
		f.server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "image/png")
			w.Header().Set("Content-Length", strconv.Itoa(len(content)))
			_, _ = io.WriteString(w, content)
		}))
		b.Cleanup(f.server.Close)
		run(b, f)
	})
	b.Run("baton", func(b *testing.B) {
		f := start(b)
		f.put("designs/2026/cover.png", content)
		run(b, f)
	})
	b.Run("logged", func(b *testing.B) {
		file, err := linelog.Open(filepath.Join(b.TempDir(), "log"), slog.Default())
		if err != nil {
			b.Fatal(err)
		}
		f := start(b, func(f *fixture) { f.accessLog = file.Add })
		f.put("designs/2026/cover.png", content)
		run(b, f)
		f.must(file.Close())
	})
}
