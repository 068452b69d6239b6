package s3

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"net/http"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/server/coord"
)

// A token is, in base64: its format (1 byte), the reservation's fields in order (big-endian), and an HMAC-SHA256
// of those bytes and of the bucket and key that it is for. A change to coord.Reservation needs a new format.
const tokenFormat = 1

func (q *request) reserve() error {
	reservation, err := q.Backend.Reserve(q.bucket, q.key)
	if err != nil {
		return err
	}
	fields, err := binary.Append([]byte{tokenFormat}, binary.BigEndian, reservation)
	if err != nil {
		return err
	}
	q.set(extension.ReservationHeader, base64.RawURLEncoding.EncodeToString(append(fields, q.tokenMAC(fields)...)))
	return q.respond(http.StatusOK)
}

func (q *request) tokenMAC(fields []byte) []byte {
	mac := hmac.New(sha256.New, q.ReservationKey)
	mac.Write(fields)
	mac.Write([]byte(q.bucket + "/" + q.key))
	return mac.Sum(nil)
}

func (q *request) openReservation(token string) (*coord.Reservation, error) {
	reservation := new(coord.Reservation)
	n := 1 + binary.Size(reservation)
	raw, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil || len(raw) != n+sha256.Size || raw[0] != tokenFormat || !hmac.Equal(raw[n:], q.tokenMAC(raw[:n])) {
		return nil, invalidArgument("The reservation is not one that this cluster gave out for this key.")
	}
	_, err = binary.Decode(raw[1:n], binary.BigEndian, reservation)
	return reservation, err
}
