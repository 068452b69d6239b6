package s3

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/s3/admission"
	"baton.example/baton/internal/s3/auth"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/limit"
)

// bill is what a request costs its bucket, under its limits and on its meters.
type bill struct {
	open  bool
	calls int64 // charged so far
	flow  limit.Flow

	// These say what work the request has done.
	deleted, listed int
	copied          int64
}

// openBill comes after authorization, so that a stranger cannot spend a team's limit. It refuses a call that is past one.
//
// A write is judged at its reservation, which spares its body the journey, and is charged when it is sent.
func (q *request) openBill() error {
	if q.Limits == nil || q.config.Format < format.Seven || q.op.need == access.Route || q.op.name == "CreateBucket" || q.isUpkeep() {
		return nil
	}
	if q.found != nil && q.found.Limit != (config.Limit{}) {
		if err := q.passLimits(); err != nil {
			return q.refuseForLimit(err)
		}
		if q.found.Limit.Bytes > 0 && q.movesFile() && !q.reserves() {
			if q.bill.flow == (limit.Flow{}) { // unless it has joined
				q.bill.flow = q.Limits.Flow(q.found.ID)
			}
			q.Pace = &q.bill.flow
			q.Set(extension.PacedHeader, "true")
		}
	}
	q.bill.open = true
	if !q.reserves() {
		q.chargeCalls(q.work())
	}
	return nil
}

func (q *request) isUpkeep() bool {
	return q.caller.Worker || q.R.Header[extension.UpkeepHeader] != nil && (q.access.Admin || q.access.ReadsAll) &&
		q.claim.Payload.Signs(strings.ToLower(extension.UpkeepHeader))
}

func (q *request) reserves() bool { return q.op.name == "BatonReserve" }

// movesFile reports whether the call is known to carry or copy a file's bytes. Only a gateway's reservation says so.
func (q *request) movesFile() bool {
	switch q.op.name {
	case "GetObject", "PutObject", "UploadPart", "PostObject", "CopyObject", "UploadPartCopy":
		return true
	}
	return q.reserves() && (q.claim.Form != nil || q.Key != "" && auth.ClientsMethod(&q.Exchange) == http.MethodPut)
}

// movesPiece reports whether a call that movesFile is of a part or a range. A copy is not paced, so it cannot wait.
func (q *request) movesPiece() bool {
	return q.R.Header[spec.CopySourceHeader] == nil && (q.Query.Has(spec.PartNumberParam) || q.op.name == "GetObject" && q.R.Header["Range"] != nil)
}

// passLimits has each call ask once at each gate, or a write of several requests would have less of a chance than a read.
func (q *request) passLimits() error {
	h := q.R.Header
	reserved := h[extension.ReservationHeader] != nil
	again := q.resumes != nil || h[extension.FollowsHeader] != nil ||
		q.reserves() && (h[extension.PlacedHeader] != nil || h[extension.SoleHeader] != nil)
	pass := func(k limit.Kind, passedBefore bool) error {
		if passedBefore {
			return q.Limits.Recheck(q.found, k)
		}
		return q.Limits.Ask(q.found, k)
	}
	if err := pass(limit.Calls, again || reserved); err != nil || !q.movesFile() {
		return err
	}
	if h[extension.FollowsHeader] != nil && !q.reserves() {
		return q.Limits.AskSpare(q.found, limit.Bytes) // a paced transfer looks late, and its hedge would only slow it further
	}
	if q.found.Limit.Bytes > 0 && q.movesPiece() {
		if flow, joined := q.Limits.Join(q.found); joined {
			q.bill.flow = flow
			return nil
		}
	}
	return pass(limit.Bytes, again || reserved && q.claim.Sender.Gateway != "")
}

func (q *request) refuseForLimit(err error) error {
	refusal, _ := errors.AsType[*limit.Refusal](err)
	q.trace.Limited = true
	q.Set(extension.LimitHeader, refusal.Limit)
	q.Set("Retry-After", strconv.FormatInt(int64((refusal.RetryAfter+time.Second-1)/time.Second), 10))
	q.Set("X-Amz-Retry-After", strconv.FormatInt(refusal.RetryAfter.Milliseconds(), 10))
	if q.reserves() || !q.op.writes() { // no other attempt can have changed anything
		q.Set(extension.FinalHeader, "true") // so that a gateway of 0.6.0 tries no other server either
	}
	return s3err.New(http.StatusServiceUnavailable, "SlowDown",
		fmt.Sprintf("Nothing has changed, because %v. Try again in %v.", refusal, refusal.RetryAfter.Round(time.Millisecond)))
}

// work returns how many calls the request counts as, by what it has done so far.
func (q *request) work() int64 {
	if q.resumes != nil {
		return 0
	}
	return int64(max(q.bill.deleted, 1) + q.bill.listed/admission.RecordsPerRead)
}

// chargeCalls brings the request's charge to a total.
func (q *request) chargeCalls(total int64) {
	q.Limits.Charge(q.found, limit.Calls, total-q.bill.calls)
	q.bill.calls = total
}

// chargeDeletes charges a DeleteObjects before its work, so that of many that have passed the gate together few go on.
func (q *request) chargeDeletes(keys int) error {
	if !q.bill.open {
		return nil
	}
	if err := q.Limits.Recheck(q.found, limit.Calls); err != nil {
		return q.refuseForLimit(err)
	}
	q.bill.deleted = keys
	q.chargeCalls(q.work())
	return nil
}

// isBilled is false of a request whose client will send the call again, or has yet to send it.
func (q *request) isBilled() bool {
	switch status := q.trace.Status; {
	case status >= http.StatusInternalServerError, status == extension.StatusExpired:
		return false
	case q.reserves():
		return status != http.StatusOK && !q.preparesForGateway()
	}
	return true
}

// settleBill is for a request that has ended.
func (q *request) settleBill() {
	q.bill.flow.End()
	if !q.bill.open {
		return
	}
	if q.found == nil { // it may have been created meanwhile
		q.useConfig(q.Backend.Config())
	}
	if q.found == nil {
		return
	}
	if !q.isBilled() {
		q.chargeCalls(0)
		return
	}
	a := wire.Attempt{Bucket: q.found.ID, Served: record.Totals{BytesIn: q.bytesIn(), BytesOut: q.bytesOut()}}
	a.Charged.Calls = q.work()
	if q.Pace != nil {
		a.Charged.Bytes = a.Served.BytesIn + a.Served.BytesOut
		if q.trace.Status < http.StatusBadRequest {
			a.Charged.Bytes += q.bill.copied
		}
	}
	q.chargeCalls(a.Charged.Calls)
	q.Limits.Charge(q.found, limit.Bytes, a.Charged.Bytes-q.bill.flow.Charged)
	follows := ""
	if q.resumes == nil {
		follows = q.Header(extension.FollowsHeader)
		a.Served.Calls, a.Call, a.Follows, a.Vouched = 1, q.callName(), follows != "", q.claim.Sender.Gateway != ""
	}
	q.Meters.Count(a, follows)
}

// callName returns wire.Attempt.Call. The Go client signs a call once, for all its attempts.
func (q *request) callName() uint64 {
	switch {
	case q.claim.Sender.Gateway != "":
		return q.claim.Sender.Call
	case q.R.Header[extension.ClusterHeader] != nil || q.R.Header[extension.FollowsHeader] != nil:
		return record.Hash(q.Header("Authorization")) ^ record.Hash(q.R.RequestURI)
	}
	return 0
}
