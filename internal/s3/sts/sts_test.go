package sts

import (
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"baton.example/baton/client/shared/sigv4"
)

const folderPolicy = `{"Version": "2012-10-17", "Id": "ann", "Statement": [
	{"Sid": "Own", "Effect": "Allow", "Action": ["S3:PUTOBJECT", "s3:Get*"], "Resource": "arn:aws:s3:::ink/ann/*"},
	{"Effect": "Allow", "Action": "s3:GetObject", "Resource": ["arn:aws:s3:::brand-*/*.png", "arn:aws:s3:::ink/logo"]},
	{"Effect": "Allow", "Action": "s3:*", "Resource": ["arn:aws:s3:::ink", "arn:aws:s3:::ink/*"],
		"Condition": {"StringLike": {"S3:Prefix": ["ann/*", "shared"]}}}]}`

func TestWhatAPolicyAllows(t *testing.T) {
	p, err := ParsePolicy("\uFEFF" + folderPolicy)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		action       Actions
		bucket, name string
		want         bool
	}{
		{PutObject, "ink", "ann/a/b", true}, {GetObjectVersionTagging, "ink", "ann/a", true}, {DeleteObject, "ink", "ann/a", false},
		{PutObject, "ink", "ann", false}, {PutObject, "ink", "Ann/a", false}, {PutObject, "ink", "bob/ann/a", false},
		{PutObject, "inks", "ann/a", false}, {GetObject, "ink", "logo", true}, {GetObject, "ink", "logo2", false},
		{GetObject, "brand-1", "a/b.png", true}, {GetObject, "brand-1", "b.png.txt", false}, {PutObject, "brand-1", "b.png", false},
		{ListBucket, "ink", "ann/", true}, {ListBucketVersions, "ink", "shared", true}, {ListBucket, "ink", "shared/", false},
		{ListBucket, "ink", "", false}, {ListBucket, "brand-1", "ann/", false}, {DeleteObject, "ink", "shared", false},
	} {
		if p.Allows(c.action, c.bucket, c.name) != c.want {
			t.Errorf("%+v is wrong", c)
		}
	}
	for bucket, want := range map[string]bool{"ink": true, "brand-": true, "brand-2": true, "brand": false, "in": false, "inks": false} {
		if p.Reaches(bucket) != want {
			t.Errorf("reaching %s: want %t", bucket, want)
		}
	}
}

// refusedPolicies has the word that each refusal must name.
func refusedPolicies() map[string]string {
	with := func(rest string) string { return `{"Statement": {"Effect": "Allow", ` + rest + `}}` }
	listing := func(condition string) string {
		return with(`"Action": "s3:ListBucket", "Resource": "*", "Condition": ` + condition)
	}
	return map[string]string{
		``: "JSON", `{"Statement": []} x`: "JSON", `[]`: "object", `null`: "object", `{}`: "Statement", `{"Statement": []}`: "Statement",
		`{"Statement": [null]}`: "object", `{"statement": []}`: "statement", `{"Version": "2030-01-01"}`: "Version",
		`{"Statement": [], "Statement": []}`:                                "twice",
		`{"Statement": {"Effect": "Deny", "Action": "*", "Resource": "*"}}`: "Deny",
		`{"Statement": {"Action": "*", "Resource": "*"}}`:                   "Effect",

		with(`"Effect": "Deny", "Action": "*", "Resource": "*"`):                                           "twice",
		with(`"NotAction": "s3:PutObject", "Resource": "*"`):                                               "NotAction",
		with(`"Action": "*", "NotResource": "*"`):                                                          "NotResource",
		with(`"Action": "*", "Resource": "*", "Principal": "*"`):                                           "Principal",
		with(`"Action": "*"`):                                                                              "Resource",
		with(`"Action": [], "Resource": "*"`):                                                              "Action",
		with(`"Action": ["s3:GetObject", "s3:PutBucketPolicy"], "Resource": "*"`):                          "s3:PutBucketPolicy",
		with(`"Action": "kms:*", "Resource": "*"`):                                                         "kms:*",
		with(`"Action": "*", "Resource": "ink/*"`):                                                         "ink/*",
		with(`"Action": "*", "Resource": "arn:aws:s3:::ink/${aws:username}/*"`):                            "aws:username",
		with(`"Action": "*", "Resource": "arn:aws:s3:::ink/a?"`):                                           "a?",
		with(`"Action": "*", "Resource": "*", "Condition": {"IpAddress": {}}`):                             "IpAddress",
		listing(`{"StringNotLike": {"s3:prefix": "a"}}`):                                                   "StringNotLike",
		listing(`{"StringLike": {"s3:prefix": "a", "s3:delimiter": "/"}}`):                                 "s3:delimiter",
		listing(`{"StringLike": {"s3:prefix": "a", "s3:Prefix": "*"}}`):                                    "s3:prefix",
		listing(`{"StringLike": {"s3:prefix": "a", "s3:prefix": "*"}}`):                                    "twice",
		listing(`{"StringLike": {"s3:prefix": []}}`):                                                       "s3:prefix",
		listing(`{"StringLike": {"s3:prefix": [null]}}`):                                                   "s3:prefix",
		listing(`{"StringLike": {}}`):                                                                      "s3:prefix",
		listing(`null`):                                                                                    "object",
		with(`"Action": "s3:GetObject", "Resource": "*", "Condition": {"StringLike": {"s3:prefix": "a"}}`): "no listing",
	}
}

func TestAPolicyThatSaysMoreIsRefusedByName(t *testing.T) {
	for policy, word := range refusedPolicies() {
		_, err := ParseCall(sigv4.Query{{Name: "Action", Value: "AssumeRole"}, {Name: "Policy", Value: policy}}, time.Now())
		if err == nil || !strings.HasPrefix(err.Error(), "MalformedPolicyDocument") || !strings.Contains(err.Error(), word) {
			t.Errorf("%s: got %v, want %s", policy, err, word)
		}
	}
}

func TestTheParametersOfACall(t *testing.T) {
	const call = "Action=AssumeRole&Version=2011-06-15&RoleArn=any&RoleSessionName=ann"
	naming := func(key string) string {
		return `&Policy={"Statement":{"Effect":"Allow","Action":"*","Resource":"arn:aws:s3:::ink/` + key + `"}}`
	}
	room := maxPolicyChars + len("&Policy=") - len(naming(""))
	for query, want := range map[string]any{
		call: 3600, call + "&DurationSeconds=900&ExternalId=x&Tags=": 900, call + "&DurationSeconds=43200": 43200,
		call + naming(strings.Repeat("a", room)):   3600,
		call + naming(strings.Repeat("a", room+1)): "2048 characters",
		call + naming(strings.Repeat("é", room)):   "PackedPolicyTooLarge",
		call + "&DurationSeconds=899":              "DurationSeconds", call + "&DurationSeconds=43201": "DurationSeconds",
		call + "&DurationSeconds=1h": "DurationSeconds", call + "&PolicyArns.member.1.arn=x": "PolicyArns",
		call + "&Tags.member.1.Key=x": "Tags", call + "&Tags=x": "Tags", call + "&TokenCode=1": "TokenCode", call + "&policy=x": "policy",
		call + "%0A": "RoleSessionName", "Action=AssumeRole": "RoleSessionName", "Action=GetSessionToken": "InvalidAction",
	} {
		params, _ := sigv4.ParseQuery(query)
		s, err := ParseCall(params, time.Unix(0, 0))
		if word, refused := want.(string); refused != (err != nil) || refused && !strings.Contains(err.Error(), word) {
			t.Errorf("%.120s: got %v, want %v", query, err, want)
		} else if !refused && int(s.Expires) != want {
			t.Errorf("%.120s lasts %d s", query, s.Expires)
		}
	}
}

// Whatever is taken narrows its session, and comes out of the token as it went in.
func FuzzPolicy(f *testing.F) {
	f.Add(folderPolicy)
	for policy := range refusedPolicies() {
		f.Add(policy)
	}
	f.Fuzz(func(t *testing.T, text string) {
		p, err := packablePolicy(text)
		if err != nil {
			return
		}
		token, _ := Signer("key").Sign("parent", &Session{Name: strings.Repeat("n", 64), Policy: p})
		opened, _ := Signer("key").Open(token)
		if len(p) == 0 || opened == nil || !reflect.DeepEqual(opened.Policy, p) {
			t.Fatalf("%+v comes back as %+v", p, opened)
		}
	})
}

// No text but the token itself opens.
func FuzzToken(f *testing.F) {
	policy, _ := ParsePolicy(folderPolicy)
	token, credentials := Signer("key").Sign("parent", &Session{Name: "ann", Expires: 1, Policy: policy})
	if s, _ := Signer("another key").Open(token); s != nil || !IsAccessKey(credentials.AccessKey) {
		f.Fatalf("another key opens %+v, whose access key is %s", s, credentials.AccessKey)
	}
	for _, seed := range []string{token, token + "\n", token + "A", token[:20], "other" + token, "", "."} {
		f.Add(seed)
	}
	for i := range token {
		f.Add(token[:i] + string(token[i]^1) + token[i+1:])
	}
	f.Fuzz(func(t *testing.T, text string) {
		if s, got := Signer("key").Open(text); (s != nil) != (text == token) || (got == credentials) != (text == token) {
			t.Fatalf("%q opens as %+v", text, s)
		}
	})
}

func FuzzPattern(f *testing.F) {
	for _, seed := range [][2]string{{"a*a", "a"}, {"a*b*b", "ab"}, {"*ab*b", "aabb"}, {"**", ""}, {"a", "ab"}, {"ink/*", "ink/"}} {
		f.Add(seed[0], seed[1])
	}
	f.Fuzz(func(t *testing.T, pattern, text string) {
		same, err := regexp.Compile(`(?s)^` + strings.ReplaceAll(regexp.QuoteMeta(pattern), `\*`, ".*") + `$`)
		if err == nil && strings.ToValidUTF8(text, "") == text && matches(pattern, text) != same.MatchString(text) {
			t.Fatalf("%q on %q gives %t", pattern, text, matches(pattern, text))
		}
	})
}
