package ext

import (
	"bytes"
	"compress/flate"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/sealed"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/s3/transport"
	"baton.example/baton/internal/server/coord"
)

// Token is what a client is given for a reservation. It is sent in base64: its format (1 byte), its fields in order
// (big-endian), and an HMAC-SHA256 of those bytes and of the write that it is for, under each reservation key.
// A tag of each of those keys follows.
// A change to the fields needs a new format.
type Token struct {
	coord.Reservation
	// Source pins the file that a copy reads, so that all its attempts write the same.
	// Of a removal, it is not zero if the version is a delete marker, so that all its attempts answer the same.
	Source record.Ballot
}

const (
	wholeFormat = 3
	// namedFormat is wholeFormat for a gateway, all of whose attempts have the name that an SDK gave the call.
	namedFormat = 4
)

// tokenScope says what kind of write a request is, or is the reservation of. It is empty for a plain PUT or DELETE.
func tokenScope(x *transport.Exchange) string {
	match, noneMatch := x.R.Header["If-Match"], x.R.Header["If-None-Match"]
	if match == nil && noneMatch == nil && x.R.Header[spec.CopySourceHeader] == nil && !x.Query.Has(spec.UploadIDParam) && !x.Query.Has(spec.UploadsParam) {
		return ""
	}
	// No key has the first byte.
	return fmt.Sprintf("\xff%q %q %q %t %q %q", match, noneMatch, x.Header(spec.CopySourceHeader),
		x.Query.Has(spec.UploadsParam), x.Query.Get(spec.UploadIDParam), x.Query.Get(spec.PartNumberParam))
}

// Issue puts a token into the answer, with the tail that its write may have and a date.
func (s *Service) Issue(x *transport.Exchange, t Token) {
	tokenFormat, scope := byte(wholeFormat), tokenScope(x)
	if x.R.Header[extension.SignedAsHeader] != nil {
		tokenFormat = namedFormat
	}
	fields, _ := binary.Append([]byte{tokenFormat}, binary.BigEndian, t) // it has a fixed size
	offerTail(x, scope)
	s.TellTime(x)
	x.Set(extension.ReservationHeader, base64.RawURLEncoding.EncodeToString(s.Keys.Prove(about(x, scope), fields)))
}

// Token returns the request's token, or nil if it has none.
func (s *Service) Token(x *transport.Exchange) (*Token, error) {
	if x.R.Header[extension.ReservationHeader] == nil {
		return nil, nil
	}
	t := new(Token)
	raw, err := base64.RawURLEncoding.DecodeString(x.Header(extension.ReservationHeader))
	n := min(1+binary.Size(t), len(raw))
	ok, retired := s.Keys.Check(about(x, tokenScope(x)), raw[:n], raw[n:])
	if err == nil && retired {
		return nil, coord.ErrReservationExpired // the cluster's secret has been rotated
	}
	if err != nil || !ok || raw[0] > namedFormat {
		return nil, s3err.InvalidArgument("The reservation is not one that this cluster gave out for this write.")
	}
	_, err = binary.Decode(raw[1:n], binary.BigEndian, t)
	return t, err
}

// AttemptsMayDiffer reports whether the request may share its reservation with others that an SDK has named otherwise.
func AttemptsMayDiffer(x *transport.Exchange) bool {
	raw, _ := base64.RawURLEncoding.DecodeString(x.Header(extension.ReservationHeader)) // token refuses a bad one
	return len(raw) > 0 && raw[0] != namedFormat && x.R.Header[extension.OnceHeader] == nil
}

// Reservation returns the request's reservation, or nil if it has none.
func (s *Service) Reservation(x *transport.Exchange) (*coord.Reservation, error) {
	t, err := s.Token(x)
	if t == nil {
		return nil, err
	}
	return &t.Reservation, err
}

// ReservationOfFile returns the request's reservation either as one that several attempts share, or as that of the only one.
func (s *Service) ReservationOfFile(x *transport.Exchange) (shared, once *coord.Reservation, _ error) {
	r, err := s.Reservation(x)
	if x.R.Header[extension.OnceHeader] != nil {
		return nil, r, err
	}
	return r, nil, err
}

// maxDeletionToken leaves room for the rest of a request's header. A thousand keys take about half of it.
const maxDeletionToken = spec.MaxHeaderBytes * 3 / 4

// IssueDeletions puts into the answer one token for all the keys of a DeleteObjects, which scope must spell out.
func (s *Service) IssueDeletions(x *transport.Exchange, scope string, reservations []coord.Reservation) error {
	var packed bytes.Buffer
	packer, _ := flate.NewWriter(&packed, flate.DefaultCompression) // the level is valid
	if err := errors.Join(binary.Write(packer, binary.BigEndian, reservations), packer.Close()); err != nil {
		return err
	}
	token := s.Keys.Seal(sealed.ForDeletion, about(x, scope), packed.Bytes())
	if len(token) > maxDeletionToken {
		return s3err.NotImplemented("so large a reservation")
	}
	s.TellTime(x)
	x.Set(extension.ReservationHeader, token)
	return nil
}

// Deletions returns what IssueDeletions was given for so many keys.
func (s *Service) Deletions(x *transport.Exchange, scope string, keys int) ([]coord.Reservation, error) {
	packed, ok := s.Keys.Unseal(sealed.ForDeletion, about(x, scope), x.Header(extension.ReservationHeader))
	if !ok {
		return nil, coord.ErrReservationExpired // as it has if the cluster's secret has been rotated
	}
	reservations := make([]coord.Reservation, keys)
	return reservations, binary.Read(flate.NewReader(bytes.NewReader(packed)), binary.BigEndian, reservations)
}

// IssueSlot puts into the answer the reservation of a standby's worker.
func (s *Service) IssueSlot(x *transport.Exchange, r coord.Reservation) {
	fields, _ := binary.Append(nil, binary.BigEndian, r) // it has a fixed size
	x.Set(extension.ReservationHeader, s.Keys.Seal(sealed.ForCopy, about(x, ""), fields))
}

// Slot returns the reservation that IssueSlot has given out.
func (s *Service) Slot(x *transport.Exchange) (*coord.Reservation, error) {
	fields, ok := s.Keys.Unseal(sealed.ForCopy, about(x, ""), x.Header(extension.ReservationHeader))
	r := new(coord.Reservation)
	if _, err := binary.Decode(fields, binary.BigEndian, r); err != nil || !ok {
		return nil, coord.ErrReservationExpired // the cluster's secret may have been rotated
	}
	return r, nil
}
