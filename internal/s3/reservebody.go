package s3

import (
	"fmt"
	"net/http"
	"slices"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/server/coord"
)

// A form and a DeleteObjects name their keys in the body. So the request for their reservation has a body too:
// the start of the form, or the whole list of keys.

func (q *request) reserveByBody() error {
	switch {
	case q.R.Header[extension.ReservationHeader] != nil:
		return q.confirmToken()
	case q.claim.Form != nil:
		q.Key = q.claim.Form.Fields.Get("Key")
		return q.reserve()
	case !q.Query.Has(extension.DeleteParam):
		return s3err.NotImplemented("this reservation")
	case q.R.ContentLength == 0:
		return q.respond(http.StatusOK) // a gateway asks so whether the body is worth holding
	}
	return q.withDeletion(q.reserveDeletion)
}

// reserveDeletion reserves a ballot for each key of a DeleteObjects, and answers with one token for them all.
// A removal by id is safe to repeat, so it gets no ballot. Its Base is that id if the version is a delete marker.
func (q *request) reserveDeletion(order deleteRequest) error {
	if !q.mayReserveAll(order.Objects) {
		return s3err.NotImplemented("the reservation of a DeleteObjects with conditions, or with these versions")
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
	reserving, err := q.awaitReserving(q.paged(order.Objects, groups))
	if err != nil {
		return err
	}
	reservations := make([]coord.Reservation, len(order.Objects))
	err = reserving.run(func(page []int) error {
		reserved, err := q.Backend.ReserveDeletes(q.caller, q.Bucket, keysAt(order.Objects, page))
		for n, i := range page {
			reservations[i] = reserved[n]
		}
		return err
	}, func(places []int) error {
		key := order.Objects[places[0]].Key
		if refused := q.checkDeleted(order.Objects[places[0]]) != nil; refused {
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
		reserved, err := q.Backend.Reserve(q.caller, q.Bucket, key)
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
	if err := q.ext.IssueDeletions(&q.Exchange, deletionScope(order.Objects), reservations); err != nil {
		return err
	}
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
	understood := q.R.Header[extension.SoleHeader] != nil
	return !slices.ContainsFunc(files, func(file keyToDelete) bool {
		return file.ETag != nil || file.byID() && !understood || file.VersionID != "" && plain[file.Key]
	})
}

// awaitReserving waits only briefly for a gateway, which has no use for a late reservation. Told that there is none,
// it sends the call with its date.
func (q *request) awaitReserving(keys batch) (*fanOut, error) {
	if q.R.Header[extension.SignedAsHeader] == nil {
		return q.awaitFanOut(q.pools.looks, keys, q.limits.Admission)
	}
	reserving, err := q.awaitFanOut(q.pools.looks, keys, coord.Lenient)
	if err != nil {
		return nil, s3err.NotImplemented("a reservation behind so many others")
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
	if q.R.Header[extension.ReservationHeader] == nil {
		return nil, nil
	}
	return q.ext.Deletions(&q.Exchange, deletionScope(files), len(files))
}
