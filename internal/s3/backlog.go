package s3

import (
	"errors"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"baton.example/baton/internal/s3/spool"
)

// backlog writes to a socket until a deadline, and to the spool after it. It sits under net/http and TLS, since
// neither can go on after a write has timed out.
type backlog struct {
	q        *request
	socket   net.Conn
	deadline time.Time
	spooled  spool.Queue // the bytes that come after those already written to the socket
}

func (b *backlog) Write(p []byte) (int, error) {
	sent := 0
	if b.spooled.Len() == 0 {
		var err error
		if sent, err = b.sendBy(b.deadline, p); !errors.Is(err, os.ErrDeadlineExceeded) {
			return sent, err
		}
	}
	if _, refusal := b.spooled.Write(p[sent:]); refusal == nil {
		return len(p), nil
	}
	// With no room on the disk, the bytes have to wait in memory.
	if err := b.drain(); err != nil {
		return sent, err
	}
	for step := range slices.Chunk(p[sent:], writeStep) {
		n, err := b.sendBy(time.Now().Add(b.q.limits.idle), step)
		sent += n
		if err != nil {
			return sent, err
		}
	}
	return sent, nil
}

// sendBy writes to the socket until the deadline. It always allows a short wait, since the deadline may have passed while this
// goroutine was not scheduled.
func (b *backlog) sendBy(deadline time.Time, p []byte) (int, error) {
	if soon := time.Now().Add(holdContended); deadline.Before(soon) {
		deadline = soon
	}
	_ = b.socket.SetWriteDeadline(deadline)
	b.q.turn.awaitClient(unix.POLLOUT)
	defer b.q.turn.resume()
	return b.socket.Write(p)
}

// drain sends all that is in the spool, at the client's pace.
func (b *backlog) drain() error {
	if b.spooled.Len() == 0 {
		return nil
	}
	buffer := make([]byte, spoolBufferBytes)
	for b.spooled.Len() > 0 {
		deadline := time.Now().Add(b.q.limits.idle)
		for sent := 0; sent < writeStep && b.spooled.Len() > 0; {
			n, err := b.spooled.Read(buffer)
			if err != nil {
				return err
			}
			if _, err := b.sendBy(deadline, buffer[:n]); err != nil {
				return err
			}
			sent += n
		}
	}
	return nil
}
