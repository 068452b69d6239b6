package s3

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/auth"
	"baton.example/baton/internal/s3/cond"
	"baton.example/baton/internal/s3/ext"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

func (q *request) reserve() error {
	if q.R.Header[extension.ReservationHeader] != nil {
		return q.confirmToken()
	}
	if q.Abandoned() {
		return coord.ErrAbandoned // conditional writes would wait for its ballot
	}
	size := auth.ClientsBytes(&q.Exchange)
	var t ext.Token
	var err error
	q.caller.InLine = func() { q.Set(extension.InLineHeader, "true") }
	switch t.Reservation, err = q.reserveWrite(); {
	case errors.Is(err, errBusyKey):
		return q.confirmRepeatable()
	case errors.Is(err, coord.ErrKeyBusy):
		return fmt.Errorf("%w: %w", coord.ErrNoAttempt, err) // another server would only ask the same owners
	case err != nil:
		return q.finalIfCondition(err)
	}
	if q.source != nil {
		file, err := q.Backend.Read(q.caller,
			object.Read{Bucket: q.source.bucket, Key: q.source.key, Version: q.source.version})
		if err != nil {
			return err
		}
		t.Source, size = pinOf(&file.Record), file.Size
		q.Set(extension.SourceSizeHeader, strconv.FormatInt(file.Size, 10))
		if !q.call("").MayBeRetry() { // or an earlier try may have copied another version
			q.copied = file.Version
			q.setSourceVersion()
		}
	}
	if marker, err := q.removesMarker(); err != nil {
		return err
	} else if marker {
		t.Source = t.Ballot
	}
	if !t.Swap && q.wouldStarve(size) {
		return s3err.NotImplemented("the reservation of a large write beside conditional ones")
	}
	q.ext.Issue(&q.Exchange, t)
	q.suggestPushes()
	return q.respond(http.StatusOK)
}

// removesMarker reports whether the request reserves the removal of a version that is a delete marker.
func (q *request) removesMarker() (bool, error) {
	if q.source != nil {
		return false, nil
	}
	return q.isMarker(q.Key, q.Query.Get(spec.VersionParam))
}

// isMarker reports whether some text is the id of a delete marker of a key.
func (q *request) isMarker(key, id string) (bool, error) {
	version, named := record.ParseVersionRef(id)
	if !named || version.IsZero() {
		return false, nil
	}
	_, err := q.Backend.Read(q.caller, object.Read{Bucket: q.Bucket, Key: key, Version: version})
	if errors.Is(err, coord.ErrUnavailable) {
		return false, err
	}
	_, marker := errors.AsType[*object.MarkerError](err)
	return marker, nil
}

// reservedMarker reports whether the reservation of a removal has found a delete marker.
func (q *request) reservedMarker() bool {
	t, _ := q.ext.Token(&q.Exchange) // newWrite has refused a bad one
	return t != nil && !t.Source.IsZero()
}

// confirmToken gives a write that has a reservation the same one back. A gateway asks so for the Go client's writes.
func (q *request) confirmToken() error {
	q.Set(extension.ReservationHeader, q.Header(extension.ReservationHeader))
	q.suggestPushes()
	return q.respond(http.StatusOK)
}

// reserveWrite picks the kind of reservation. A Complete and a copy onto itself are conditional writes, whatever their headers say.
func (q *request) reserveWrite() (none coord.Reservation, _ error) {
	if q.Query.Has(spec.PartNumberParam) {
		number, err := q.partNumber()
		if err != nil {
			return none, err
		}
		return q.Backend.Reserve(q.caller, q.Bucket, q.upload().PartName(record.Part{Number: number}))
	}
	switch condition, err := cond.OfWrite(&q.Exchange); {
	case err != nil:
		return none, err
	case q.Query.Has(spec.UploadsParam):
		return q.Backend.Reserve(q.caller, q.Bucket, record.Upload{File: q.Key}.Name()) // the upload takes its id from the reservation
	case q.Query.Has(spec.UploadIDParam):
		return q.Backend.ReserveSwap(q.caller, q.Bucket, q.Key, q.refuseBusyKey) // one that is repeated succeeds, though its condition no longer holds
	case condition != nil && q.Query.Has(spec.VersionParam):
		return q.Backend.ReserveSwap(q.caller, q.Bucket, q.Key, nil) // the condition is on that version, and not on the head
	case condition != nil, q.source != nil && q.copiesOntoItself():
		return q.Backend.ReserveSwap(q.caller, q.Bucket, q.Key, condition)
	}
	return q.Backend.Reserve(q.caller, q.Bucket, q.Key)
}

// autosaveEvery is how long after a conditional write its key is expected to get another.
const autosaveEvery = time.Minute

// wouldStarve reports whether a gateway's write is large, and its key is being saved with conditions. Each such save
// would end the reservation. With none, the write holds its turn, and outlasts them. A reservation from after the last
// byte has nothing to outlast.
func (q *request) wouldStarve(size int64) bool {
	if q.R.Header[extension.PlacedHeader] != nil {
		return false
	}
	if size <= record.MaxBlobSize || q.R.Header[extension.SignedAsHeader] == nil || q.Query.Has(spec.UploadIDParam) {
		return false
	}
	present, err := q.Backend.Read(q.caller, object.Read{Bucket: q.Bucket, Key: q.Key})
	return err == nil && len(present.Lineage) > 0 && !present.Blind && q.Now().Sub(cond.Modified(&present.Record)) < autosaveEvery
}

var errBusyKey = errors.New("the key's next write would end the reservation")

// refuseBusyKey spares a Complete a reservation that would only make it late, if its client can do without one.
// Its attempts take effect once by their claim on the upload.
func (q *request) refuseBusyKey(present *record.Record) error {
	if q.R.Header[extension.MayRepeatHeader] != nil && ext.IsBusy(present, q.Now(), q.Backend.CommitTime()) {
		return errBusyKey
	}
	return nil
}

// finalIfCondition marks a gateway's reservation whose condition has failed, so that it serves as the write's answer.
// It cannot for an SDK's retry: the first try may have landed, which only the write's own body can show.
func (q *request) finalIfCondition(err error) error {
	failed := errors.Is(err, object.ErrPrecondition) || errors.Is(err, object.ErrNoSuchKey)
	call := q.call("")
	if failed && q.R.Header[extension.SignedAsHeader] != nil && (call.Name == "" || call.First) {
		return fmt.Errorf("%w: %w", coord.ErrNoAttempt, err)
	}
	return err
}

// reservesRepeatable reports whether a gateway asks to reserve a write that may be sent twice as it is. An upload that
// has been aborted never comes back, and the attempts at a call on a bucket know each other by its name.
func (q *request) reservesRepeatable() bool {
	if q.R.Header[extension.SignedAsHeader] == nil {
		return false
	}
	method := auth.ClientsMethod(&q.Exchange)
	return q.Key == "" && method != http.MethodPost || method == http.MethodDelete && q.Query.Has(spec.UploadIDParam)
}

// confirmRepeatable gives the write the name that its attempts share.
func (q *request) confirmRepeatable() error {
	if q.Key == "" && auth.ClientsMethod(&q.Exchange) == http.MethodDelete {
		// After this, the config has any bucket of the name that was made before the call.
		if err := q.Backend.HeadBucket(q.caller, q.Bucket); err != nil && !errors.Is(err, coord.ErrNoSuchBucket) {
			return err
		}
	}
	q.ext.TellTime(&q.Exchange)
	q.Set(extension.RepeatableHeader, object.NameBucketCall(rand.Text(), q.Backend.Config()))
	return q.respond(http.StatusOK)
}
