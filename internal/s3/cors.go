package s3

import (
	"net/http"
	"slices"
	"strconv"
	"strings"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/s3/auth"
	"baton.example/baton/internal/s3/s3err"
)

// preflight answers a browser's OPTIONS, which is never signed. So it goes by this server's config as it stands,
// and a bucket that does not exist gets the same answer as one with no matching rule.
func (q *request) preflight() error {
	origin, method := q.Header("Origin"), q.Header("Access-Control-Request-Method")
	if origin == "" || method == "" {
		return s3err.BadRequest("BadRequest", "A preflight request needs Origin and Access-Control-Request-Method.")
	}
	headers := strings.FieldsFunc(strings.ToLower(q.Header("Access-Control-Request-Headers")), func(r rune) bool {
		return r == ',' || r == ' ' || r == '\t'
	})
	if len(headers) > maxPreflightHeaders {
		return s3err.BadRequest("BadRequest", "A preflight request may name at most 100 headers.")
	}
	q.Set("Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method")
	rule := q.allowOrigin(origin, method, headers)
	if rule == nil {
		return s3err.New(http.StatusForbidden, "AccessForbidden", "No CORS rule of the bucket allows this origin, method and headers.")
	}
	if len(headers) > 0 {
		q.Set("Access-Control-Allow-Headers", strings.Join(headers, ", "))
	}
	if rule.MaxAge != nil {
		q.Set("Access-Control-Max-Age", strconv.Itoa(int(*rule.MaxAge)))
	}
	return q.respond(http.StatusOK)
}

// setCORSHeaders comes before authentication, so that a page can read why it was refused.
func (q *request) setCORSHeaders() {
	if q.found == nil || len(q.found.CORS) == 0 {
		return
	}
	// Also without an Origin: a cache must not answer a script with what it fetched for an <img>.
	q.Set("Vary", "Origin")
	if origin := q.Header("Origin"); origin != "" {
		q.allowOrigin(origin, auth.ClientsMethod(&q.Exchange), nil)
	}
}

// allowOrigin applies the first rule that matches, if any.
func (q *request) allowOrigin(origin, method string, headers []string) *config.CORSRule {
	if q.found == nil {
		return nil
	}
	for i := range q.found.CORS {
		rule := &q.found.CORS[i]
		if !slices.Contains(rule.Methods, method) || !matchesAny(rule.Origins, origin) ||
			slices.ContainsFunc(headers, func(h string) bool { return !matchesAny(rule.Headers, h) }) {
			continue
		}
		if slices.Contains(rule.Origins, "*") {
			q.Set("Access-Control-Allow-Origin", "*")
		} else {
			q.Set("Access-Control-Allow-Origin", origin)
			q.Set("Access-Control-Allow-Credentials", "true")
		}
		q.Set("Access-Control-Allow-Methods", strings.Join(rule.Methods, ", "))
		if len(rule.ExposedHeaders) > 0 {
			q.Set("Access-Control-Expose-Headers", strings.Join(rule.ExposedHeaders, ", "))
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
