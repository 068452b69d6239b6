package s3

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/s3/transport"
)

func TestAnEndlessHeaderIsRefusedOnceItHasTooManyNames(t *testing.T) {
	f := start(t, func(f *fixture) { f.limits.Header = time.Hour })
	r := f.signed(http.MethodGet, "/files/k", "")
	r.Header.Del("Authorization")
	for i := range 2 * transport.MaxHeaderNames {
		r.Header.Set(fmt.Sprint("A", i), "")
	}
	stranger := f.open(r, len("\r\n"))
	f.must(stranger.SetReadDeadline(time.Now().Add(2 * time.Second)))
	var broken error
	if _, err := stranger.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		broken = errors.New("the server holds the header, and waits for more")
	}
	known.Bug(t, broken)
}

func TestACopyThatOutlastsAStockClientsPatienceNamesItsVersion(t *testing.T) {
	header, _, early := versionOfLongCopy(t, time.Millisecond)
	if !early {
		t.Fatal("the client has heard nothing")
	}
	var broken error
	if header == "" {
		broken = errors.New("its header names none")
	}
	known.Bug(t, broken)
}
