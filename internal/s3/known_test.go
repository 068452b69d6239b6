package s3

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/check/known"
)

func TestAnEndlessHeaderIsRefusedOnceItHasTooManyNames(t *testing.T) {
	f := start(t, func(f *fixture) { f.limits.header = time.Hour })
	r := f.signed(http.MethodGet, "/files/k", "")
	r.Header.Del("Authorization")
	for i := range 2 * maxHeaderNames {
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

// Linux lets one receiving socket grow to 32 MiB, so the whole body can have lain in it.
func TestALargeBodyThatLayInTheSocketsDatesFromThen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pause = 5 * time.Second
		h, chunk := newHoldup(time.Now()), make([]byte, 1<<20)
		defer h.stop()
		time.Sleep(pause)
		for range 28 {
			if _, err := h.readFrom(readThat(func() {}), chunk); err != nil {
				t.Fatal(err)
			}
		}
		var broken error
		if h.waited() < pause {
			broken = fmt.Errorf("it counts as held up for %v, and so replaces what was saved in the pause", h.waited())
		}
		known.Bug(t, broken)
	})
}
