package auth

import (
	"fmt"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/s3/sealed"
)

// A server checks a signature's time once, when the upload begins. A gateway may have to send the upload again, hours
// later. So its reservation's answer says when the signature was good, for that call of that gateway alone.

// admissionLife bounds how long a gateway can use a signature that has expired.
const admissionLife = 24 * time.Hour

func (v *verifier) admissionScope() sealed.About {
	scope := fmt.Sprintf("\xff%s %d %q", v.Sender.Gateway, v.Sender.Call, v.AccessKey) // no key has the first byte
	return sealed.About{Bucket: v.Bucket, Key: v.Key, Scope: scope}
}

// giveAdmission follows a signature that has been verified.
func (v *verifier) giveAdmission() {
	if v.Sender.AddsReservation(v.Exchange) && v.R.Header[extension.AdmittedHeader] == nil {
		now, _ := v.Now().MarshalBinary() // its zone is a real one
		v.Set(extension.AdmittedHeader, v.Seals.Seal(sealed.ForAdmission, v.admissionScope(), now))
	}
}

// signatureTime returns the instant at which the request's signature must be good.
func (v *verifier) signatureTime() time.Time {
	now := v.Now()
	if v.Sender.Gateway == "" || v.R.Header[extension.AdmittedHeader] == nil {
		return now
	}
	content, ok := v.Seals.Unseal(sealed.ForAdmission, v.admissionScope(), v.Header(extension.AdmittedHeader))
	var admitted time.Time
	if ok && admitted.UnmarshalBinary(content) == nil && now.Sub(admitted) < admissionLife {
		return admitted
	}
	return now
}
