package sts

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"baton.example/baton/internal/proto/bucketpolicy"
)

const arn = "arn:aws:s3:::"

// ParsePolicy reads IAM's JSON. It refuses by name whatever it could not honour, and never returns an empty Policy.
func ParsePolicy(text string) (p Policy, _ error) {
	document := []byte(strings.TrimPrefix(text, "\uFEFF"))
	if !json.Valid(document) || !utf8.Valid(document) {
		return nil, errors.New("it must be JSON, in UTF-8")
	}
	policy, err := elements(document, "Version", "Id", "Statement")
	if err != nil {
		return nil, err
	}
	if version := policy["Version"]; version != nil && !bucketpolicy.IsOnly(version, "2012-10-17") && !bucketpolicy.IsOnly(version, "2008-10-17") {
		return nil, fmt.Errorf("its Version is %.80s, and must be 2012-10-17", version)
	}
	for _, statement := range bucketpolicy.OneOrMany[json.RawMessage](policy["Statement"]) {
		s, err := parseStatement(statement)
		if err != nil {
			return nil, err
		}
		p = append(p, s)
	}
	if len(p) == 0 {
		return nil, errors.New("it has no Statement")
	}
	return p, nil
}

func unsupported(format string, args ...any) error {
	return fmt.Errorf("it has %s, which Baton does not support", fmt.Sprintf(format, args...))
}

func elements(object json.RawMessage, known ...string) (map[string]json.RawMessage, error) {
	found, err := bucketpolicy.Fields(object)
	for _, name := range slices.Sorted(maps.Keys(found)) {
		if !slices.Contains(known, name) {
			return nil, unsupported("%.80q", name)
		}
	}
	return found, err
}

func parseStatement(text json.RawMessage) (s Statement, _ error) {
	given, err := elements(text, "Sid", "Effect", "Action", "Resource", "Condition")
	switch {
	case err != nil:
		return s, err
	case given["Effect"] == nil:
		return s, errors.New("each statement needs an Effect")
	case !bucketpolicy.IsOnly(given["Effect"], "Allow"):
		return s, unsupported("the Effect %.80s", given["Effect"])
	}
	var actionsErr, resourcesErr, conditionErr error
	s.Actions, actionsErr = parseActions(given["Action"])
	s.Resources, resourcesErr = parseResources(given["Resource"])
	if given["Condition"] != nil {
		s.Prefixes, conditionErr = parseCondition(given["Condition"])
		s.Actions &= Listings // as in IAM, the condition fails for a call that has no prefix
	}
	if err := cmp.Or(actionsErr, resourcesErr, conditionErr); err != nil {
		return s, err
	}
	if s.Actions == 0 {
		return s, errors.New("it has a Condition on s3:prefix in a statement that allows no listing")
	}
	return s, nil
}

// patterns reads a string, or a list of at least one.
func patterns(element string, text json.RawMessage) (all []string, _ error) {
	given := bucketpolicy.OneOrMany[*string](text)
	if len(given) == 0 || slices.Contains(given, nil) {
		return nil, fmt.Errorf("a statement needs a string or a list of strings as its %s", element)
	}
	for _, pattern := range given {
		if strings.Contains(*pattern, "${") || strings.Contains(*pattern, "?") {
			return nil, unsupported("a variable or a ? in the %s %.80q", element, *pattern)
		}
		all = append(all, *pattern)
	}
	return all, nil
}

func parseActions(text json.RawMessage) (all Actions, _ error) {
	given, err := patterns("Action", text)
	for _, pattern := range given {
		var matched Actions
		lower := strings.ToLower(pattern)
		for name, action := range actionNamed {
			if matches(lower, name) {
				matched |= action
			}
		}
		if matched == 0 {
			return 0, unsupported("the Action %.80q", pattern)
		}
		all |= matched
	}
	return all, err
}

func parseResources(text json.RawMessage) ([]string, error) {
	all, err := patterns("Resource", text)
	for i, pattern := range all {
		resource, isS3 := strings.CutPrefix(pattern, arn)
		if !isS3 && pattern != "*" || resource == "" {
			return nil, fmt.Errorf("the Resource %.80q must be *, or %s and a bucket", pattern, arn)
		}
		all[i] = resource
	}
	return all, err
}

func parseCondition(text json.RawMessage) (prefixes []string, _ error) {
	operators, err := elements(text, "StringLike")
	if err != nil {
		return nil, err
	}
	keys, err := bucketpolicy.Fields(operators["StringLike"])
	if err != nil {
		return nil, fmt.Errorf("a Condition must be StringLike on s3:prefix: %w", err)
	}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		if !strings.EqualFold(key, "s3:prefix") || prefixes != nil {
			return nil, unsupported("a Condition on %.80q", key)
		}
		if prefixes, err = patterns(key, keys[key]); err != nil {
			return nil, err
		}
	}
	if prefixes == nil {
		return nil, errors.New("a Condition must be StringLike on s3:prefix")
	}
	return prefixes, nil
}
