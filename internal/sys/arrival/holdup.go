package arrival

import (
	"io"
	"sync"
	"time"
)

const (
	// lull is the longest gap between two reads of a body that is no stall.
	lull = 100 * time.Millisecond
	// heartbeat is how often a holdup makes sure that the process is running. A read that blocks cannot tell by itself.
	heartbeat = lull / 2
	// Nothing is left in any buffer once a read has waited for dryRead, or all reads together for dryReads.
	dryRead, dryReads = 2 * lull, time.Second
	// smallBody fits into any socket, so the kernel knows when it came.
	smallBody = 16 << 10
	// bufferedMiB is more than the sockets of a client, a proxy and this process hold between them.
	// Linux lets each that receives grow to 32 MiB, and each that sends to 4.
	bufferedMiB = 128
)

// holdup knows since when this process has kept a body waiting. The client may have sent all of it then, into its own
// socket or a proxy's, and given up. So the time at which the last byte comes in says nothing. A nil holdup knows of none.
type holdup struct {
	mu    sync.Mutex
	since time.Time     // zero if the client has kept the server waiting since
	dry   time.Duration // spent in reads since the last stall
	woke  time.Time     // when that ended
	// read is when the last read ended, and beat when the process was last seen to run.
	read, beat time.Time
	reading    time.Time   // when the last read began
	timer      *time.Timer // nil once it is stopped
	// passed says when each of the last bufferedMiB whole MiBs of got had been read.
	got    int64
	passed []time.Time
}

// newHoldup begins to watch a body whose request came at some time. It must be stopped.
func newHoldup(came time.Time) *holdup {
	h := &holdup{read: came, beat: came}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.timer = time.AfterFunc(heartbeat, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.timer != nil {
			h.running()
			h.timer.Reset(heartbeat)
		}
	})
	return h
}

func (h *holdup) stop() {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.timer != nil {
		h.timer.Stop()
		h.timer = nil
	}
}

func (h *holdup) stalled(from time.Time) {
	if h.since.IsZero() || from.Before(h.since) {
		h.since = from
	}
	h.dry, h.woke = 0, time.Now()
}

func (h *holdup) running() {
	if time.Since(h.beat) > heartbeat+lull {
		h.stalled(h.beat)
	}
	h.beat = time.Now()
}

// readFrom reads the body.
func (h *holdup) readFrom(body io.Reader, p []byte) (int, error) {
	if h == nil {
		return body.Read(p)
	}
	began := time.Now()
	h.mu.Lock()
	h.reading = began
	if began.Sub(h.read) > lull {
		h.stalled(h.read)
	}
	h.mu.Unlock()

	n, err := body.Read(p)
	h.mu.Lock()
	h.running()
	h.read = time.Now()
	h.count(n)
	took := min(h.read.Sub(began), h.read.Sub(h.woke))
	h.dry += took
	if took > dryRead || h.dry > dryReads {
		h.since = time.Time{}
	}
	h.mu.Unlock()
	if err != nil {
		h.stop()
	}
	return n, err
}

func (h *holdup) lastRead() time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.read
}

func (h *holdup) isDry() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.reading.After(h.read) && (h.since.IsZero() || time.Since(h.reading) > dryRead)
}

// count moves since up to when the client must still have been sending.
func (h *holdup) count(n int) {
	for range (h.got+int64(n))>>20 - h.got>>20 {
		if len(h.passed) == bufferedMiB {
			if !h.since.IsZero() && h.since.Before(h.passed[0]) {
				h.since = h.passed[0]
			}
			h.passed = h.passed[1:]
		}
		h.passed = append(h.passed, h.read)
	}
	h.got += int64(n)
}

// waited returns how long ago the client may have sent its last byte, if that has been held up.
func (h *holdup) waited() time.Duration {
	if h == nil {
		return 0
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.timer != nil {
		h.running() // after a pause, the caller may run before the heartbeat or any read does
	}
	if h.since.IsZero() {
		return 0
	}
	return time.Since(h.since)
}
