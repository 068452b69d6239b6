package s3

import (
	"net"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"baton.example/baton/internal/sys/arrival"
)

// writeStep is how much of a response a client must take within each idle timeout.
const writeStep = 512 << 10

// Deadlines follow the real clock, whatever Options.Now says. Setting one fails only on a closed connection,
// which the next read or write reports.

func (q *request) allowWrite() { _ = q.conn.SetWriteDeadline(time.Now().Add(q.limits.idle)) }

// Read reads the raw request body. It fails if the client sends nothing for the idle timeout.
func (q *request) Read(p []byte) (int, error) {
	began := time.Now()
	_ = q.conn.SetReadDeadline(began.Add(q.limits.idle))
	q.turn.awaitClient(unix.POLLIN)
	n, err := q.arrival.ReadBody(q.r.Body, p)
	q.turn.resume()
	q.trace.watch.add(stepClient, time.Since(began))
	q.trace.Received += int64(n)
	return n, err
}

// Write writes the response body. It fails if the client stops taking it.
func (q *request) Write(p []byte) (int, error) {
	if len(p) > freeBytes {
		q.turn.awaitClient(unix.POLLOUT)
		defer q.turn.resume()
	}
	written := 0
	for step := range slices.Chunk(p, writeStep) {
		q.allowWrite()
		n, err := q.w.Write(step)
		q.trace.Sent += int64(n)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// Corkable wraps a TCP listener, under any TLS, so that a file's header and body leave in few system calls.
func Corkable(l net.Listener) net.Listener { return arrival.Listener(l) }

// socket returns the connection under any TLS.
func (q *request) socket() net.Conn { return arrival.Socket(q.conn) }

// abandoned reports whether the client has closed the connection.
func (q *request) abandoned() bool {
	return arrival.HungUp(q.conn) || arrival.SaidGoodbye(q.r.Context(), q.conn)
}

// polls reports whether the request's socket has an event, or is broken.
func (q *request) polls(event int16) bool { return arrival.Polls(q.conn, event) }
