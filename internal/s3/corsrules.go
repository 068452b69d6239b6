package s3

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
)

// The limits on CORS. The first three are S3's.
const (
	maxCORSBytes        = 64 << 10
	maxCORSRules        = 100
	maxCORSRuleID       = 255
	maxPreflightHeaders = 100
)

type corsDocument struct {
	XMLName   xml.Name   `xml:"CORSConfiguration"`
	Namespace string     `xml:"xmlns,attr"`
	Rules     []corsRule `xml:"CORSRule"`
	Unknown   *xml.Name  `xml:",any"`
}

type corsRule struct {
	ID                                                        string `xml:",omitempty"`
	AllowedOrigin, AllowedMethod, AllowedHeader, ExposeHeader []string
	MaxAgeSeconds                                             *int32
	Unknown                                                   *xml.Name `xml:",any"`
}

func (q *request) putBucketCORS() error {
	var document corsDocument
	if err := q.readDocument(maxCORSBytes, &document); err != nil {
		return err
	}
	if document.Unknown != nil || len(document.Rules) == 0 || len(document.Rules) > maxCORSRules {
		return s3err.BadRequest("MalformedXML", "CORSConfiguration must hold from 1 to 100 CORSRule elements, and nothing else.")
	}
	rules := make([]config.CORSRule, len(document.Rules))
	for i, r := range document.Rules {
		problem := r.normalize()
		// CheckBucket leaves this out, so that the rules which an earlier release took can be restored.
		for _, origin := range r.AllowedOrigin {
			problem = cmp.Or(problem, originProblem(origin))
		}
		if problem != "" {
			return s3err.BadRequest("InvalidRequest", fmt.Sprintf("CORS rule %d: %s.", i+1, problem))
		}
		rules[i] = config.CORSRule{
			ID: r.ID, Origins: r.AllowedOrigin, Methods: r.AllowedMethod, Headers: r.AllowedHeader, ExposedHeaders: r.ExposeHeader, MaxAge: r.MaxAgeSeconds,
		}
	}
	if err := q.Backend.SetCORS(q.caller, q.Bucket, rules); err != nil {
		return err
	}
	return q.respond(http.StatusOK)
}

// CheckBucket reports why S3 would refuse to create a bucket with this name and these rules. It trims the rules' values.
func CheckBucket(name string, rules []config.CORSRule) error {
	if !validBucketName(name) || len(rules) > maxCORSRules {
		return fmt.Errorf("bucket %.80q: its name is not valid, or it has more than %d CORS rules", name, maxCORSRules)
	}
	size := 0
	for i, r := range rules {
		for _, value := range slices.Concat([]string{r.ID}, r.Origins, r.Methods, r.Headers, r.ExposedHeaders) {
			size += len(value) + len("<ID></ID>") // the least that it takes in a document
		}
		if size > maxCORSBytes {
			return fmt.Errorf("bucket %s: its CORS rules take over 64 KiB", name)
		}
		if problem := (&corsRule{r.ID, r.Origins, r.Methods, r.Headers, r.ExposedHeaders, r.MaxAge, nil}).normalize(); problem != "" {
			return fmt.Errorf("bucket %s: CORS rule %d: %s", name, i+1, problem)
		}
	}
	return nil
}

// normalize trims the rule's values, and returns what is wrong with it.
func (r *corsRule) normalize() (problem string) {
	switch {
	case r.Unknown != nil:
		return "the element " + r.Unknown.Local + " is not known"
	case len(r.AllowedOrigin) == 0 || len(r.AllowedMethod) == 0:
		return "it needs an AllowedOrigin and an AllowedMethod"
	case len(r.ID) > maxCORSRuleID || r.MaxAgeSeconds != nil && *r.MaxAgeSeconds < 0:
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

func (q *request) getBucketCORS() error {
	b, err := q.latestBucket()
	if err != nil {
		return err
	}
	if len(b.CORS) == 0 {
		return s3err.New(http.StatusNotFound, "NoSuchCORSConfiguration", "The bucket has no CORS rules.")
	}
	document := corsDocument{Namespace: "http://s3.amazonaws.com/doc/2006-03-01/"}
	for _, r := range b.CORS {
		document.Rules = append(document.Rules, corsRule{r.ID, r.Origins, r.Methods, r.Headers, r.ExposedHeaders, r.MaxAge, nil})
	}
	return q.respondXML(http.StatusOK, document)
}

func (q *request) deleteBucketCORS() error {
	if err := q.Backend.SetCORS(q.caller, q.Bucket, nil); err != nil {
		return err
	}
	return q.respond(http.StatusNoContent)
}
