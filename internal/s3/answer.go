package s3

import (
	"errors"
	"net/http"
	"time"

	"baton.example/baton/internal/sys/cork"
)

// writeAnswer writes a document. What the socket does not take at once goes to the spool, so that the operation
// can return, and free the document and all that it was made from, before anybody waits for the client.
func (q *request) writeAnswer(document []byte) {
	socket, ok := q.socket().(*cork.Conn)
	if !ok || len(document) <= freeBytes {
		_, _ = q.Write(document) // if the client has gone, there is nobody to tell
		return
	}
	q.answer = new(q.newBacklog(socket))
	q.answer.deadline = time.Now().Add(holdContended)
	if q.r.ContentLength > freeBytes {
		// With no room in the spool the answer waits here, and so keeps the body's share of the uploads' memory.
		q.answer.needed = func() bool { return q.uploads.quick.waiters.Load()+q.uploads.slow.waiters.Load() > 0 }
	}
	socket.CorkInto(q.answer)
	n, err := q.w.Write(document)
	q.trace.Sent += int64(n)
	if errors.Join(err, http.NewResponseController(q.w).Flush(), socket.Uncork()) != nil {
		_ = q.conn.Close()
	}
}

// sendSpooledAnswer comes after the operation, and its turn.
func (q *request) sendSpooledAnswer() {
	if q.answer == nil {
		return
	}
	defer q.answer.spooled.Reset()
	q.answer.turn, q.answer.needed = new(turn), nil
	if q.answer.drain() != nil {
		q.hangUp()
	}
}
