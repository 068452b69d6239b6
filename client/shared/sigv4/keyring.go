// Package sigv4 makes and checks AWS Signature Version 4 as S3 uses it: in headers, in presigned URLs,
// and on the chunks of a streamed body.
package sigv4

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/client/shared/concat"
)

// Region is the one that Sign names. Verify takes any.
const Region = "us-east-1"

// TokenHeader carries a session's token. It is also the name of the parameter in a URL, and of the field in a form.
const TokenHeader = "X-Amz-Security-Token"

// A credential's scope ends with its service.
const forS3, forSTS = "/s3/aws4_request", "/sts/aws4_request"

const (
	algorithm  = "AWS4-HMAC-SHA256"
	timeFormat = "20060102T150405Z"
	dayLength  = len("20060102")
	maxRegion  = 64

	dateHeader    = "X-Amz-Date"
	payloadHeader = "X-Amz-Content-Sha256"
)

// Credentials are an access key and its secret.
type Credentials struct{ AccessKey, SecretKey string }

// Keyring signs and verifies with one pair of credentials. It is safe for concurrent use.
type Keyring struct {
	credentials Credentials
	signers     *sync.Pool // of *signer
	// days caches signing keys by day number. It has more slots than there are days on which a valid request can have been signed.
	// Callers that share a key and differ in region only cost deriving it again.
	days [16]atomic.Pointer[dayKey]
}

// NewKeyring returns a keyring for the credentials.
func NewKeyring(c Credentials) *Keyring {
	return &Keyring{credentials: c, signers: &sync.Pool{New: func() any { return new(signer) }}}
}

// With returns a keyring for other credentials that shares this one's scratch space. A pool for each of many thousand
// keys would cost more memory than the keys, and be empty whenever it was needed.
func (k *Keyring) With(c Credentials) *Keyring { return &Keyring{credentials: c, signers: k.signers} }

// dayKey is the signing key of one day, region and service.
type dayKey struct {
	day     int64
	region  string
	service string
	secret  []byte
	signers *sync.Pool
}

// signer is a keyed MAC with its scratch space. Reusing both keeps signing free of allocations.
type signer struct {
	key *dayKey
	mac hash.Hash
	buf []byte
}

// signature is a MAC in lower-case hexadecimal.
type signature [2 * sha256.Size]byte

func (s *signature) matches(text string) bool { return hmac.Equal(s[:], []byte(text)) }

func (k *Keyring) keyFor(t time.Time, region, service string) *dayKey {
	day := t.Unix() / (24 * 60 * 60)
	place := uint64(day)
	if service == forSTS {
		place++ // tomorrow's, or a key that calls both services would derive for each call
	}
	slot := &k.days[place%uint64(len(k.days))]
	if key := slot.Load(); key != nil && key.day == day && key.region == region && key.service == service {
		return key
	}
	secret := []byte("AWS4" + k.credentials.SecretKey)
	for part := range strings.SplitSeq(t.UTC().Format(timeFormat)[:dayLength]+"/"+region+service, "/") {
		mac := hmac.New(sha256.New, secret)
		mac.Write([]byte(part))
		secret = mac.Sum(nil)
	}
	key := &dayKey{day, strings.Clone(region), service, secret, k.signers}
	slot.Store(key)
	return key
}

// sign signs the string that every kind of signature shares: its kind, the time, the scope, and then what appendRest adds.
func (k *dayKey) sign(kind, stamp string, appendRest func([]byte) []byte) (sig signature) {
	s := k.signers.Get().(*signer)
	defer k.signers.Put(s)
	if s.key != k {
		s.key, s.mac = k, hmac.New(sha256.New, k.secret)
	}
	b := concat.Append(s.buf[:0], kind, "\n", stamp, "\n", stamp[:dayLength], "/", k.region, k.service, "\n")
	b = appendRest(b)
	s.mac.Reset()
	s.mac.Write(b)
	s.buf = s.mac.Sum(b[:0])
	hex.Encode(sig[:], s.buf)
	return sig
}

func (k *dayKey) signRequest(r *http.Request, query Query, stamp, signedHeaders, payload string) signature {
	return k.sign(algorithm, stamp, func(b []byte) []byte {
		start := len(b)
		b = appendCanonical(b, r, query, signedHeaders, payload)
		sum := sha256.Sum256(b[start:])
		return hex.AppendEncode(b[:start], sum[:])
	})
}

// Sign adds an Authorization header to r, which covers its host and its x-amz-* headers.
// The body is left unsigned unless X-Amz-Content-Sha256 is already set. It fails only on a malformed query.
func (k *Keyring) Sign(r *http.Request, now time.Time) error { return k.SignIn(Region, r, now) }

// SignIn is Sign for a store in any region. The signature also covers the further headers that r has.
func (k *Keyring) SignIn(region string, r *http.Request, now time.Time, further ...string) error {
	query, err := ParseQuery(r.URL.RawQuery)
	if err != nil {
		return err
	}
	stamp := now.UTC().Format(timeFormat)
	r.Header.Set(dateHeader, stamp)
	if r.Header.Get(payloadHeader) == "" {
		r.Header.Set(payloadHeader, unsignedPayload)
	}
	names := append(make([]string, 0, 8), "host")
	for name := range r.Header {
		if strings.HasPrefix(name, "X-Amz-") || slices.Contains(further, name) {
			names = append(names, strings.ToLower(name))
		}
	}
	slices.Sort(names)
	signed := strings.Join(names, ";")
	sig := k.keyFor(now, region, forS3).signRequest(r, query, stamp, signed, r.Header.Get(payloadHeader))
	r.Header.Set("Authorization", algorithm+" Credential="+k.credentials.AccessKey+"/"+stamp[:dayLength]+"/"+region+forS3+
		", SignedHeaders="+signed+", Signature="+string(sig[:]))
	return nil
}
