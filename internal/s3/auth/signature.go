package auth

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/transport"
)

// AccessKeyIn returns the one that the request seems to name.
func (c *Claim) AccessKeyIn(x *transport.Exchange) string {
	if c.Form != nil {
		return sigv4.FormAccessKey(c.Form.Fields)
	}
	return sigv4.AccessKey(x.R.Header, x.Query)
}

// verify checks the request's signature. A gateway cannot sign, so it asks for a reservation under the signature of the
// write. Only this function sees that write: to the rest of the front end the request is a reservation.
func (v *verifier) verify(keyring *sigv4.Keyring) (err error) {
	defer func() {
		if err == nil {
			v.giveAdmission()
		}
	}()
	if v.R.Header[extension.SignedAsHeader] == nil {
		return v.verifyAsItIs(keyring)
	}
	signed := signedAs(v.Exchange)
	reserves := v.R.Method == http.MethodPost && v.Form == nil && v.Query.Has(extension.ReserveParam)
	writes := slices.Contains([]string{http.MethodPut, http.MethodPost, http.MethodDelete}, signed.Get("method"))
	if !reserves || !writes {
		return s3err.InvalidArgument(extension.SignedAsHeader + " is for a reservation, and must describe a write.")
	}
	asked, write := v.R, v.R.Clone(v.R.Context())
	write.Method, write.TransferEncoding = signed.Get("method"), signed["transfer-encoding"]
	write.Header["Content-Length"] = signed["content-length"]

	v.R, v.Query = write, slices.DeleteFunc(slices.Clone(v.Query), isReserve)
	err = v.verifyAsItIs(keyring)
	v.R, v.Query = asked, append(v.Query, sigv4.Param{Name: extension.ReserveParam})
	return err
}

func isReserve(p sigv4.Param) bool { return p.Name == extension.ReserveParam }

// CallsSTS reports whether a request with no bucket is a form, or names an action in its query. No call to S3 is either.
func CallsSTS(x *transport.Exchange) bool {
	if x.Bucket != "" {
		return false
	}
	kind, _, _ := strings.Cut(x.Header("Content-Type"), ";")
	isForm := x.R.Method == http.MethodPost && strings.EqualFold(strings.TrimSpace(kind), "application/x-www-form-urlencoded")
	return x.Query.Has("Action") || isForm && (len(x.Query) == 0 || len(x.Query) == 1 && isReserve(x.Query[0]))
}

// verifyAsItIs checks the request's signature, in whichever form it comes.
func (v *verifier) verifyAsItIs(keyring *sigv4.Keyring) (err error) {
	switch {
	case v.ToSTS: // a gateway's reservation has the whole body, as it has the start of any form
		v.Payload, err = keyring.VerifySTS(v.R, slices.DeleteFunc(slices.Clone(v.Query), isReserve), v.STSBody, v.signatureTime())
	case v.Form != nil:
		if v.Payload, err = keyring.VerifyForm(v.Form.Fields); err == nil {
			err = v.Form.Adopt(v.Exchange, v.signatureTime())
		}
	case v.Key != "" && sigv4.IsLegacyURL(v.R.Header, v.Query):
		// A legacy URL does not sign a listing's prefix, so its holder could remove the prefix and list everything.
		v.Query, err = keyring.VerifyLegacyURL(v.R, v.Query, v.hostBucket, v.signatureTime())
		return err
	default:
		v.Payload, err = keyring.Verify(v.R, v.Query, v.signatureTime())
		v.dropBlindChecksum()
	}
	if err == nil && !v.Region.Takes(v.Payload.Region) {
		return s3err.BadRequest("AuthorizationHeaderMalformed", "The region '"+v.Payload.Region+"' is wrong; expecting '"+v.Region.Name()+"'.")
	}
	return err
}

// dropBlindChecksum removes what the JavaScript SDK puts in every upload URL by default: the CRC32 of the body that it
// has not been given, which is that of no bytes. Any other checksum in a URL is the signer's choice, and is checked.
func (v *verifier) dropBlindChecksum() {
	sum, algorithm := sigv4.Param{Name: "x-amz-checksum-crc32", Value: "AAAAAA=="}, sigv4.Param{Name: "x-amz-sdk-checksum-algorithm", Value: "CRC32"}
	if slices.Contains(v.Query, sum) && slices.Contains(v.Query, algorithm) {
		v.Query = slices.DeleteFunc(v.Query, func(p sigv4.Param) bool { return p == sum || p == algorithm })
	}
}

// signedAs leaves out what is malformed, so that the signature does not match.
func signedAs(x *transport.Exchange) url.Values {
	signed, _ := url.ParseQuery(x.Header(extension.SignedAsHeader))
	length, err := strconv.ParseInt(signed.Get("content-length"), 10, 64)
	if err == nil && x.R.Header[extension.SharedTailHeader] != nil {
		signed.Set("content-length", strconv.FormatInt(length-extension.TailBytes, 10)) // no signature covers a tail
	}
	return signed
}

// ClientsMethod returns the method of the request that the client has sent, which a gateway's reservation lacks.
func ClientsMethod(x *transport.Exchange) string {
	if method := signedAs(x).Get("method"); method != "" {
		return method
	}
	return x.R.Method
}

// ClientsBytes returns the size of the write for which a gateway reserves, or 0.
func ClientsBytes(x *transport.Exchange) int64 {
	size, _ := strconv.ParseInt(cmp.Or(signedAs(x).Get("content-length"), x.Header("X-Amz-Decoded-Content-Length")), 10, 64)
	return size
}
