package sigv4

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"baton.example/baton/client/shared/concat"
)

// maxParams bounds a query, and with it the cost of looking up a parameter.
const maxParams = 100

// Param is one decoded query parameter.
type Param struct{ Name, Value string }

// Query is a request's parameters, no two with one name. Signing and serving share it, so they cannot read a URL differently.
type Query []Param

// ParseQuery decodes a raw query. It allocates nothing for an empty one.
func ParseQuery(raw string) (Query, error) {
	var q Query
	for pair := range strings.SplitSeq(raw, "&") {
		if pair == "" {
			continue
		}
		name, value, _ := strings.Cut(pair, "=")
		name, nameErr := url.QueryUnescape(name)
		value, valueErr := url.QueryUnescape(value)
		switch {
		case nameErr != nil || valueErr != nil:
			return nil, &Error{"InvalidURI", "The query has a malformed percent escape."}
		case q.Has(name):
			return nil, &Error{"InvalidArgument", "The query repeats the parameter " + name + "."}
		case len(q) == maxParams:
			return nil, &Error{"InvalidArgument", "The query has too many parameters."}
		}
		q = append(q, Param{name, value})
	}
	return q, nil
}

// Lookup returns a parameter's value and whether it is present.
func (q Query) Lookup(name string) (string, bool) {
	for _, p := range q {
		if p.Name == name {
			return p.Value, true
		}
	}
	return "", false
}

// Get returns a parameter's value, or "".
func (q Query) Get(name string) string { v, _ := q.Lookup(name); return v }

// Has reports whether a parameter is present.
func (q Query) Has(name string) bool { _, ok := q.Lookup(name); return ok }

// EscapePath percent-encodes every byte of s but slashes and the unreserved characters.
func EscapePath(s string) string { return string(appendEscaped(nil, s, true)) }

func appendEscaped(b []byte, s string, keepSlash bool) []byte {
	const digits = "0123456789ABCDEF"
	for _, c := range []byte(s) {
		switch {
		case 'a' <= c && c <= 'z', 'A' <= c && c <= 'Z', '0' <= c && c <= '9',
			c == '-', c == '_', c == '.', c == '~', c == '/' && keepSlash:
			b = append(b, c)
		default:
			b = append(b, '%', digits[c>>4], digits[c&15])
		}
	}
	return b
}

// appendCanonical appends the canonical request. S3's form escapes the path once and never normalizes it.
func appendCanonical(b []byte, r *http.Request, query Query, signedHeaders, payload string) []byte {
	b = concat.Append(b, r.Method, "\n")
	b = append(appendEscaped(b, cmp.Or(r.URL.Path, "/"), true), '\n')
	b = append(appendCanonicalQuery(b, query), '\n')
	for name := range strings.SplitSeq(signedHeaders, ";") {
		b = concat.Append(b, name, ":")
		switch name {
		case "host":
			b = append(b, cmp.Or(r.Host, r.URL.Host)...)
		case "transfer-encoding": // net/http moves it out of the header map
			b = appendValues(b, r.TransferEncoding)
		default:
			b = appendValues(b, headerValues(r.Header, name))
		}
		b = append(b, '\n')
	}
	return concat.Append(b, "\n", signedHeaders, "\n", payload)
}

func appendCanonicalQuery(b []byte, query Query) []byte {
	escaped := make(Query, 0, 8)
	for _, p := range query {
		if p.Name != signatureParam {
			escaped = append(escaped, Param{string(appendEscaped(nil, p.Name, false)), p.Value})
		}
	}
	slices.SortFunc(escaped, func(a, b Param) int { return strings.Compare(a.Name, b.Name) })
	for i, p := range escaped {
		if i > 0 {
			b = append(b, '&')
		}
		b = appendEscaped(concat.Append(b, p.Name, "="), p.Value, false)
	}
	return b
}

// headerValues is Header.Values for a lower-case name, without its allocation.
func headerValues(h http.Header, name string) []string {
	key := append(make([]byte, 0, 64), name...)
	for i, c := range key {
		if 'a' <= c && c <= 'z' && (i == 0 || key[i-1] == '-') {
			key[i] -= 'a' - 'A'
		}
	}
	return h[string(key)]
}

// appendValues joins a header's values with commas, trimmed and with runs of spaces collapsed.
func appendValues(b []byte, values []string) []byte {
	for i, v := range values {
		if i > 0 {
			b = append(b, ',')
		}
		v = strings.Trim(v, " \t")
		for j := range len(v) {
			if v[j] != ' ' || v[j-1] != ' ' {
				b = append(b, v[j])
			}
		}
	}
	return b
}

// withoutTabs returns a copy of r with a space for each tab in its headers, or nil if they have none.
// Signers disagree: botocore signs a tab as a space, and aws-sdk-go-v2 as it is.
func withoutTabs(r *http.Request) (spaced *http.Request) {
	for name, values := range r.Header {
		for i, v := range values {
			if !strings.Contains(v, "\t") {
				continue
			}
			if spaced == nil {
				spaced = r.Clone(r.Context())
			}
			spaced.Header[name][i] = strings.ReplaceAll(v, "\t", " ")
		}
	}
	return spaced
}
