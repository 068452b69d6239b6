package s3

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/server/coord"
)

// A form and a DeleteObjects name their keys in the body. So the request for their reservation has a body too:
// the start of the form, or the whole list of keys.

// maxDeletionToken leaves room for the rest of a request's header. A thousand keys take about half of it.
const maxDeletionToken = maxHeaderBytes * 3 / 4

func (q *request) reserveByBody() error {
	switch {
	case q.r.Header[extension.ReservationHeader] != nil:
		return q.confirmToken()
	case q.form != nil:
		q.key = q.form.fields.Get("Key")
		return q.reserve()
	case !q.query.Has(extension.DeleteParam):
		return notImplemented("this reservation")
	case q.r.ContentLength == 0:
		return q.respond(http.StatusOK) // a gateway asks so whether the body is worth holding
	}
	return q.withDeletion(q.reserveDeletion)
}

// reserveDeletion reserves a ballot for each key of a DeleteObjects, and answers with one token for them all.
// A removal by id is safe to repeat, so it gets no ballot. Its Base is that id if the version is a delete marker.
func (q *request) reserveDeletion(order deleteRequest) error {
	if !q.mayReserveAll(order.Objects) {
		return notImplemented("the reservation of a DeleteObjects with conditions, or with these versions")
	}
	var groups [][]int
	for _, ofKey := range byKey(order.Objects) {
		var writes []int
		for _, i := range ofKey {
			if !order.Objects[i].byID() {
				writes = append(writes, i)
			} else if !order.Quiet {
				groups = append(groups, []int{i})
			}
		}
		if writes != nil {
			groups = append(groups, writes)
		}
	}
	reserving, err := q.awaitReserving(groups)
	if err != nil {
		return err
	}
	reservations := make([]coord.Reservation, len(order.Objects))
	err = reserving.run(func(places []int) error {
		key := order.Objects[places[0]].Key
		if refused := q.checkDeleted(key) != nil; refused {
			return nil
		}
		if file := order.Objects[places[0]]; file.byID() {
			marker, err := q.isMarker(key, file.VersionID)
			if marker {
				reservations[places[0]].Base = file.plainID()
			}
			return err
		}
		// Each delete of the key needs an id of its own, or it would take another's work for its earlier attempt's.
		// One announcement serves them all, since later writes count past its counter.
		reserved, err := q.Backend.Reserve(q.caller, q.bucket, key)
		for _, i := range places {
			reservations[i] = reserved
			reserved.Ballot.Write++
			if err == nil && order.Objects[i].VersionID == nullVersion && !order.Quiet {
				err = q.noteNullMarker(key, &reservations[i])
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	var packed bytes.Buffer
	packer, _ := flate.NewWriter(&packed, flate.DefaultCompression) // the level is valid
	if err := errors.Join(binary.Write(packer, binary.BigEndian, reservations), packer.Close()); err != nil {
		return err
	}
	token := q.seal(forDeletion, deletionScope(order.Objects), packed.Bytes())
	if len(token) > maxDeletionToken {
		return notImplemented("so large a reservation")
	}
	q.tellTime()
	q.set(extension.ReservationHeader, token)
	return q.respond(http.StatusOK)
}

// nullMarker is the Base.Write of a reservation for the removal of a null version that is a delete marker.
const nullMarker = 1

func (q *request) noteNullMarker(key string, r *coord.Reservation) error {
	marker, err := q.isMarker(key, nullVersion)
	if marker {
		r.Base.Write = nullMarker
	}
	return err
}

// mayReserveAll is false for a key that has both a removal of a version, even of null, and a plain delete, whose ballot that would pass.
func (q *request) mayReserveAll(files []keyToDelete) bool {
	plain := map[string]bool{}
	for _, file := range files {
		plain[file.Key] = plain[file.Key] || file.VersionID == ""
	}
	// Without that header, the sender would get a doubt for each removal that is refused.
	understood := q.r.Header[extension.SoleHeader] != nil
	return !slices.ContainsFunc(files, func(file keyToDelete) bool {
		return file.ETag != nil || file.byID() && !understood || file.VersionID != "" && plain[file.Key]
	})
}

// awaitReserving waits only briefly for a gateway, which has no use for a late reservation. Told that there is none,
// it sends the call with its date.
func (q *request) awaitReserving(keys [][]int) (*fanOut, error) {
	if q.r.Header[extension.SignedAsHeader] == nil {
		return q.awaitFanOut(q.limits.keys.looks, keys, q.limits.admission)
	}
	reserving, err := q.awaitFanOut(q.limits.keys.looks, keys, coord.Lenient)
	if err != nil {
		return nil, notImplemented("a reservation behind so many others")
	}
	return reserving, nil
}

func deletionScope(files []keyToDelete) string {
	var scope []byte
	for _, file := range files {
		scope = fmt.Appendf(scope, "\xff%q %q %t", file.Key, file.VersionID, file.ETag != nil)
	}
	return string(scope)
}

// deletionsReserved returns the reservation of each key of a DeleteObjects, or nil if the request has no token.
func (q *request) deletionsReserved(files []keyToDelete) ([]coord.Reservation, error) {
	if q.r.Header[extension.ReservationHeader] == nil {
		return nil, nil
	}
	packed, ok := q.unseal(forDeletion, deletionScope(files), q.header(extension.ReservationHeader))
	if !ok {
		return nil, coord.ErrReservationExpired // as it has if the cluster's secret has been rotated
	}
	reservations := make([]coord.Reservation, len(files))
	return reservations, binary.Read(flate.NewReader(bytes.NewReader(packed)), binary.BigEndian, reservations)
}
