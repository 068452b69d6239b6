package sigv4

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"net/mail"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	maxSkew   = 15 * time.Minute
	maxExpiry = 7 * 24 * time.Hour

	algorithmParam     = "X-Amz-Algorithm"
	credentialParam    = "X-Amz-Credential"
	expiresParam       = "X-Amz-Expires"
	signedHeadersParam = "X-Amz-SignedHeaders"
	signatureParam     = "X-Amz-Signature"

	// The values of X-Amz-Content-Sha256 that are not a hash.
	unsignedPayload       = "UNSIGNED-PAYLOAD"
	unsignedChunksTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	signedChunks          = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	signedChunksTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
)

// Error is a refusal, under S3's code for it. Its message never holds a secret or a correct signature.
type Error struct{ Code, Message string }

func (e *Error) Error() string { return e.Code + ": " + e.Message }

// UnknownKey is the refusal of an access key that does not exist.
func UnknownKey() error { return &Error{"InvalidAccessKeyId", "The access key is not known."} }

func mismatch() error {
	return &Error{"SignatureDoesNotMatch", "The signature does not match the request. Check the secret key and the signing method."}
}

// IsAuthParam reports whether a query parameter is part of a presigned URL's signature.
func IsAuthParam(name string) bool {
	switch name {
	case algorithmParam, credentialParam, dateHeader, expiresParam, signedHeadersParam, signatureParam, payloadHeader:
		return true
	}
	return false
}

// Payload is what a verified signature says about the request's body. Checking the body is left to the caller.
type Payload struct {
	// Region is the one that the signer named. It may be empty.
	Region string
	// Hashed means that the body's SHA-256 must be Hash.
	Hashed bool
	Hash   [sha256.Size]byte
	// Chunked means that the body must be read through NewChunkReader.
	Chunked bool

	signedHeaders string
	trailer       bool
	key           *dayKey // nil unless chunks are signed
	stamp         string
	previous      signature // each chunk's signature covers the one before it, starting from the request's
}

// Signs reports whether the signature covers a header, whose name is in lower case.
func (p Payload) Signs(header string) bool { return lists(p.signedHeaders, header) }

// Covers reports whether a request's signature, which it does not verify, names a header, given in lower case.
func Covers(h http.Header, query Query, header string) bool {
	c, _ := parseClaim(h, query) // a signature that cannot be read names none
	return lists(c.signedHeaders, header)
}

func lists(signedHeaders, header string) bool {
	return slices.Contains(strings.Split(signedHeaders, ";"), header)
}

// statedSignature is a signature as the request states it.
type claim struct {
	credential, signedHeaders, signature string
	stamp, payload                       string
	presigned                            bool
	expiry                               time.Duration
}

func (c *claim) malformed(why string) error {
	if c.presigned {
		return &Error{"AuthorizationQueryParametersError", why}
	}
	return &Error{"AuthorizationHeaderMalformed", why}
}

// AccessKey returns the access key that a request seems to name. It only picks the keyring, whose Verify has the last word.
func AccessKey(h http.Header, query Query) string {
	if IsLegacyURL(h, query) {
		return query.Get(legacyKeyParam)
	}
	credential := query.Get(credentialParam)
	if header := h["Authorization"]; len(header) > 0 && header[0] != "" {
		_, credential, _ = strings.Cut(header[0], "Credential=")
	}
	key, _ := splitCredential(credential)
	return key
}

func splitCredential(credential string) (accessKey, scope string) {
	accessKey, scope, _ = strings.Cut(credential, "/")
	return accessKey, scope
}

// regionOf checks a credential's scope against a valid stamp.
func regionOf(scope, stamp, service string) (region string, ok bool) {
	day, rest, _ := strings.Cut(scope, "/")
	region, ok = strings.CutSuffix(rest, service)
	return region, ok && day == stamp[:dayLength] && len(region) <= maxRegion && !strings.Contains(region, "/")
}

func wrongScope(stamp, service string) string {
	return "The credential's scope must be " + stamp[:dayLength] + "/REGION" + service + "."
}

// Verify checks the signature of r, whose parsed query is given. Every error is an *Error.
func (k *Keyring) Verify(r *http.Request, query Query, now time.Time) (Payload, error) {
	c, err := parseClaim(r.Header, query)
	if err != nil {
		return Payload{}, err
	}
	if c.payload == "" {
		return Payload{}, &Error{"InvalidRequest", "The header x-amz-content-sha256 is missing."}
	}
	return k.verify(r, query, &c, forS3, now)
}

// VerifySTS is Verify for a call to STS, whose signature always covers its body, and need not state the hash.
func (k *Keyring) VerifySTS(r *http.Request, query Query, body []byte, now time.Time) (Payload, error) {
	c, err := parseClaim(r.Header, query)
	if err != nil {
		return Payload{}, err
	}
	sum := sha256.Sum256(body)
	c.payload = hex.EncodeToString(sum[:])
	return k.verify(r, query, &c, forSTS, now)
}

func (k *Keyring) verify(r *http.Request, query Query, c *claim, service string, now time.Time) (Payload, error) {
	signedAt, err := c.checkTime(now)
	if err != nil {
		return Payload{}, err
	}
	region, err := c.checkCredential(k.credentials.AccessKey, service)
	if err := cmp.Or(err, c.checkCoverage(r.Header)); err != nil {
		return Payload{}, err
	}
	key := k.keyFor(signedAt, region, service)
	sig := key.signRequest(r, query, c.stamp, c.signedHeaders, c.payload)
	if !sig.matches(c.signature) {
		if spaced := withoutTabs(r); spaced != nil {
			sig = key.signRequest(spaced, query, c.stamp, c.signedHeaders, c.payload)
		}
	}
	if !sig.matches(c.signature) {
		return Payload{}, mismatch()
	}
	var p Payload
	switch c.payload {
	case unsignedPayload:
	case unsignedChunksTrailer:
		p = Payload{Chunked: true, trailer: true}
	case signedChunks, signedChunksTrailer:
		p = Payload{Chunked: true, trailer: c.payload == signedChunksTrailer, key: key, stamp: c.stamp, previous: sig}
	default:
		sum, err := hex.AppendDecode(p.Hash[:0], []byte(c.payload))
		if err != nil || len(sum) != sha256.Size {
			return Payload{}, &Error{"InvalidArgument", "x-amz-content-sha256 must be a SHA-256, UNSIGNED-PAYLOAD, or a STREAMING form of Signature Version 4."}
		}
		p.Hashed = true
	}
	p.Region, p.signedHeaders = region, c.signedHeaders
	return p, nil
}

func parseClaim(h http.Header, query Query) (claim, error) {
	header, presigned := h.Get("Authorization"), query.Has(algorithmParam)
	switch {
	case header != "" && (presigned || query.Has(signatureParam)):
		return claim{}, &Error{"InvalidArgument", "A request may be signed in its Authorization header or in its query, not in both."}
	case presigned:
		return parsePresigned(h, query)
	case header == "" && !query.Has(legacyKeyParam):
		return claim{}, &Error{"AccessDenied", "The request is not signed."}
	}
	fields, ok := strings.CutPrefix(header, algorithm+" ")
	if !ok {
		return claim{}, &Error{"InvalidRequest", "The authorization mechanism you have provided is not supported. Please use " + algorithm + "."}
	}
	c := claim{stamp: h.Get(dateHeader), payload: h.Get(payloadHeader)}
	for field := range strings.SplitSeq(fields, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(field), "="); name {
		case "Credential":
			c.credential = value
		case "SignedHeaders":
			c.signedHeaders = value
		case "Signature":
			c.signature = value
		default:
			return c, c.malformed("The Authorization header may hold only Credential, SignedHeaders and Signature.")
		}
	}
	if c.stamp == "" {
		if date, err := mail.ParseDate(h.Get("Date")); err == nil { // botocore writes the zone as -0000
			c.stamp = date.UTC().Format(timeFormat)
		}
	}
	return c, nil
}

func parsePresigned(h http.Header, query Query) (claim, error) {
	c := claim{
		presigned: true, credential: query.Get(credentialParam), signedHeaders: query.Get(signedHeadersParam),
		signature: query.Get(signatureParam), stamp: query.Get(dateHeader),
		payload: cmp.Or(query.Get(payloadHeader), h.Get(payloadHeader), unsignedPayload),
	}
	if query.Get(algorithmParam) != algorithm {
		return c, c.malformed(algorithmParam + " must be " + algorithm + ".")
	}
	seconds, err := strconv.ParseInt(query.Get(expiresParam), 10, 32)
	c.expiry = time.Duration(seconds) * time.Second
	if err != nil || c.expiry > maxExpiry {
		return c, c.malformed(expiresParam + " must be a number of seconds, at most a week.")
	}
	return c, nil
}

func (c *claim) checkTime(now time.Time) (time.Time, error) {
	signedAt, err := time.Parse(timeFormat, c.stamp)
	switch age := now.Sub(signedAt); {
	case err != nil:
		return signedAt, &Error{"AccessDenied", "The request needs a valid x-amz-date or Date."}
	case c.presigned && age < -maxSkew:
		return signedAt, &Error{"AccessDenied", "Request is not valid yet."}
	case c.presigned && (age > c.expiry || c.expiry < 0):
		return signedAt, &Error{"AccessDenied", "Request has expired."}
	case !c.presigned && age.Abs() > maxSkew:
		return signedAt, &Error{"RequestTimeTooSkewed", "The request's time is more than 15 minutes from the server's."}
	}
	return signedAt, nil
}

// checkCredential needs a stamp that checkTime has accepted.
func (c *claim) checkCredential(accessKey, service string) (region string, _ error) {
	key, scope := splitCredential(c.credential)
	region, ok := regionOf(scope, c.stamp, service)
	if !ok {
		return "", c.malformed(wrongScope(c.stamp, service))
	}
	if key != accessKey {
		return "", UnknownKey()
	}
	return region, nil
}

// checkCoverage makes sure that nobody but the signer chose the host or an x-amz-* header.
func (c *claim) checkCoverage(h http.Header) error {
	var previous string
	host, unsigned := false, 0
	for name := range h {
		// The payload's hash is always the canonical request's last line.
		if strings.HasPrefix(name, "X-Amz-") && name != payloadHeader {
			unsigned++
		}
	}
	// Names must rise, so none counts twice and the canonical request is no larger than the request.
	for name := range strings.SplitSeq(c.signedHeaders, ";") {
		if name <= previous || name != strings.ToLower(name) {
			return c.malformed("The signed headers must be distinct, sorted and in lower case.")
		}
		previous, host = name, host || name == "host"
		if strings.HasPrefix(name, "x-amz-") && name != "x-amz-content-sha256" && headerValues(h, name) != nil {
			unsigned--
		}
	}
	if !host || unsigned != 0 {
		return &Error{"AccessDenied", "The host and every x-amz-* header must be signed."}
	}
	if h["If-Range"] != nil && lists(c.signedHeaders, "range") && !lists(c.signedHeaders, "if-range") {
		return &Error{"AccessDenied", "If-Range can cancel the signed Range, so it must be signed too."}
	}
	return nil
}
