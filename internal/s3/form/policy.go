package form

import (
	"encoding/base64"
	"encoding/json"
	"net/http"
	"regexp"
	"strings"
	"time"

	"baton.example/baton/internal/s3/checksum"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
)

// policy is what the signer of a form lets its holder upload.
type policy struct {
	expires     time.Time
	rules       []fieldRule
	least, most int64 // the file's size
}

// fieldRule is a condition on one field. An absent field counts as empty.
type fieldRule struct {
	field, value string // the name is canonical, as a header's
	prefix       bool
}

func invalidPolicy(why string) error {
	return s3err.BadRequest("InvalidPolicyDocument", "The form's policy "+why+".")
}

func deniedByPolicy(why string) error {
	return s3err.New(http.StatusForbidden, "AccessDenied", "Invalid according to Policy: "+why+".")
}

// laxJSON matches a string, or a comma that ends a list or an object.
var laxJSON = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|,\s*[\]}]`)

// strictJSON respells what S3 allows in a policy and JSON does not: a trailing comma, and the escapes \$ and \v.
func strictJSON(text []byte) []byte {
	escapes := strings.NewReplacer(`\\`, `\\`, `\$`, `$`, `\v`, `\u000b`)
	return laxJSON.ReplaceAllFunc(text, func(match []byte) []byte {
		return []byte(escapes.Replace(strings.TrimPrefix(string(match), ",")))
	})
}

func parsePolicy(encoded string) (*policy, error) {
	text, err := base64.StdEncoding.DecodeString(encoded)
	var document map[string]json.RawMessage // a struct would take the names in any case, which S3 does not
	if err != nil || json.Unmarshal(strictJSON(text), &document) != nil {
		return nil, invalidPolicy("is not a JSON object in base64")
	}
	p := &policy{most: spec.MaxObjectBytes}
	if json.Unmarshal(document["expiration"], &p.expires) != nil {
		return nil, invalidPolicy("needs an expiration such as 2027-01-06T04:00:00Z")
	}
	var conditions []json.RawMessage
	if json.Unmarshal(document["conditions"], &conditions) != nil || len(conditions) == 0 {
		return nil, invalidPolicy("needs a list of conditions")
	}
	for _, c := range conditions {
		if !p.add(c) {
			return nil, invalidPolicy("has the condition " + string(c) + ", which is none of {FIELD: VALUE}, eq, starts-with and content-length-range")
		}
	}
	return p, nil
}

// add reports whether the condition is valid.
func (p *policy) add(condition json.RawMessage) bool {
	var exact map[string]string
	if json.Unmarshal(condition, &exact) == nil {
		for field, value := range exact {
			p.rules = append(p.rules, fieldRule{field: http.CanonicalHeaderKey(field), value: value})
		}
		return len(exact) > 0
	}
	var terms []json.RawMessage
	var operator, field, value string
	if json.Unmarshal(condition, &terms) != nil || len(terms) != 3 || json.Unmarshal(terms[0], &operator) != nil {
		return false
	}
	if operator = strings.ToLower(operator); operator == "content-length-range" {
		least, leastOK := spec.ParseOffset(strings.Trim(string(terms[1]), `"`), 0)
		most, mostOK := spec.ParseOffset(strings.Trim(string(terms[2]), `"`), 0)
		p.least, p.most = max(p.least, least), min(p.most, most)
		return leastOK && mostOK
	}
	if json.Unmarshal(terms[1], &field) != nil || json.Unmarshal(terms[2], &value) != nil {
		return false
	}
	field, named := strings.CutPrefix(field, "$")
	p.rules = append(p.rules, fieldRule{http.CanonicalHeaderKey(field), value, operator == "starts-with"})
	return named && (operator == "eq" || operator == "starts-with")
}

func (r fieldRule) allows(value string) bool {
	if !r.prefix {
		return value == r.value
	}
	if r.field != "Content-Type" {
		return strings.HasPrefix(value, r.value)
	}
	// Browsers go by the last type of a list, so "image/png,text/html" must not pass for an image.
	for kind := range strings.SplitSeq(value, ",") {
		if !strings.HasPrefix(strings.TrimSpace(kind), r.value) {
			return false
		}
	}
	return true
}

// check makes sure that every rule holds, and that the form's holder has added no field of their own.
func (p *policy) check(fields http.Header, now time.Time) error {
	if now.After(p.expires) {
		return deniedByPolicy("Policy expired")
	}
	ruled := map[string]bool{"Policy": true, "Signature": true, "X-Amz-Signature": true, "Awsaccesskeyid": true}
	for _, r := range p.rules {
		if !r.allows(fields.Get(r.field)) {
			return deniedByPolicy("the condition on " + strings.ToLower(r.field) + " fails")
		}
		ruled[r.field] = true
	}
	for name := range fields {
		// A checksum can only make the upload fail.
		if !ruled[name] && !strings.HasPrefix(name, "X-Ignore-") && !strings.HasPrefix(name, checksum.Prefix) {
			return deniedByPolicy("no condition covers the field " + strings.ToLower(name))
		}
	}
	return nil
}
