// Package sealed protects the state that a server hands to a client, and that any server must take back unforged:
// reservations, tickets, passes, admissions and checkpoints.
package sealed

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"strings"
)

// Keys are the cluster's reservation key, and the next one too while its secret is being rotated.
type Keys [][]byte

// About is the request that some text is good for.
type About struct{ Bucket, Key, Scope string }

func (a About) mac(key, fields []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(fields)
	mac.Write([]byte(a.Bucket + "/" + a.Key + a.Scope))
	return mac.Sum(nil)
}

// Purpose is the first byte under a seal's MAC. No token's format is among these, so neither passes for the other.
type Purpose byte

// The purposes.
const (
	ForDeletion Purpose = 0x80 + iota
	ForTicket
	ForCopy
	ForAdmission
	ForPass
)

func (p Purpose) digest(content []byte) []byte {
	sum := sha256.Sum256(content)
	return append([]byte{byte(p)}, sum[:]...)
}

// Seal returns text from which any server gets the content back.
func (k Keys) Seal(p Purpose, about About, content []byte) string {
	var macs []byte
	for _, key := range k {
		macs = append(macs, about.mac(key, p.digest(content))...)
	}
	return base64.RawURLEncoding.EncodeToString(content) + "." + base64.RawURLEncoding.EncodeToString(macs)
}

// Unseal undoes Seal. It reports false for text that this cluster has not sealed for that purpose and request.
func (k Keys) Unseal(p Purpose, about About, text string) ([]byte, bool) {
	first, second, _ := strings.Cut(text, ".")
	content, contentErr := base64.RawURLEncoding.DecodeString(first)
	macs, macsErr := base64.RawURLEncoding.DecodeString(second)
	return content, contentErr == nil && macsErr == nil && k.vouched(p.digest(content), macs, about)
}

// TagBytes is the length of a key's tag.
const TagBytes = 8

// Prove appends to a token's fields an HMAC-SHA256 under each key, and then a tag of each key.
func (k Keys) Prove(about About, fields []byte) []byte {
	signed := fields
	for _, key := range k {
		signed = append(signed, about.mac(key, fields)...)
	}
	for _, key := range k {
		signed = append(signed, keyTag(key)...)
	}
	return signed
}

// Check judges what Prove has appended. retired says that it is under no key that this server has.
func (k Keys) Check(about About, fields, proofs []byte) (ok, retired bool) {
	macs, retired := k.splitProofs(proofs)
	return !retired && k.vouched(fields, macs, about), retired
}

// keyTag names a reservation key, and reveals nothing of it.
func keyTag(key []byte) []byte { return hmac.New(sha256.New, key).Sum(nil)[:TagBytes] }

// splitProofs parts a token's MACs from its tags. retired says that it has tags, and none of a key that this server has.
func (k Keys) splitProofs(proofs []byte) (macs []byte, retired bool) {
	keys := len(proofs) / (sha256.Size + TagBytes)
	if keys == 0 || len(proofs) != keys*(sha256.Size+TagBytes) {
		return nil, false
	}
	macs, tags := proofs[:keys*sha256.Size], proofs[keys*sha256.Size:]
	return macs, !slices.ContainsFunc(k, func(key []byte) bool { return bytes.Contains(tags, keyTag(key)) })
}

// vouched reports whether one of the MACs is that of the fields under a key that this server has.
func (k Keys) vouched(fields, macs []byte, about About) bool {
	for _, key := range k {
		want := about.mac(key, fields)
		for mac := range slices.Chunk(macs, sha256.Size) {
			if hmac.Equal(mac, want) {
				return len(macs) == sha256.Size || len(macs) == 2*sha256.Size
			}
		}
	}
	return false
}
