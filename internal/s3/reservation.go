package s3

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// token is what a client is given for a reservation. It is sent in base64: its format (1 byte), its fields in order
// (big-endian), and an HMAC-SHA256 of those bytes and of the write that it is for, under each reservation key.
// A tag of each of those keys follows.
// A change to the fields needs a new format.
type token struct {
	coord.Reservation
	// Source pins the file that a copy reads, so that all its attempts write the same.
	// Of a removal, it is not zero if the version is a delete marker, so that all its attempts answer the same.
	Source record.Ballot
}

const (
	wholeFormat = 3
	// namedFormat is wholeFormat for a gateway, all of whose attempts have the name that an SDK gave the call.
	namedFormat = 4

	keyTagBytes = 8
)

// tokenScope says what kind of write a request is, or is the reservation of. It is empty for a plain PUT or DELETE.
func (q *request) tokenScope() string {
	match, noneMatch := q.r.Header["If-Match"], q.r.Header["If-None-Match"]
	if match == nil && noneMatch == nil && q.source == nil && !q.query.Has(uploadIDParam) && !q.query.Has(uploadsParam) {
		return ""
	}
	// No key has the first byte.
	return fmt.Sprintf("\xff%q %q %q %t %q %q", match, noneMatch, q.header(copySourceHeader),
		q.query.Has(uploadsParam), q.query.Get(uploadIDParam), q.query.Get(partNumberParam))
}

func (q *request) reserve() error {
	if q.r.Header[extension.ReservationHeader] != nil {
		return q.confirmToken()
	}
	if q.abandoned() {
		return coord.ErrAbandoned // conditional writes would wait for its ballot
	}
	scope, size := q.tokenScope(), q.clientsBytes()
	var t token
	var err error
	if t.Reservation, err = q.reserveWrite(); errors.Is(err, errBusyKey) {
		return q.confirmRepeatable()
	} else if err != nil {
		return q.finalIfCondition(err)
	}
	if q.source != nil {
		file, err := q.Backend.Read(q.caller,
			object.Read{Bucket: q.source.bucket, Key: q.source.key, Version: q.source.version})
		if err != nil {
			return err
		}
		t.Source, size = pinOf(&file.Record), file.Size
		q.set(extension.SourceSizeHeader, strconv.FormatInt(file.Size, 10))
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
		return notImplemented("the reservation of a large write beside conditional ones")
	}
	tokenFormat := byte(wholeFormat)
	if q.r.Header[extension.SignedAsHeader] != nil {
		tokenFormat = namedFormat
	}
	fields, err := binary.Append([]byte{tokenFormat}, binary.BigEndian, t)
	if err != nil {
		return err
	}
	signed := fields
	for _, key := range q.reservationKeys {
		signed = append(signed, q.tokenMAC(key, fields, scope)...)
	}
	for _, key := range q.reservationKeys {
		signed = append(signed, keyTag(key)...)
	}
	q.offerTail(scope)
	q.tellTime()
	q.set(extension.ReservationHeader, base64.RawURLEncoding.EncodeToString(signed))
	return q.respond(http.StatusOK)
}

// removesMarker reports whether the request reserves the removal of a version that is a delete marker.
func (q *request) removesMarker() (bool, error) {
	if q.source != nil {
		return false, nil
	}
	return q.isMarker(q.key, q.query.Get(versionParam))
}

// isMarker reports whether some text is the id of a delete marker of a key.
func (q *request) isMarker(key, id string) (bool, error) {
	version, named := record.ParseVersionRef(id)
	if !named || version.IsZero() {
		return false, nil
	}
	_, err := q.Backend.Read(q.caller, object.Read{Bucket: q.bucket, Key: key, Version: version})
	if errors.Is(err, coord.ErrUnavailable) {
		return false, err
	}
	_, marker := errors.AsType[*object.MarkerError](err)
	return marker, nil
}

// reservedMarker reports whether the reservation of a removal has found a delete marker.
func (q *request) reservedMarker() bool {
	t, _ := q.token() // newWrite has refused a bad one
	return t != nil && !t.Source.IsZero()
}

// confirmToken gives a write that has a reservation the same one back. A gateway asks so for the Go client's writes.
func (q *request) confirmToken() error {
	q.set(extension.ReservationHeader, q.header(extension.ReservationHeader))
	return q.respond(http.StatusOK)
}

// reserveWrite picks the kind of reservation. A Complete and a copy onto itself are conditional writes, whatever their headers say.
func (q *request) reserveWrite() (none coord.Reservation, _ error) {
	if q.query.Has(partNumberParam) {
		number, err := q.partNumber()
		if err != nil {
			return none, err
		}
		return q.Backend.Reserve(q.caller, q.bucket, q.upload().PartName(record.Part{Number: number}))
	}
	switch condition, err := q.writeCondition(); {
	case err != nil:
		return none, err
	case q.query.Has(uploadsParam):
		return q.Backend.Reserve(q.caller, q.bucket, record.Upload{File: q.key}.Name()) // the upload takes its id from the reservation
	case q.query.Has(uploadIDParam):
		return q.Backend.ReserveSwap(q.caller, q.bucket, q.key, q.refuseBusyKey) // one that is repeated succeeds, though its condition no longer holds
	case condition != nil && q.query.Has(versionParam):
		return q.Backend.ReserveSwap(q.caller, q.bucket, q.key, nil) // the condition is on that version, and not on the head
	case condition != nil, q.source != nil && q.copiesOntoItself():
		return q.Backend.ReserveSwap(q.caller, q.bucket, q.key, condition)
	}
	return q.Backend.Reserve(q.caller, q.bucket, q.key)
}

func (q *request) tokenMAC(key, fields []byte, scope string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(fields)
	mac.Write([]byte(q.bucket + "/" + q.key + scope))
	return mac.Sum(nil)
}

// keyTag names a reservation key, and reveals nothing of it.
func keyTag(key []byte) []byte { return hmac.New(sha256.New, key).Sum(nil)[:keyTagBytes] }

// splitProofs parts a token's MACs from its tags. retired says that it has tags, and none of a key that this server has.
func (q *request) splitProofs(proofs []byte) (macs []byte, retired bool) {
	keys := len(proofs) / (sha256.Size + keyTagBytes)
	if keys == 0 || len(proofs) != keys*(sha256.Size+keyTagBytes) {
		return nil, false
	}
	macs, tags := proofs[:keys*sha256.Size], proofs[keys*sha256.Size:]
	return macs, !slices.ContainsFunc(q.reservationKeys, func(key []byte) bool { return bytes.Contains(tags, keyTag(key)) })
}

// vouched reports whether one of the MACs is that of the fields under a key that this server has.
func (q *request) vouched(fields, macs []byte, scope string) bool {
	for _, key := range q.reservationKeys {
		want := q.tokenMAC(key, fields, scope)
		for mac := range slices.Chunk(macs, sha256.Size) {
			if hmac.Equal(mac, want) {
				return len(macs) == sha256.Size || len(macs) == 2*sha256.Size
			}
		}
	}
	return false
}

// token returns the request's token, or nil if it has none.
func (q *request) token() (*token, error) {
	if q.r.Header[extension.ReservationHeader] == nil {
		return nil, nil
	}
	t := new(token)
	raw, err := base64.RawURLEncoding.DecodeString(q.header(extension.ReservationHeader))
	n := 1 + binary.Size(t)
	macs, retired := q.splitProofs(raw[min(n, len(raw)):])
	if err == nil && retired {
		return nil, coord.ErrReservationExpired // the cluster's secret has been rotated
	}
	if err != nil || len(raw) < n || raw[0] > namedFormat || !q.vouched(raw[:n], macs, q.tokenScope()) {
		return nil, invalidArgument("The reservation is not one that this cluster gave out for this write.")
	}
	_, err = binary.Decode(raw[1:n], binary.BigEndian, t)
	return t, err
}

// attemptsMayDiffer reports whether the request may share its reservation with others that an SDK has named otherwise.
func (q *request) attemptsMayDiffer() bool {
	raw, _ := base64.RawURLEncoding.DecodeString(q.header(extension.ReservationHeader)) // token refuses a bad one
	return len(raw) > 0 && raw[0] != namedFormat && q.r.Header[extension.OnceHeader] == nil
}

// reservation returns the request's reservation, or nil if it has none.
func (q *request) reservation() (*coord.Reservation, error) {
	t, err := q.token()
	if t == nil {
		return nil, err
	}
	return &t.Reservation, err
}

// reservationOfFile returns the request's reservation either as one that several attempts share, or as that of the only one.
func (q *request) reservationOfFile() (shared, once *coord.Reservation, _ error) {
	r, err := q.reservation()
	if q.r.Header[extension.OnceHeader] != nil {
		return nil, r, err
	}
	return r, nil, err
}
