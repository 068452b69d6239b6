package transport

import (
	"net"
	"net/http"
	"slices"
	"time"

	"baton.example/baton/internal/sys/arrival"
)

// writeStep is how much of a response a client must take within each idle timeout.
const writeStep = 512 << 10

// Deadlines follow the real clock, whatever s3.Options.Now says. Setting one fails only on a closed connection,
// which the next read or write reports.

func (x *Exchange) allowWrite() { _ = x.conn.SetWriteDeadline(time.Now().Add(x.port.limits.Idle)) }

// Read reads the raw request body. It fails if the client sends nothing for the idle timeout.
func (x *Exchange) Read(p []byte) (int, error) {
	if x.Pace != nil {
		return x.readPaced(p)
	}
	return x.read(p)
}

func (x *Exchange) read(p []byte) (int, error) {
	began := time.Now()
	_ = x.conn.SetReadDeadline(began.Add(x.port.limits.Idle))
	n, err := x.arrival.ReadBody(x.R.Body, p)
	x.Watch.add(StepClient, time.Since(began))
	x.Received += int64(n)
	return n, err
}

// Write writes the response body. It fails if the client stops taking it.
func (x *Exchange) Write(p []byte) (int, error) {
	written := 0
	for step := range slices.Chunk(p, writeStep) {
		x.allowWrite()
		n, err := x.w.Write(step)
		x.Sent += int64(n)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// socket returns the connection under any TLS.
func (x *Exchange) socket() net.Conn { return arrival.Socket(x.conn) }

// Abandoned reports whether the client has closed the connection.
func (x *Exchange) Abandoned() bool {
	return arrival.HungUp(x.conn) || arrival.SaidGoodbye(x.R.Context(), x.conn)
}

// HangUp breaks the connection, which is the only way left to tell a client that an answer has failed once its status is sent.
//
// net/http's way is a panic. But a collection during a panic can follow stale pointers in the frames that it crosses.
func (x *Exchange) HangUp() {
	_ = http.NewResponseController(x.w).Flush()
	_ = x.conn.Close()
}
