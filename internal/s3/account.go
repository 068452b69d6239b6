package s3

import (
	"regexp"
	"strings"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/s3/transport"
	"baton.example/baton/internal/server/activity"
)

// traceParentForm is the W3C's. Other text is left out of the logs.
var traceParentForm = regexp.MustCompile(`^[0-9a-f]{2}-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}$`)

func (q *request) traceParent() string {
	if header := q.R.Header["Traceparent"]; header != nil && traceParentForm.MatchString(header[0]) {
		return header[0]
	}
	return ""
}

// startWatch gives the stopwatch what the client has waited before this process saw the request.
func (q *request) startWatch() {
	now, unread := time.Now(), q.Unread()
	var atGateway time.Duration
	if header := q.R.Header[extension.BeganHeader]; header != nil && q.claim.Sender.Gateway != "" {
		if clock, reading, ok := extension.ParseBegan(header[0]); ok {
			atGateway = max(q.gateways.since(clock, reading, now)-unread, 0)
		}
	}
	q.Watch.Start(now, atGateway, unread)
}

// record shows a request that has ended to `baton top` and `baton trace`.
func (q *request) record() {
	if q.Activity == nil || q.preparesForGateway() {
		return
	}
	t := &q.trace
	call := activity.Call{
		Bucket: cut(q.Bucket, maxBucketName), Key: q.loggedFile(), Wait: t.Wait, Bytes: q.Received + q.Sent,
		Refused: wire.IsRefusal(t.Status), Repeat: t.abandoned && q.claim.Sender.Gateway != "",
	}
	q.Activity.Note(call, func() wire.TracedCall {
		age := q.Watch.Elapsed()
		traced := wire.TracedCall{
			Began: config.TimeOf(q.Now().Add(-age)), RequestID: strings.Clone(t.id()), TraceParent: q.traceParent(),
			Session: strings.Clone(q.sessionName()), Operation: q.loggedOperation(), Bucket: strings.Clone(call.Bucket), Key: strings.Clone(call.Key),
			Status: t.Status, Code: t.code, Abandoned: t.abandoned, Wait: t.Wait, Steps: make([]wire.Step, 0, transport.Steps),
		}
		for step := range transport.Steps {
			if took := q.Watch.Spent(step); took >= time.Microsecond {
				traced.Steps = append(traced.Steps, wire.Step{Name: step.String(), Took: took})
			}
		}
		traced.WaitedFor = q.WaitedFor(age, t.Wait-q.Watch.Spent(transport.StepClient)-q.Watch.Spent(transport.StepUnread))
		return traced
	})
}

// loggedFile returns the key that the request names, in its path or in its form.
func (q *request) loggedFile() string {
	if q.claim.Form != nil {
		return cut(q.claim.Form.Fields.Get("Key"), spec.MaxKeyBytes)
	}
	return cut(q.Key, spec.MaxKeyBytes)
}
