package s3

import (
	"net/http"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/server/object"
)

// kernelTick is the most by which the kernel overstates a socket's silence.
const kernelTick = 10 * time.Millisecond

// confine gives the request backends that know whose it is, which bucket it is for, and when it came.
func (q *request) confine(key *config.Key) {
	if q.Confine == nil {
		q.Backend, q.Multipart = q.handler.Backend, q.handler.Multipart
		return
	}
	c := object.Caller{Key: key}
	if q.r.Method != http.MethodGet && q.r.Method != http.MethodHead {
		began := time.Now().Add(-max(q.silence(), time.Since(q.trace.began)))
		c.Bucket, c.Abandoned, c.Waited = q.bucket, q.abandoned, q.silence
		c.Age = func() time.Duration { return time.Since(began) }
		if q.found != nil {
			c.Found = q.found.ID
		}
	}
	q.Backend, q.Multipart = q.Confine(c)
}

// silence returns how long ago the client's last byte came. It asks the kernel: a process that was paused has only just seen it.
func (q *request) silence() (silence time.Duration) {
	raw, err := q.socket().(syscall.Conn).SyscallConn()
	if err != nil {
		return 0 // the connection is closed, so the request counts as abandoned
	}
	_ = raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			silence = max(time.Duration(info.Last_data_recv)*time.Millisecond-kernelTick, 0)
		}
	})
	return silence
}
