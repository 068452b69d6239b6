package s3

import (
	"crypto/sha256"
	"encoding/base64"
	"strings"
)

// purpose is the first byte under a seal's MAC. No token's format is among these, so neither passes for the other.
type purpose byte

const (
	forDeletion purpose = 0x80 + iota
	forTicket
	forCopy
	forAdmission
)

func (p purpose) digest(content []byte) []byte {
	sum := sha256.Sum256(content)
	return append([]byte{byte(p)}, sum[:]...)
}

// seal returns text from which any server gets the content back, in a request to the same bucket and key.
func (q *request) seal(p purpose, scope string, content []byte) string {
	var macs []byte
	for _, key := range q.reservationKeys {
		macs = append(macs, q.tokenMAC(key, p.digest(content), scope)...)
	}
	return base64.RawURLEncoding.EncodeToString(content) + "." + base64.RawURLEncoding.EncodeToString(macs)
}

// unseal undoes seal. It reports false for text that this cluster has not sealed with that purpose and scope.
func (q *request) unseal(p purpose, scope, text string) ([]byte, bool) {
	first, second, _ := strings.Cut(text, ".")
	content, contentErr := base64.RawURLEncoding.DecodeString(first)
	macs, macsErr := base64.RawURLEncoding.DecodeString(second)
	return content, contentErr == nil && macsErr == nil && q.vouched(p.digest(content), macs, scope)
}
