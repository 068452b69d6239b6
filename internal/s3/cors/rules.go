// Package cors reads a bucket's CORS rules, and tells a browser by them what a page may do.
package cors

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
)

// The limits on CORS. The first three are S3's.
const (
	MaxBytes            = 64 << 10
	MaxRules            = 100
	maxRuleID           = 255
	maxPreflightHeaders = 100
)

// Document is a CORSConfiguration.
type Document struct {
	XMLName   xml.Name  `xml:"CORSConfiguration"`
	Namespace string    `xml:"xmlns,attr"`
	Rules     []rule    `xml:"CORSRule"`
	Unknown   *xml.Name `xml:",any"`
}

type rule struct {
	ID                                                        string `xml:",omitempty"`
	AllowedOrigin, AllowedMethod, AllowedHeader, ExposeHeader []string
	MaxAgeSeconds                                             *int32
	Unknown                                                   *xml.Name `xml:",any"`
}

// Parse returns the rules, or says why S3 would refuse them.
func (d *Document) Parse() ([]config.CORSRule, error) {
	if d.Unknown != nil || len(d.Rules) == 0 || len(d.Rules) > MaxRules {
		return nil, s3err.BadRequest("MalformedXML", "CORSConfiguration must hold from 1 to 100 CORSRule elements, and nothing else.")
	}
	rules := make([]config.CORSRule, len(d.Rules))
	for i, r := range d.Rules {
		problem := r.normalize()
		// Check leaves this out, so that the rules which an earlier release took can be restored.
		for _, origin := range r.AllowedOrigin {
			problem = cmp.Or(problem, originProblem(origin))
		}
		if problem != "" {
			return nil, s3err.BadRequest("InvalidRequest", fmt.Sprintf("CORS rule %d: %s.", i+1, problem))
		}
		rules[i] = config.CORSRule{
			ID: r.ID, Origins: r.AllowedOrigin, Methods: r.AllowedMethod, Headers: r.AllowedHeader, ExposedHeaders: r.ExposeHeader, MaxAge: r.MaxAgeSeconds,
		}
	}
	return rules, nil
}

// Show undoes Parse.
func Show(rules []config.CORSRule) Document {
	document := Document{Namespace: spec.Namespace}
	for _, r := range rules {
		document.Rules = append(document.Rules, rule{r.ID, r.Origins, r.Methods, r.Headers, r.ExposedHeaders, r.MaxAge, nil})
	}
	return document
}

// Check judges stored rules of the bucket of some name, and trims their values.
func Check(name string, rules []config.CORSRule) error {
	size := 0
	for i, r := range rules {
		for _, value := range slices.Concat([]string{r.ID}, r.Origins, r.Methods, r.Headers, r.ExposedHeaders) {
			size += len(value) + len("<ID></ID>") // the least that it takes in a document
		}
		if size > MaxBytes {
			return fmt.Errorf("bucket %s: its CORS rules take over 64 KiB", name)
		}
		if problem := (&rule{r.ID, r.Origins, r.Methods, r.Headers, r.ExposedHeaders, r.MaxAge, nil}).normalize(); problem != "" {
			return fmt.Errorf("bucket %s: CORS rule %d: %s", name, i+1, problem)
		}
	}
	return nil
}

// normalize trims the rule's values, and returns what is wrong with it.
func (r *rule) normalize() (problem string) {
	switch {
	case r.Unknown != nil:
		return "the element " + r.Unknown.Local + " is not known"
	case len(r.AllowedOrigin) == 0 || len(r.AllowedMethod) == 0:
		return "it needs an AllowedOrigin and an AllowedMethod"
	case len(r.ID) > maxRuleID || r.MaxAgeSeconds != nil && *r.MaxAgeSeconds < 0:
		return "its ID is at most 255 bytes, and MaxAgeSeconds is not negative"
	}
	for _, values := range [][]string{r.AllowedOrigin, r.AllowedMethod, r.AllowedHeader, r.ExposeHeader} {
		for i, v := range values {
			values[i] = strings.TrimSpace(v)
			if strings.Count(v, "*") > 1 {
				return fmt.Sprintf("%q has more than one *", v)
			}
		}
	}
	for i, method := range r.AllowedMethod {
		r.AllowedMethod[i] = strings.ToUpper(method)
		if !slices.Contains([]string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete}, r.AllowedMethod[i]) {
			return fmt.Sprintf("the method %q is not one of GET, HEAD, PUT, POST and DELETE", method)
		}
	}
	for _, origin := range r.AllowedOrigin {
		if origin == "" || strings.ContainsFunc(strings.Replace(origin, "://", "", 1), func(r rune) bool { return r <= ' ' || r > '~' || r == '/' || r == ',' }) {
			return fmt.Sprintf("the origin %q is not like https://app.example.com, in ASCII and with no path or final slash", origin)
		}
	}
	for _, name := range slices.Concat(r.AllowedHeader, r.ExposeHeader) {
		if !httpguts.ValidHeaderFieldName(name) {
			return fmt.Sprintf("%q is not the name of one header", name)
		}
	}
	return ""
}
