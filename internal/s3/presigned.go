package s3

import (
	"slices"

	"baton.example/baton/client/shared/sigv4"
)

// accessKey returns the one that the request seems to name.
func (q *request) accessKey() string {
	if q.form != nil {
		return sigv4.FormAccessKey(q.form.fields)
	}
	return sigv4.AccessKey(q.r.Header, q.query)
}

// verifyAsItIs checks the request's signature, in whichever form it comes.
func (q *request) verifyAsItIs(keyring *sigv4.Keyring) (err error) {
	switch {
	case q.form != nil:
		if q.payload, err = keyring.VerifyForm(q.form.fields); err == nil {
			err = q.adoptForm()
		}
	case q.key != "" && sigv4.IsLegacyURL(q.r.Header, q.query):
		// A legacy URL does not sign a listing's prefix, so its holder could remove the prefix and list everything.
		q.query, err = keyring.VerifyLegacyURL(q.r, q.query, q.host.bucket, q.signatureTime())
		return err
	default:
		q.payload, err = keyring.Verify(q.r, q.query, q.signatureTime())
		q.dropBlindChecksum()
	}
	if err == nil && !q.takesRegion(q.payload.Region) {
		return badRequest("AuthorizationHeaderMalformed", "The region '"+q.payload.Region+"' is wrong; expecting '"+q.region()+"'.")
	}
	return err
}

// dropBlindChecksum removes what the JavaScript SDK puts in every upload URL by default: the CRC32 of the body that it
// has not been given, which is that of no bytes. Any other checksum in a URL is the signer's choice, and is checked.
func (q *request) dropBlindChecksum() {
	sum, algorithm := sigv4.Param{Name: "x-amz-checksum-crc32", Value: "AAAAAA=="}, sigv4.Param{Name: "x-amz-sdk-checksum-algorithm", Value: "CRC32"}
	if slices.Contains(q.query, sum) && slices.Contains(q.query, algorithm) {
		q.query = slices.DeleteFunc(q.query, func(p sigv4.Param) bool { return p == sum || p == algorithm })
	}
}
