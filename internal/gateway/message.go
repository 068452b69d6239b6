package gateway

import (
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"baton.example/baton/client/shared/extension"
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

// claimsKey reports whether a server will refuse a request unless its signature is right.
func claimsKey(r *http.Request) bool {
	if r.Header["Authorization"] != nil {
		return true
	}
	query, _ := sigv4.ParseQuery(r.URL.RawQuery) // a server refuses a bad query
	return slices.ContainsFunc(query, func(p sigv4.Param) bool { return sigv4.IsAuthParam(p.Name) })
}

// outgoing returns the request to pass on, without its body. The two share their header.
func outgoing(r *http.Request) *http.Request {
	out := r.WithContext(r.Context())
	if r.Close {
		// That is between the client and the gateway. A server refuses a bad query.
		if query, _ := sigv4.ParseQuery(r.URL.RawQuery); !sigv4.Covers(r.Header, query, "connection") {
			out.Header.Del("Connection")
		}
	}
	if out.Header[forwardedProtoHeader] == nil {
		out.Header.Set(forwardedProtoHeader, schemeOf(r))
	}
	return out
}

// vouch tells the servers' logs who has called and when, and which of their requests are one call.
func (g *Gateway) vouch(r *http.Request, unread time.Duration) {
	via := extension.Via{Call: rand.Uint64(), Client: g.options.Proxies.Client(r)}
	if r.Method == http.MethodPost {
		query, _ := sigv4.ParseQuery(r.URL.RawQuery) // a server refuses a bad query
		via.Reserves = query.Has(extension.ReserveParam)
	}
	values := []string{g.voucher.Vouch(via), extension.FormatBegan(g.clock, time.Since(g.started)-unread)}
	r.Header[extension.ViaHeader], r.Header[extension.BeganHeader] = values[:1:1], values[1:]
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
		case name == "Connection", name == "Keep-Alive", name == extension.TicketHeader, name == extension.AsideHeader:
		case name == extension.AdmittedHeader, name == extension.PushHeader:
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
