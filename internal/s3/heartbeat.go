package s3

import (
	"encoding/xml"
	"io"
	"net/http"
	"sync"
	"time"
)

// heartbeatEvery is the longest silence in the answer to a copy that is moving.
const heartbeatEvery = 2 * time.Second

// keepWaiting runs a copy, which may outlast the client's read timeout. If it is still moving after heartbeatEvery, this
// does as S3 does: it sends status 200 and the XML declaration, followed by spaces until the work is done.
// A copy that is stuck sends nothing, so that its failure gets a status of its own. The work must not touch the response.
func (q *request) keepWaiting(work func() error) error {
	var beating sync.WaitGroup
	defer beating.Wait()
	done := make(chan struct{})
	defer close(done)
	q.moved = make(chan struct{})
	beating.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(heartbeatEvery):
			}
			if !q.answerBegun {
				select {
				case <-done:
					return
				case <-q.moved:
				}
			}
			q.heartbeat()
		}
	})
	return work()
}

// moving is a copy's source. It tells keepWaiting of each read, if that is listening.
type moving struct {
	io.Reader
	moved chan<- struct{}
}

func (m moving) Read(p []byte) (int, error) {
	n, err := m.Reader.Read(p)
	if n > 0 {
		select {
		case m.moved <- struct{}{}:
		default:
		}
	}
	return n, err
}

// heartbeat ignores errors. A failed write cancels the request's context, which stops a copy.
func (q *request) heartbeat() {
	beat := " "
	if !q.answerBegun {
		q.answerBegun, beat = true, xml.Header
		q.set("Content-Type", "application/xml")
		_ = q.respond(http.StatusOK)
	}
	_, _ = io.WriteString(q, beat)
	_ = http.NewResponseController(q.w).Flush()
}
