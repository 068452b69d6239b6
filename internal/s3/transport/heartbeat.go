package transport

import (
	"encoding/xml"
	"io"
	"net/http"
	"sync"
	"time"
)

// HeartbeatEvery is the longest silence in the answer to a copy, once that has begun.
const HeartbeatEvery = 2 * time.Second

// KeepWaiting runs a copy, which may outlast the client's read timeout. If it is still moving after a silence, this
// KeepWaiting as S3 does: it sends status 200 and the XML declaration, followed by spaces until the work is done.
// A copy that is stuck sends nothing, so that its failure gets a status of its own. The work must not touch the response.
func (x *Exchange) KeepWaiting(silence time.Duration, respond func(status int) error, work func() error) error {
	var beating sync.WaitGroup
	defer beating.Wait()
	done := make(chan struct{})
	defer close(done)
	x.moved = make(chan struct{})
	beating.Go(func() {
		for wait := silence; ; wait = HeartbeatEvery {
			select {
			case <-done:
				return
			case <-time.After(wait):
			}
			if !x.answerBegun {
				select {
				case <-done:
					return
				case <-x.moved:
				}
			}
			x.heartbeat(respond)
		}
	})
	return work()
}

// AnswerBegun reports whether KeepWaiting has sent status 200, so that only the document can still tell the outcome.
func (x *Exchange) AnswerBegun() bool { return x.answerBegun }

// Moving wraps a copy's source. It tells KeepWaiting of each read, if that is listening.
func (x *Exchange) Moving(source io.ReadCloser) io.ReadCloser { return moving{source, x.moved} }

type moving struct {
	io.ReadCloser
	moved chan<- struct{}
}

func (m moving) Read(p []byte) (int, error) {
	n, err := m.ReadCloser.Read(p)
	if n > 0 {
		select {
		case m.moved <- struct{}{}:
		default:
		}
	}
	return n, err
}

// heartbeat ignores errors. A failed write cancels the request's context, which stops a copy.
func (x *Exchange) heartbeat(respond func(status int) error) {
	beat := " "
	if !x.answerBegun {
		x.answerBegun, beat = true, xml.Header
		x.Set("Content-Type", "application/xml")
		_ = respond(http.StatusOK)
	}
	_, _ = io.WriteString(x, beat)
	_ = http.NewResponseController(x.w).Flush()
}
