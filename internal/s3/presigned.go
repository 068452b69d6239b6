package s3

import (
	"slices"

	"baton.example/baton/client/shared/sigv4"
)

// verify checks the request's signature, in whichever form it comes.
func (q *request) verify(keyring *sigv4.Keyring) (err error) {
	// A legacy URL does not sign a listing's prefix, so its holder could remove the prefix and list everything.
	if q.key != "" && sigv4.IsLegacyURL(q.r.Header, q.query) {
		q.query, err = keyring.VerifyLegacyURL(q.r, q.query, q.host.bucket, q.Now())
		return err
	}
	q.payload, err = keyring.Verify(q.r, q.query, q.Now())
	q.dropBlindChecksum()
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
