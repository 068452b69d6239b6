package arrival

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A stream keeps at most maxMarks, which are at least markEvery apart. With fewer, bytes only count as older.
	maxMarks, markEvery = 64, 10 * time.Millisecond
	// A socket whose unread bytes take one part in crowdedShare of its buffer may be holding its client back.
	crowdedShare = 4
)

// mark says that no more than some number of a stream's bytes had come at some time.
type mark struct {
	at       time.Time
	received uint64
}

// marks dates the bytes of a stream whose reader never catches up.
type marks struct {
	read  uint64 // how many bytes have been taken from the stream
	ahead []mark // oldest first
}

// look notes how many bytes have come to a socket. now must be from before the call.
// A crowded socket gets no mark, since what comes next may have waited in the client's own socket.
func (m *marks) look(fd uintptr, now time.Time) {
	next := mark{now, infoOf(fd).Bytes_received}
	buffer, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF)
	if err == nil && next.received > m.read && next.received-m.read < uint64(buffer/crowdedShare) {
		m.add(next)
	}
}

func (m *marks) add(next mark) {
	switch last := len(m.ahead) - 1; {
	case last >= 0 && m.ahead[last].received == next.received:
		m.ahead[last] = next
	case last < 0 || len(m.ahead) < maxMarks && next.at.Sub(m.ahead[last].at) >= markEvery:
		m.ahead = append(m.ahead, next)
	}
}

// passed drops the marks whose bytes have all been read. No unread byte came before the time that it returns.
func (m *marks) passed() (at time.Time) {
	for len(m.ahead) > 0 && m.ahead[0].received <= m.read {
		at, m.ahead = m.ahead[0].at, m.ahead[1:]
	}
	return at
}
