package s3

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// verify checks the request's signature. A gateway cannot sign, so it asks for a reservation under the signature of the
// write. Only this function sees that write: to the rest of the front end the request is a reservation.
func (q *request) verify(keyring *sigv4.Keyring) (err error) {
	defer func() {
		if err == nil {
			q.giveAdmission()
		}
	}()
	if q.r.Header[extension.SignedAsHeader] == nil {
		return q.verifyAsItIs(keyring)
	}
	signed := q.signedAs()
	reserves := q.r.Method == http.MethodPost && q.form == nil && q.query.Has(extension.ReserveParam)
	writes := slices.Contains([]string{http.MethodPut, http.MethodPost, http.MethodDelete}, signed.Get("method"))
	if !reserves || !writes {
		return invalidArgument(extension.SignedAsHeader + " is for a reservation, and must describe a write.")
	}
	asked, write := q.r, q.r.Clone(q.r.Context())
	write.Method, write.TransferEncoding = signed.Get("method"), signed["transfer-encoding"]
	write.Header["Content-Length"] = signed["content-length"]
	isReserve := func(p sigv4.Param) bool { return p.Name == extension.ReserveParam }

	q.r, q.query = write, slices.DeleteFunc(slices.Clone(q.query), isReserve)
	err = q.verifyAsItIs(keyring)
	q.r, q.query = asked, append(q.query, sigv4.Param{Name: extension.ReserveParam})
	return err
}

// signedAs leaves out what is malformed, so that the signature does not match.
func (q *request) signedAs() url.Values {
	signed, _ := url.ParseQuery(q.header(extension.SignedAsHeader))
	length, err := strconv.ParseInt(signed.Get("content-length"), 10, 64)
	if err == nil && q.r.Header[extension.SharedTailHeader] != nil {
		signed.Set("content-length", strconv.FormatInt(length-extension.TailBytes, 10)) // no signature covers a tail
	}
	return signed
}

// clientsMethod returns the method of the request that the client has sent, which a gateway's reservation lacks.
func (q *request) clientsMethod() string {
	if method := q.signedAs().Get("method"); method != "" {
		return method
	}
	return q.r.Method
}

// clientsBytes returns the size of the write for which a gateway reserves, or 0.
func (q *request) clientsBytes() int64 {
	size, _ := strconv.ParseInt(cmp.Or(q.signedAs().Get("content-length"), q.header("X-Amz-Decoded-Content-Length")), 10, 64)
	return size
}

// autosaveEvery is how long after a conditional write its key is expected to get another.
const autosaveEvery = time.Minute

// wouldStarve reports whether a gateway's write is large, and its key is being saved with conditions. Each such save
// would end the reservation. With none, the write has a pulse, and outlasts them (rule L5). A reservation from after the last
// byte has nothing to outlast.
func (q *request) wouldStarve(size int64) bool {
	if q.r.Header[extension.PlacedHeader] != nil {
		return false
	}
	if size <= record.MaxBlobSize || q.r.Header[extension.SignedAsHeader] == nil || q.query.Has(uploadIDParam) {
		return false
	}
	present, err := q.Backend.Read(q.caller, object.Read{Bucket: q.bucket, Key: q.key})
	return err == nil && len(present.Lineage) > 0 && !present.Blind && q.Now().Sub(modified(&present.Record)) < autosaveEvery
}

// A key is busy if it has had busyWrites within busySpan and busyCommits commits, and the last of them less than
// busyLately ago. A write is dated before its wait in line. A reserved Complete needs a gap of about four commits
// between two writes, so busyCommits has twice that for each gap.
const (
	busyWrites  = 4
	busySpan    = 500 * time.Millisecond
	busyCommits = 8 * (busyWrites - 1)
	busyLately  = 5 * time.Second
)

var errBusyKey = errors.New("the key's next write would end the reservation")

// refuseBusyKey spares a Complete a reservation that would only make it late, if its client can do without one.
// Its attempts take effect once by their claim on the upload.
func (q *request) refuseBusyKey(present *record.Record) error {
	if q.r.Header[extension.MayRepeatHeader] != nil && isBusy(present, q.Now(), q.Backend.CommitTime()) {
		return errBusyKey
	}
	return nil
}

func isBusy(head *record.Record, now time.Time, commit time.Duration) bool {
	if len(head.Lineage) < busyWrites-1 {
		return false
	}
	first, last := time.Unix(0, head.Lineage[busyWrites-2].Date()), time.Unix(0, head.Origin.Date())
	return last.Sub(first) < min(busySpan+busyCommits*commit, busyLately) && now.Sub(last) < busyLately
}

// finalIfCondition marks a gateway's reservation whose condition has failed, so that it serves as the write's answer.
// It cannot for an SDK's retry: the first try may have landed, which only the write's own body can show.
func (q *request) finalIfCondition(err error) error {
	failed := errors.Is(err, object.ErrPrecondition) || errors.Is(err, object.ErrNoSuchKey)
	call := q.call("")
	if failed && q.r.Header[extension.SignedAsHeader] != nil && (call.Name == "" || call.First) {
		return fmt.Errorf("%w: %w", coord.ErrNoAttempt, err)
	}
	return err
}

// reservesRepeatable reports whether a gateway asks to reserve a write that may be sent twice as it is. An upload that
// has been aborted never comes back, and the attempts at a call on a bucket know each other by its name.
func (q *request) reservesRepeatable() bool {
	if q.r.Header[extension.SignedAsHeader] == nil {
		return false
	}
	method := q.clientsMethod()
	return q.key == "" && method != http.MethodPost || method == http.MethodDelete && q.query.Has(uploadIDParam)
}

// confirmRepeatable gives the write the name that its attempts share.
func (q *request) confirmRepeatable() error {
	if q.key == "" && q.clientsMethod() == http.MethodDelete {
		// After this, the config has any bucket of the name that was made before the call.
		if err := q.Backend.HeadBucket(q.caller, q.bucket); err != nil && !errors.Is(err, coord.ErrNoSuchBucket) {
			return err
		}
	}
	q.tellTime()
	q.set(extension.RepeatableHeader, object.NameBucketCall(rand.Text(), q.Backend.Config()))
	return q.respond(http.StatusOK)
}
