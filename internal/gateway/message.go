package gateway

import (
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"baton.example/baton/client/shared/sigv4"
)

// locate returns the bucket and key that a request names. A server judges that for itself, so a mistake here costs
// routing and failover, and never a right answer.
func locate(host, path string, domains []string) (bucket, key string) {
	name, longest := strings.ToLower((&url.URL{Host: host}).Hostname()), 0
	for _, domain := range domains {
		if rest, ok := strings.CutSuffix("."+name, "."+strings.ToLower(domain)); ok && len(domain) > longest {
			bucket, longest = strings.TrimPrefix(rest, "."), len(domain)
		}
	}
	key = strings.TrimPrefix(path, "/")
	if bucket == "" {
		bucket, key, _ = strings.Cut(key, "/")
	}
	return bucket, key
}

// lacksLength reports whether a request to a key is an upload with no length. A server refuses that, but net/http would
// pass it on with a length of 0, and the file would be overwritten with nothing.
func lacksLength(r *http.Request) bool {
	if r.Method != http.MethodPut || r.ContentLength != 0 || r.Header["Content-Length"] != nil {
		return false
	}
	query := r.URL.Query()
	return r.Header["X-Amz-Copy-Source"] == nil && !query.Has("x-amz-copy-source") && !query.Has("acl")
}

// outgoing returns the request to pass on. It has a GetBody if its whole body is held.
func outgoing(r *http.Request, body io.Reader, share *share) (*http.Request, error) {
	out := r.Clone(r.Context())
	out.RequestURI, out.Close = "", false
	if out.Header["User-Agent"] == nil {
		out.Header.Set("User-Agent", "") // or net/http would add its own
	}
	if r.ContentLength == 0 {
		if r.Header["Content-Length"] != nil {
			out.TransferEncoding = []string{"identity"} // net/http then sends the length, which may be signed
		}
		return out, nil
	}
	held, whole, err := hold(body, r.ContentLength, share)
	if err != nil {
		return nil, err
	}
	if !whole {
		out.Body = io.NopCloser(io.MultiReader(held.reader(), body))
		return out, nil
	}
	out.Body = io.NopCloser(held.reader())
	out.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(held.reader()), nil }
	query, _ := sigv4.ParseQuery(r.URL.RawQuery) // Forward reports a bad one
	if size := held.size(); size > 0 && !sigv4.Covers(r.Header, query, "transfer-encoding") {
		out.ContentLength, out.TransferEncoding = size, nil // only an upload of a known size is hedged
	}
	return out, nil
}

// copyHeader restores the spelling that net/http has changed. Clients take the names of metadata as they come.
func copyHeader(to, from http.Header) {
	to["Content-Type"] = nil // or net/http would guess one
	for name, values := range from {
		switch {
		case name == "Connection", name == "Keep-Alive":
		case name == "Etag":
			to["ETag"] = values
		case strings.HasPrefix(name, "X-Amz-"):
			to[strings.ToLower(name)] = values
		default:
			to[name] = values
		}
	}
}

// patient reads a request's body and writes its answer, and gives the client idleWait for each step.
type patient struct {
	control *http.ResponseController
	body    io.Reader
	answer  io.Writer
}

func (p patient) Read(b []byte) (int, error) {
	_ = p.control.SetReadDeadline(time.Now().Add(idleWait))
	n, err := p.body.Read(b)
	if err == io.EOF {
		_ = p.control.SetReadDeadline(time.Time{}) // net/http reads on, to learn when the client has gone
	}
	return n, err
}

func (p patient) Write(b []byte) (int, error) {
	p.allowWrite()
	return p.answer.Write(b)
}

func (p patient) allowWrite() { _ = p.control.SetWriteDeadline(time.Now().Add(idleWait)) }
