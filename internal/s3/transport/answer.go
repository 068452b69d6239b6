package transport

import (
	"errors"
	"net/http"
	"time"

	"baton.example/baton/internal/s3/budget"
	"baton.example/baton/internal/sys/cork"
)

// WriteAnswer writes a document. What the socket does not take at once goes to the spool, so that the operation
// can return, and free the document and all that it was made from, before anybody waits for the client.
func (x *Exchange) WriteAnswer(document []byte) {
	socket, ok := x.socket().(*cork.Conn)
	if !ok || len(document) <= budget.FreeBytes {
		_, _ = x.Write(document) // if the client has gone, there is nobody to tell
		return
	}
	x.answer = new(x.newBacklog(socket))
	x.answer.deadline = time.Now().Add(holdContended)
	if x.R.ContentLength > budget.FreeBytes {
		// With no room in the spool the answer waits here, and so keeps the body's share of the uploads' memory.
		x.answer.needed = func() bool { return x.port.uploads.quick.Contended() || x.port.uploads.slow.Contended() }
	}
	socket.CorkInto(x.answer)
	n, err := x.w.Write(document)
	x.Sent += int64(n)
	if errors.Join(err, http.NewResponseController(x.w).Flush(), socket.Uncork()) != nil {
		_ = x.conn.Close()
	}
}

// SendSpooledAnswer comes after the operation, and its turn.
func (x *Exchange) SendSpooledAnswer() {
	if x.answer == nil {
		return
	}
	defer x.answer.spooled.Reset()
	x.answer.needed = nil
	if x.answer.drain() != nil {
		x.HangUp()
	}
}
