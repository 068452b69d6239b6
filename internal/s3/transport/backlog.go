package transport

import (
	"cmp"
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"baton.example/baton/internal/s3/spool"
	"baton.example/baton/internal/sys/arrival"
	"baton.example/baton/internal/sys/cork"
)

// spoolBufferBytes is what a slow download passes through, from the spool to its socket.
const spoolBufferBytes = 8 << 10

// maxBacklog is more than a download has in hand when its client falls behind, and more than any document.
const maxBacklog = 32 << 20

// ForwardedProtoHeader is set by proxies, to the scheme that their client has used.
const ForwardedProtoHeader = "X-Forwarded-Proto"

// proxiedSpans is how many idle timeouts a proxy gets at once. Its sockets hold megabytes, and it takes more only when a third of
// that is free, so a steady slow client behind it looks stalled for minutes. The proxy itself judges that client.
const proxiedSpans = 10

// yieldAfter is long enough for a quick client to take any document.
const yieldAfter = time.Second

// backlog writes to a socket until a deadline, and to the spool after it. It sits under net/http and TLS, since
// neither can go on after a write has timed out.
type backlog struct {
	idle     time.Duration
	socket   net.Conn
	deadline time.Time
	spooled  spool.Queue // the bytes that come after those already written to the socket

	// At judgeAt, the client must have taken enough of owed: what the socket held at the last judgement, and was given since.
	judgeAt time.Time
	owed    int

	// needed, if set, reports whether others wait for memory that the writer holds. It then gets only yieldAfter for a write.
	needed func() bool
	// paced is nil unless the bytes must wait for its Pacer.
	paced *Exchange
}

func (x *Exchange) newBacklog(socket *cork.Conn) backlog {
	idle := x.port.limits.Idle
	if x.R.Header[ForwardedProtoHeader] != nil {
		idle *= proxiedSpans
	}
	return backlog{idle: idle, socket: socket.Conn, spooled: x.port.spool.Queue()}
}

func (b *backlog) Write(p []byte) (int, error) {
	sent := 0
	if b.spooled.Len() == 0 {
		var err error
		if sent, err = b.sendBy(b.deadline, p); !errors.Is(err, os.ErrDeadlineExceeded) {
			return sent, err
		}
	}
	if b.spooled.Len() < maxBacklog {
		if _, refusal := b.spooled.Write(p[sent:]); refusal == nil {
			return len(p), nil
		}
	}
	// With no room on the disk, the bytes have to wait in memory.
	if err := b.drain(); err != nil {
		return sent, err
	}
	n, err := b.sendPatiently(p[sent:])
	return sent + n, err
}

// TryWriteParts implements cork.PartsWriter.
func (b *backlog) TryWriteParts(parts [][]byte) int {
	if b.spooled.Len() > 0 || b.paced != nil {
		return 0
	}
	return cork.TryWriteParts(b.socket, parts)
}

// sendBy writes to the socket until the deadline. It always allows a short wait, since the deadline may have passed while this
// goroutine was not scheduled.
func (b *backlog) sendBy(deadline time.Time, p []byte) (int, error) {
	if b.paced != nil {
		return b.sendPaced(deadline, p)
	}
	return b.send(deadline, p)
}

func (b *backlog) send(deadline time.Time, p []byte) (int, error) {
	if soon := time.Now().Add(holdContended); deadline.Before(soon) {
		deadline = soon
	}
	_ = b.socket.SetWriteDeadline(deadline)
	return b.socket.Write(p)
}

// sendPatiently writes at the client's pace, and fails once the client has taken too little within the idle timeout.
//
// That a write waits shows nothing: the kernel wakes a writer only when a third of a buffer of megabytes is free.
func (b *backlog) sendPatiently(p []byte) (sent int, _ error) {
	for sent < len(p) {
		if !time.Now().Before(b.judgeAt) {
			unsent, err := unacknowledged(b.socket)
			// Half, since a receiver acknowledges in large steps.
			if taken := b.owed - unsent; err != nil || !b.judgeAt.IsZero() && unsent > 0 && taken < writeStep/2 {
				return sent, cmp.Or(err, os.ErrDeadlineExceeded)
			}
			b.owed, b.judgeAt = unsent, time.Now().Add(b.idle)
		}
		until := b.judgeAt
		if b.needed != nil {
			until = time.Now().Add(yieldAfter)
		}
		n, err := b.sendBy(until, p[sent:])
		sent, b.owed = sent+n, b.owed+n
		if err != nil && (!errors.Is(err, os.ErrDeadlineExceeded) || b.needed != nil && b.needed()) {
			return sent, err
		}
	}
	return sent, nil
}

// unacknowledged returns how many of the bytes that were written to a socket its peer has yet to take.
func unacknowledged(socket net.Conn) (n int, err error) {
	if stream, ok := socket.(arrival.Stream); ok {
		if stream.Polls(unix.POLLOUT) {
			return 0, nil
		}
		return 1, nil // it takes only what its reader has room for, so all that matters is that it is full
	}
	raw, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(fd uintptr) { n, err = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	return n, cmp.Or(controlErr, err)
}

// drain sends all that is in the spool, at the client's pace.
func (b *backlog) drain() error {
	b.judgeAt = time.Time{} // the time since the last drain was not the client's
	if b.spooled.Len() == 0 {
		return nil
	}
	buffer := make([]byte, spoolBufferBytes)
	for b.spooled.Len() > 0 {
		n, err := b.spooled.Read(buffer)
		if err != nil {
			return err
		}
		if _, err := b.sendPatiently(buffer[:n]); err != nil {
			return err
		}
	}
	return nil
}
