package s3

import (
	"fmt"
	"time"

	"baton.example/baton/client/shared/extension"
)

// A server checks a signature's time once, when the upload begins. A gateway may have to send the upload again, hours
// later. So its reservation's answer says when the signature was good, for that call of that gateway alone.

// admissionLife bounds how long a gateway can use a signature that has expired.
const admissionLife = 24 * time.Hour

func (q *request) admissionScope() string {
	return fmt.Sprintf("\xff%s %d %q", q.sender.gateway, q.sender.Call, q.claimed) // no key has the first byte
}

// giveAdmission follows a signature that has been verified.
func (q *request) giveAdmission() {
	if q.gatewayReserves() && q.r.Header[extension.AdmittedHeader] == nil {
		now, _ := q.Now().MarshalBinary() // its zone is a real one
		q.set(extension.AdmittedHeader, q.seal(forAdmission, q.admissionScope(), now))
	}
}

// signatureTime returns the instant at which the request's signature must be good.
func (q *request) signatureTime() time.Time {
	now := q.Now()
	if q.sender.gateway == "" || q.r.Header[extension.AdmittedHeader] == nil {
		return now
	}
	content, ok := q.unseal(forAdmission, q.admissionScope(), q.header(extension.AdmittedHeader))
	var admitted time.Time
	if ok && admitted.UnmarshalBinary(content) == nil && now.Sub(admitted) < admissionLife {
		return admitted
	}
	return now
}
