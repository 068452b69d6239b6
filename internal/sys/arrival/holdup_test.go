package arrival

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"
)

// readThat is a body that does something in each read.
type readThat func()

func (do readThat) Read(p []byte) (int, error) {
	do()
	return len(p), nil
}

func TestABodyThatTheServerHasHeldUpDatesFromThen(t *testing.T) {
	const long = 5 * time.Second
	read := func(h *holdup, meanwhile func()) { _, _ = h.readFrom(readThat(meanwhile), make([]byte, 1)) }
	prompt := func(h *holdup) { read(h, func() {}) }
	slowClient := func(h *holdup) { read(h, func() { time.Sleep(long) }) }
	slowServer := func(*holdup) { time.Sleep(long) }
	pause := func(h *holdup) {
		read(h, func() {
			h.stop() // a paused process has no heartbeat
			time.Sleep(long)
		})
	}
	trickle := func(h *holdup) {
		for range 100 {
			read(h, func() { time.Sleep(heartbeat) })
		}
	}
	backPressure := func(h *holdup) {
		for range 4 * bufferedMiB {
			time.Sleep(time.Second)
			_, _ = h.readFrom(bytes.NewReader(make([]byte, 1<<20)), make([]byte, 1<<20))
		}
	}
	for name, test := range map[string]struct {
		steps []func(*holdup)
		want  time.Duration
	}{
		"more than any buffer holds":     {[]func(*holdup){backPressure}, bufferedMiB * time.Second},
		"a slow client":                  {[]func(*holdup){prompt, slowClient}, 0},
		"before the first read":          {[]func(*holdup){slowServer}, long},
		"between reads, twice":           {[]func(*holdup){prompt, slowServer, prompt, slowServer}, 2 * long},
		"paused in a read":               {[]func(*holdup){prompt, pause}, long},
		"the client had more to send":    {[]func(*holdup){slowServer, slowClient}, 0},
		"the client trickles afterwards": {[]func(*holdup){slowServer, trickle}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			h := newHoldup(time.Now())
			defer h.stop()
			for _, step := range append(test.steps, prompt) {
				step(h)
			}
			if got := h.waited(); got != test.want {
				t.Errorf("%s: it has waited for %v, want %v", name, got, test.want)
			}
		})
	}
}

// The body fills the sockets on both sides of a proxy.
func TestALargeBodyThatLayInTheSocketsDatesFromThen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pause = 5 * time.Second
		h, chunk := newHoldup(time.Now()), make([]byte, 1<<20)
		defer h.stop()
		time.Sleep(pause)
		for range 2 * (32 + 4) {
			if _, err := h.readFrom(readThat(func() {}), chunk); err != nil {
				t.Fatal(err)
			}
		}
		if h.waited() < pause {
			t.Errorf("it counts as held up for %v, and so replaces what was saved in the pause", h.waited())
		}
	})
}

func TestABodyThatWasHeldUpIsLateBeforeItsFirstRead(t *testing.T) {
	h := newHoldup(time.Now().Add(-2 * time.Second))
	defer h.stop()
	if waited := h.waited(); waited < 2*time.Second {
		t.Errorf("it has waited for %v", waited)
	}
}

func TestAPauseCountsBeforeTheHeartbeatHasNoticedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pause = 5 * time.Second
		h := newHoldup(time.Now())
		defer h.stop()
		h.timer.Stop() // a paused process has no heartbeat
		time.Sleep(pause)
		if waited := h.waited(); waited != pause {
			t.Errorf("it has waited for %v", waited)
		}
	})
}
