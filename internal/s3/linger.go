package s3

import (
	"io"
	"net/http"
	"time"

	"baton.example/baton/client/shared/extension"
)

const (
	// drainedByNetHTTP is how much of an unread body net/http drops by itself. With more left it closes the connection.
	drainedByNetHTTP = 256 << 10
	lingerFor        = 30 * time.Second
)

// stillSending reports whether a known caller may be in the middle of a large body. One that expects 100 Continue may be, too:
// SDKs wait for that only for a moment.
func (q *request) stillSending() bool {
	return q.access != nil && q.announcedBytes()-q.trace.Received > drainedByNetHTTP
}

// announcedBytes returns the body's length, or -1.
func (q *request) announcedBytes() int64 { return min(extension.AnnouncedBytes(q.r), maxObjectBytes) }

// answerAndLinger answers at once, and then drops the rest of the body for a while. Closing a socket with bytes unread
// resets it, and a client that reads only once it has sent everything would see that instead of the error.
func (q *request) answerAndLinger(answer func()) {
	control := http.NewResponseController(q.w)
	_ = control.EnableFullDuplex() // HTTP/1 always can
	q.set("Connection", "close")
	answer()
	if control.Flush() == nil {
		_ = q.conn.SetReadDeadline(time.Now().Add(min(lingerFor, q.limits.idle)))
		_, _ = io.Copy(io.Discard, q.r.Body)
	}
}
