package s3

import (
	"io"
	"net/http"
	"time"
)

const (
	// drainedByNetHTTP is how much of an unread body net/http drops by itself. With more left it closes the connection.
	drainedByNetHTTP = 256 << 10
	lingerFor        = 30 * time.Second
)

// stillSending reports whether a known caller is in the middle of a large body.
func (q *request) stillSending() bool {
	waiting := q.expectsContinue() && q.trace.Received == 0
	return q.Backend != nil && !waiting && q.r.ContentLength-q.trace.Received > drainedByNetHTTP
}

// failAndLinger answers at once, and then drops the rest of the body for a while. Closing a socket with bytes unread
// resets it, and a client that reads only once it has sent everything would see that instead of the error.
func (q *request) failAndLinger(err error) {
	control := http.NewResponseController(q.w)
	_ = control.EnableFullDuplex() // HTTP/1 always can
	q.set("Connection", "close")
	q.fail(err)
	if control.Flush() == nil {
		_ = q.conn.SetReadDeadline(time.Now().Add(min(lingerFor, q.limits.idle)))
		_, _ = io.Copy(io.Discard, q.r.Body)
	}
}
