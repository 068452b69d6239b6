package gateway

import (
	"net/http"
	"net/url"
	"strings"

	"baton.example/baton/client/shared/extension"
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

// outgoing returns the request to pass on, without its body. The two share their header.
func outgoing(r *http.Request) *http.Request {
	out := r.WithContext(r.Context())
	out.RequestURI, out.Close, out.Trailer = "", false, nil
	if out.Header["User-Agent"] == nil {
		out.Header.Set("User-Agent", "") // or net/http would add its own
	}
	if out.Header[forwardedProtoHeader] == nil {
		out.Header.Set(forwardedProtoHeader, schemeOf(r))
	}
	if r.ContentLength == 0 && r.Header["Content-Length"] != nil {
		out.TransferEncoding = []string{"identity"} // net/http then sends the length, which may be signed
	}
	return out
}

// forwardedProtoHeader gives a server the scheme for the URLs in its answers.
const forwardedProtoHeader = "X-Forwarded-Proto"

func schemeOf(r *http.Request) string {
	if r.TLS != nil {
		return "https"
	}
	return "http"
}

// copyHeader restores the spelling that net/http has changed. Clients take the names of metadata as they come.
func copyHeader(to, from http.Header) {
	to["Content-Type"] = nil // or net/http would guess one
	for name, values := range from {
		switch {
		case name == "Connection", name == "Keep-Alive", name == extension.TicketHeader:
		case name == extension.StampHeader: // or a Go client would fetch the routes, and go around the gateway
		case name == "Etag":
			to["ETag"] = values
		case strings.HasPrefix(name, "X-Amz-"):
			to[strings.ToLower(name)] = values
		default:
			to[name] = values
		}
	}
}
