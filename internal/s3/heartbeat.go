package s3

import (
	"encoding/xml"
	"io"
	"net/http"
	"sync"
	"time"
)

// heartbeatEvery is the longest silence in the answer to a copy or a Complete.
const heartbeatEvery = 2 * time.Second

// keepWaiting runs work that may outlast the client's read timeout. As S3 does, it then sends status 200 and the XML
// declaration, followed by spaces until the work is done. Only the document that ends the body says how it went.
// The work must not touch the response.
func (q *request) keepWaiting(work func() error) error {
	var beating sync.WaitGroup
	defer beating.Wait()
	done := make(chan struct{})
	defer close(done)
	beating.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(heartbeatEvery):
				q.heartbeat()
			}
		}
	})
	return work()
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
