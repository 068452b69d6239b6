// Package bucketpolicy reads the bucket policies that Baton takes: those that only let everybody download some files.
package bucketpolicy

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"
)

// MaxBytes is S3's limit on a policy.
const MaxBytes = 20 << 10

var (
	// ErrMalformed marks a policy that S3 would refuse too.
	ErrMalformed = errors.New("the policy is malformed")
	// ErrUnsupported marks one that does more than to make files public.
	ErrUnsupported = errors.New("a policy may only allow everybody s3:GetObject")
)

func malformed(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
}

func unsupported(format string, args ...any) error {
	return fmt.Errorf("%w, and this one has %s", ErrUnsupported, fmt.Sprintf(format, args...))
}

const (
	getObject, listBucket, getLocation = "s3:getobject", "s3:listbucket", "s3:getbucketlocation"

	arn = "arn:aws:s3:::"
)

// reading is what the statements so far have allowed.
type reading struct {
	bucket         string
	public         []string
	lists, locates bool
}

// Parse returns the files that a bucket's policy makes public. Each is a name, or a prefix followed by *.
//
// `mc anonymous set download` adds s3:GetBucketLocation and s3:ListBucket. Parse takes that pair, and grants neither.
func Parse(bucket string, text []byte) (public []string, _ error) {
	if len(text) > MaxBytes || !json.Valid(text) || !utf8.Valid(text) {
		return nil, malformed("it must be JSON, of at most 20 KiB, in UTF-8")
	}
	policy, err := fields(text, "Version", "Id", "Statement")
	if err != nil {
		return nil, err
	}
	r := reading{bucket: bucket}
	for _, statement := range OneOrMany[json.RawMessage](policy["Statement"]) {
		if err := r.add(statement); err != nil {
			return nil, err
		}
	}
	switch {
	case r.lists && (!r.locates || r.public == nil):
		return nil, unsupported("the Action s3:ListBucket")
	case r.public == nil && !r.locates:
		return nil, malformed("it has no statement that allows s3:GetObject on %s%s/*, or a part of that", arn, bucket)
	}
	return slices.Compact(slices.Sorted(slices.Values(r.public))), nil
}

func (r *reading) add(text json.RawMessage) error {
	s, err := fields(text, "Sid", "Effect", "Principal", "Action", "Resource", "Condition")
	if err != nil {
		return err
	}
	actions, resources := OneOrMany[string](s["Action"]), OneOrMany[string](s["Resource"])
	switch {
	case s["Effect"] == nil || s["Principal"] == nil || len(actions) == 0 || len(resources) == 0:
		return malformed("each statement needs an Effect, a Principal, an Action and a Resource")
	case !IsOnly(s["Effect"], "Allow"):
		return unsupported("the Effect %.80s", s["Effect"])
	case !isEverybody(s["Principal"]):
		return unsupported("the Principal %.80s", s["Principal"])
	}
	downloads := false
	for _, action := range actions {
		switch strings.ToLower(action) {
		case getObject:
			downloads = true
		case listBucket:
			r.lists = true
		case getLocation:
			r.locates = true
		default:
			return unsupported("the Action %.80s", action)
		}
	}
	if downloads && s["Condition"] != nil {
		return unsupported("a Condition")
	}
	for _, resource := range resources {
		files, err := r.filesOf(resource)
		if err != nil {
			return err
		}
		if downloads && files != "" {
			r.public = append(r.public, files)
		}
	}
	return nil
}

// filesOf returns nothing for the bucket itself.
func (r *reading) filesOf(resource string) (string, error) {
	bucket, files, _ := strings.Cut(resource, "/")
	switch literal := strings.TrimSuffix(files, "*"); {
	case bucket != arn+r.bucket:
		return "", malformed("the Resource %.80q is not in %s%s", resource, arn, r.bucket)
	case strings.ContainsAny(literal, "*?") || strings.Contains(literal, "${"):
		return "", unsupported("the Resource %.80q, with a variable, a ?, or a * before its end", resource)
	}
	return files, nil
}

func isEverybody(principal json.RawMessage) bool {
	accounts, err := fields(principal, "AWS")
	return IsOnly(principal, "*") || err == nil && IsOnly(accounts["AWS"], "*")
}

// IsOnly reports whether some JSON is a word, or a list of that one word.
func IsOnly(text json.RawMessage, word string) bool {
	return slices.Equal(OneOrMany[string](text), []string{word})
}

// OneOrMany returns nothing for JSON that is neither a T nor a list of them.
func OneOrMany[T any](text json.RawMessage) []T {
	var many []T
	if json.Unmarshal(text, &many) == nil {
		return many
	}
	var one T
	if json.Unmarshal(text, &one) == nil {
		return []T{one}
	}
	return nil
}

func fields(text json.RawMessage, known ...string) (map[string]json.RawMessage, error) {
	found, err := Fields(text)
	if err != nil {
		return nil, malformed("%v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(found)) {
		if !slices.Contains(known, name) {
			return nil, unsupported("the element %.80s", name)
		}
	}
	return found, nil
}

// Fields takes valid JSON. json.Unmarshal would drop the first of two fields with one name, which may be a Deny.
func Fields(text json.RawMessage) (map[string]json.RawMessage, error) {
	decoder, found := json.NewDecoder(bytes.NewReader(text)), map[string]json.RawMessage{}
	if first, _ := decoder.Token(); first != json.Delim('{') {
		return nil, fmt.Errorf("%.80s is no JSON object", text)
	}
	for decoder.More() {
		token, _ := decoder.Token()
		name, _ := token.(string)
		var value json.RawMessage
		if err := decoder.Decode(&value); err != nil || found[name] != nil {
			return nil, fmt.Errorf("it has %.80s twice", name)
		}
		found[name] = value
	}
	return found, nil
}

// Covers reports whether a file is among those that Parse has returned.
func Covers(public []string, name string) bool {
	return slices.ContainsFunc(public, func(files string) bool {
		prefix, open := strings.CutSuffix(files, "*")
		return name == prefix || open && strings.HasPrefix(name, prefix)
	})
}
