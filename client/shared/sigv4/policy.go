package sigv4

import (
	"crypto/hmac"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"net/http"
	"strings"
	"time"
)

// A browser's upload form is signed through its policy, a field that says what the other fields may hold.
// Field names ignore case, so these functions take the fields as a header.

// FormAccessKey returns the access key that a form seems to name. Like AccessKey, it only picks the keyring.
func FormAccessKey(fields http.Header) string {
	if fields[algorithmParam] == nil {
		return fields.Get(legacyKeyParam)
	}
	key, _ := splitCredential(fields.Get(credentialParam))
	return key
}

// VerifyForm checks that the keyring signed a form's policy, with Signature Version 4 or 2. Holding the form to that policy,
// and so its expiry, is left to the caller. Every error is an *Error.
func (k *Keyring) VerifyForm(fields http.Header) (Payload, error) {
	policy, legacy := []byte(fields.Get("Policy")), fields[algorithmParam] == nil
	switch {
	case len(policy) == 0 && FormAccessKey(fields) == "":
		return Payload{}, &Error{"AccessDenied", "The form is not signed."}
	case len(policy) == 0, legacy && fields[legacySignatureParam] == nil, !legacy && fields[signatureParam] == nil:
		return Payload{}, &Error{"InvalidArgument", "A form needs its policy and signature before its file."}
	case FormAccessKey(fields) != k.credentials.AccessKey:
		return Payload{}, UnknownKey()
	case legacy: // boto3's default
		mac := hmac.New(sha1.New, []byte(k.credentials.SecretKey))
		mac.Write(policy)
		if !hmac.Equal(base64.StdEncoding.AppendEncode(nil, mac.Sum(nil)), []byte(fields.Get(legacySignatureParam))) {
			return Payload{}, mismatch()
		}
		return Payload{Region: Region}, nil
	}
	stamp := fields.Get(dateHeader)
	signedAt, err := time.Parse(timeFormat, stamp)
	if err != nil || fields.Get(algorithmParam) != algorithm {
		return Payload{}, &Error{"InvalidArgument", "A form needs a valid x-amz-date, and the x-amz-algorithm " + algorithm + "."}
	}
	_, scope := splitCredential(fields.Get(credentialParam))
	region, ok := regionOf(strings.TrimSuffix(scope, "/"), stamp, forS3)
	if !ok {
		return Payload{}, &Error{"InvalidArgument", wrongScope(stamp, forS3)}
	}
	mac := hmac.New(sha256.New, k.keyFor(signedAt, region, forS3).secret)
	mac.Write(policy)
	if !hmac.Equal(hex.AppendEncode(nil, mac.Sum(nil)), []byte(fields.Get(signatureParam))) {
		return Payload{}, mismatch()
	}
	return Payload{Region: region}, nil
}
