package transport

import (
	"io"
	"net/http"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/s3/spec"
)

const (
	// drainedByNetHTTP is how much of an unread body net/http drops by itself. With more left it closes the connection.
	drainedByNetHTTP = 256 << 10
	lingerFor        = 30 * time.Second
)

// StillSending reports whether the client may be in the middle of a large body. One that expects 100 Continue may be, too:
// SDKs wait for that only for a moment.
func (x *Exchange) StillSending() bool {
	return x.AnnouncedBytes()-x.Received > drainedByNetHTTP
}

// AnnouncedBytes returns the body's length, or -1.
func (x *Exchange) AnnouncedBytes() int64 {
	return min(extension.AnnouncedBytes(x.R), spec.MaxObjectBytes)
}

// AnswerAndLinger answers at once, and then drops the rest of the body for a while. Closing a socket with bytes unread
// resets it, and a client that reads only once it has sent everything would see that instead of the error.
func (x *Exchange) AnswerAndLinger(answer func()) {
	control := http.NewResponseController(x.w)
	_ = control.EnableFullDuplex() // HTTP/1 always can
	x.Set("Connection", "close")
	answer()
	if control.Flush() == nil {
		_ = x.conn.SetReadDeadline(time.Now().Add(min(lingerFor, x.port.limits.Idle)))
		_, _ = io.Copy(io.Discard, x.R.Body)
	}
}

// MaxDrained is the longest body that we read and discard before refusing its request. Closing the connection instead would
// cost more, and a client that is still sending might see a reset and not our answer.
const MaxDrained = 4 << 20

type drainBuffer [128 << 10]byte

// Shed answers a request that has got no turn, and keeps its connection if that is cheap.
func (x *Exchange) Shed(answer func()) {
	if x.expectsContinue() && x.StillSending() {
		x.AnswerAndLinger(answer)
		return
	}
	x.drain()
	answer()
}

func (x *Exchange) drain() {
	if n := x.AnnouncedBytes(); n <= 0 || n > MaxDrained || x.expectsContinue() {
		return
	}
	buffer := x.port.drainBuffers.Get().(*drainBuffer)
	for err, began := error(nil), time.Now(); err == nil && time.Since(began) < x.port.limits.Prompt; {
		_, err = x.R.Body.Read(buffer[:])
	}
	x.port.drainBuffers.Put(buffer)
	_, _ = io.Copy(io.Discard, x.R.Body) // the client is slow, so discard the remainder through a small buffer
}
