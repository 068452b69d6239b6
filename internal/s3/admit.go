package s3

import (
	"encoding/xml"
	"net/http"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/admission"
	"baton.example/baton/internal/s3/ext"
)

// serveInTurn comes after authorization, so that nobody can make another team's bucket look noisy.
func (q *request) serveInTurn(op *operation) error {
	if !q.TakeTurn(q.atGate(op)) {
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

// atGate weighs a call by what is known of it. It pays for the rest as it goes, by Spend.
//
// Strangers have a line of their own, so that they spend none of a bucket's turns. So do its listings, which hold up none of its files.
func (q *request) atGate(op *operation) admission.Call {
	c := admission.Call{Line: record.Hash(q.Bucket), Work: admission.Read, Rerouted: q.found != nil && ext.ChangesHands(q.route(), q.Now())}
	switch {
	case q.claim.Stranger:
		c.Line++
	case op.lists():
		c.Line--
	case op.method == http.MethodGet, op.method == http.MethodHead:
		c.Waited = q.Watch.Elapsed() // a write may have waited for its body instead
	case q.R.Method == http.MethodPost && q.Query.Has(extension.ReserveParam):
		c.Reserves = true
	default:
		c.Work = admission.Write + admission.OfBytes(min(q.AnnouncedBytes(), record.MaxBlobSize))
		c.Begun = q.R.Header[extension.ReservationHeader] != nil
	}
	return c
}

// slowDown is made once, since under overload most answers are this.
var slowDown = []byte(xml.Header + "<Error><Code>SlowDown</Code><Message>This server is overloaded. Nothing has changed; reduce the request rate.</Message></Error>")

func (q *request) shed() {
	q.trace.code = "SlowDown"
	extension.SayOverloaded(q.Set)
	q.Shed(func() {
		_ = q.respondWith(http.StatusServiceUnavailable, "application/xml", slowDown) // nothing more can be said to this client
	})
}
