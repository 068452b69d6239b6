package sigv4

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"baton.example/baton/client/shared/concat"
)

// Unless it is told otherwise, boto3 presigns with Signature Version 2. That version leaves most parameters unsigned,
// so whoever holds a URL could add them. Here a URL with any such parameter is refused.
// So is one that writes, since the length and conditions that its signer asked for are not in the URL at all.

const (
	legacyKeyParam       = "AWSAccessKeyId"
	legacySignatureParam = "Signature"
	legacyExpiresParam   = "Expires"
)

// IsLegacyURL reports whether a request must go to VerifyLegacyURL rather than to Verify.
func IsLegacyURL(h http.Header, query Query) bool {
	return query.Has(legacyKeyParam) && h["Authorization"] == nil && !query.Has(algorithmParam)
}

// VerifyLegacyURL checks a URL that was presigned with Signature Version 2, and returns the parameters that are left for
// the operation. Its body is unsigned. hostBucket is the bucket that the Host names, if any. Every error is an *Error.
func (k *Keyring) VerifyLegacyURL(r *http.Request, query Query, hostBucket string, now time.Time) (rest Query, _ error) {
	expires, err := strconv.ParseInt(query.Get(legacyExpiresParam), 10, 64)
	switch {
	case err != nil || expires > now.Add(maxExpiry+maxSkew).Unix():
		return nil, &Error{"AccessDenied", "Expires must be a Unix time, at most a week from now."}
	case expires < now.Unix():
		return nil, &Error{"AccessDenied", "Request has expired."}
	case query.Get(legacyKeyParam) != k.credentials.AccessKey:
		return nil, UnknownKey()
	case r.Method != http.MethodGet && r.Method != http.MethodHead:
		return nil, &Error{"InvalidRequest", "A URL of Signature Version 2 can only read, because it cannot sign a length or a condition. Please use " +
			algorithm + `: in boto3, Config(signature_version="s3v4").`}
	}
	amz, signed := map[string][]string{}, Query{}
	for name, values := range r.Header {
		if strings.HasPrefix(name, "X-Amz-") {
			amz[strings.ToLower(name)] = slices.Clone(values)
		}
	}
	for _, p := range query {
		switch name := strings.ToLower(p.Name); {
		case p.Name == legacyKeyParam, p.Name == legacySignatureParam, p.Name == legacyExpiresParam:
			continue
		case name == "content-type", name == "content-md5":
			continue // they only say which headers to send
		case strings.HasPrefix(name, "x-amz-"):
			if !slices.Contains(amz[name], p.Value) {
				amz[name] = append(amz[name], p.Value)
			}
		case slices.Contains(legacySigned(), p.Name) && !hidesParam(p.Value):
			signed = append(signed, p)
		default:
			return nil, &Error{"InvalidRequest", "Signature Version 2 does not cover the parameter " + p.Name + ". Please use " + algorithm + "."}
		}
		rest = append(rest, p)
	}
	if amz[strings.ToLower(payloadHeader)] != nil {
		return nil, &Error{"InvalidRequest", "x-amz-content-sha256 needs " + algorithm + "."}
	}

	text := concat.Append(nil, r.Method, "\n")
	text = append(appendValues(text, r.Header["Content-Md5"]), '\n')
	text = concat.Append(text, strings.Join(r.Header["Content-Type"], ","), "\n", query.Get(legacyExpiresParam), "\n")
	for _, name := range slices.Sorted(maps.Keys(amz)) {
		text = concat.Append(text, name, ":", strings.Join(amz[name], ","), "\n")
	}
	if hostBucket != "" {
		text = concat.Append(text, "/", hostBucket)
	}
	mac := hmac.New(sha1.New, []byte(k.credentials.SecretKey))
	mac.Write(appendLegacyQuery(append(text, r.URL.EscapedPath()...), signed))
	if !hmac.Equal(base64.StdEncoding.AppendEncode(nil, mac.Sum(nil)), []byte(query.Get(legacySignatureParam))) {
		return nil, mismatch()
	}
	return rest, nil
}

// legacySigned returns the parameters that the signature covers.
func legacySigned() []string {
	return []string{
		"partNumber", "uploadId", "uploads", "versionId", "response-cache-control", "response-content-disposition",
		"response-content-encoding", "response-content-language", "response-content-type", "response-expires",
	}
}

// hidesParam reports whether a value is signed just as two parameters are. The signed text does not escape its separators.
func hidesParam(value string) bool {
	return slices.ContainsFunc(legacySigned(), func(name string) bool { return strings.Contains(value, "&"+name+"=") })
}

func appendLegacyQuery(b []byte, params Query) []byte {
	slices.SortFunc(params, func(a, b Param) int { return strings.Compare(a.Name, b.Name) })
	separator := "?"
	for _, p := range params {
		b, separator = concat.Append(b, separator, p.Name), "&"
		if p.Value != "" {
			b = concat.Append(b, "=", p.Value)
		}
	}
	return b
}
