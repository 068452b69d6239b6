package s3

import (
	"net/http"
	"net/url"
	"slices"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
)

// verify checks the request's signature. A gateway cannot sign, so it asks for a reservation under the signature of the
// write. Only this function sees that write: to the rest of the front end the request is a reservation.
func (q *request) verify(keyring *sigv4.Keyring) error {
	if q.r.Header[extension.SignedAsHeader] == nil {
		return q.verifyAsItIs(keyring)
	}
	signed, err := url.ParseQuery(q.header(extension.SignedAsHeader))
	reserves := q.r.Method == http.MethodPost && q.key != "" && q.query.Has(extension.ReserveParam)
	writes := slices.Contains([]string{http.MethodPut, http.MethodPost, http.MethodDelete}, signed.Get("method"))
	if err != nil || !reserves || !writes {
		return invalidArgument(extension.SignedAsHeader + " is for a reservation, and must describe a write.")
	}
	asked, write := q.r, q.r.Clone(q.r.Context())
	write.Method, write.TransferEncoding = signed.Get("method"), signed["transfer-encoding"]
	write.Header["Content-Length"] = signed["content-length"]
	isReserve := func(p sigv4.Param) bool { return p.Name == extension.ReserveParam }

	q.r, q.query = write, slices.DeleteFunc(slices.Clone(q.query), isReserve)
	err = q.verifyAsItIs(keyring)
	q.r, q.query = asked, append(q.query, sigv4.Param{Name: extension.ReserveParam})
	return err
}
