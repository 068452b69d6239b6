package cors

import (
	"net/http"
	"slices"
	"strconv"
	"strings"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/s3/auth"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/transport"
)

// Preflight sets the headers that answer a browser's OPTIONS, which is never signed. So it goes by this server's config as it stands,
// and a nil bucket gets the same answer as one with no matching rule.
func Preflight(x *transport.Exchange, b *config.Bucket) error {
	origin, method := x.Header("Origin"), x.Header("Access-Control-Request-Method")
	if origin == "" || method == "" {
		return s3err.BadRequest("BadRequest", "A preflight request needs Origin and Access-Control-Request-Method.")
	}
	headers := strings.FieldsFunc(strings.ToLower(x.Header("Access-Control-Request-Headers")), func(r rune) bool {
		return r == ',' || r == ' ' || r == '\t'
	})
	if len(headers) > maxPreflightHeaders {
		return s3err.BadRequest("BadRequest", "A preflight request may name at most 100 headers.")
	}
	x.Set("Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method")
	rule := allowOrigin(x, b, origin, method, headers)
	if rule == nil {
		return s3err.New(http.StatusForbidden, "AccessForbidden", "No CORS rule of the bucket allows this origin, method and headers.")
	}
	if len(headers) > 0 {
		x.Set("Access-Control-Allow-Headers", strings.Join(headers, ", "))
	}
	if rule.MaxAge != nil {
		x.Set("Access-Control-Max-Age", strconv.Itoa(int(*rule.MaxAge)))
	}
	return nil
}

// SetHeaders comes before authentication, so that a page can read why it was refused.
func SetHeaders(x *transport.Exchange, b *config.Bucket) {
	if b == nil || len(b.CORS) == 0 {
		return
	}
	// Also without an Origin: a cache must not answer a script with what it fetched for an <img>.
	x.Set("Vary", "Origin")
	if origin := x.Header("Origin"); origin != "" {
		allowOrigin(x, b, origin, auth.ClientsMethod(x), nil)
	}
}

// allowOrigin applies the first rule that matches, if any.
func allowOrigin(x *transport.Exchange, b *config.Bucket, origin, method string, headers []string) *config.CORSRule {
	if b == nil {
		return nil
	}
	for i := range b.CORS {
		rule := &b.CORS[i]
		if !slices.Contains(rule.Methods, method) || !matchesAny(rule.Origins, origin) ||
			slices.ContainsFunc(headers, func(h string) bool { return !matchesAny(rule.Headers, h) }) {
			continue
		}
		if slices.Contains(rule.Origins, "*") {
			x.Set("Access-Control-Allow-Origin", "*")
		} else {
			x.Set("Access-Control-Allow-Origin", origin)
			x.Set("Access-Control-Allow-Credentials", "true")
		}
		x.Set("Access-Control-Allow-Methods", strings.Join(rule.Methods, ", "))
		if len(rule.ExposedHeaders) > 0 {
			x.Set("Access-Control-Expose-Headers", strings.Join(rule.ExposedHeaders, ", "))
		}
		return rule
	}
	return nil
}

// matchesAny ignores case. A pattern has at most one *, which stands for any text.
func matchesAny(patterns []string, text string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		before, after, wild := strings.Cut(pattern, "*")
		if !wild {
			return strings.EqualFold(pattern, text)
		}
		return len(text) >= len(before)+len(after) &&
			strings.EqualFold(text[:len(before)], before) && strings.EqualFold(text[len(text)-len(after):], after)
	})
}
