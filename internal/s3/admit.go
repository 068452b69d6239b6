package s3

import (
	"encoding/xml"
	"net/http"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/s3/auth"
	"baton.example/baton/internal/s3/ext"
)

// serveInTurn comes after authorization, so that nobody can make another team's bucket look noisy.
func (q *request) serveInTurn(op *operation) error {
	q.Seat.Write, q.Seat.Bytes = op.method != http.MethodGet && op.method != http.MethodHead, q.AnnouncedBytes()
	if q.R.Method == http.MethodPost && q.Query.Has(extension.ReserveParam) {
		q.Seat.Reserves, q.Seat.Bytes = true, auth.ClientsBytes(&q.Exchange)
	}
	q.Seat.Rerouted = q.found != nil && ext.ChangesHands(q.route(), q.Now())
	if !q.TakeTurn() {
		q.shed()
		return nil
	}
	defer q.EndTurn()
	switch {
	case op.lists():
		return q.serveListing(op)
	case op.name == "BatonExport":
		return q.withDocument("", heavyBytes, func() error { return op.serve(q) })
	}
	return op.serve(q)
}

// slowDown is made once, since under overload most answers are this.
var slowDown = []byte(xml.Header + "<Error><Code>SlowDown</Code><Message>This server is overloaded. Nothing has changed; reduce the request rate.</Message></Error>")

func (q *request) shed() {
	q.trace.code = "SlowDown"
	q.Set(extension.OverloadHeader, "1")
	q.Shed(func() {
		_ = q.respondWith(http.StatusServiceUnavailable, "application/xml", slowDown) // nothing more can be said to this client
	})
}
