package bucketpolicy

import (
	"fmt"
	"strings"
	"testing"
)

func TestOnlyPublicDownloadsAreTakenAndTheRestIsRefusedByName(t *testing.T) {
	const (
		allow    = `"Effect": "Allow", "Principal": "*", `
		download = allow + `"Action": "s3:GetObject", "Resource": "arn:aws:s3:::ink/pub/*"`
		onBucket = allow + `"Resource": "arn:aws:s3:::ink", "Action": `
	)
	with := func(old, other string) string { return "{" + strings.Replace(download, old, other, 1) + "}" }
	beside := func(actions string) string { return "[{" + download + "}, {" + onBucket + actions + "}]" }
	for _, c := range [][2]string{
		{"{" + download + "}", "[pub/*] <nil>"},
		{with(`"*"`, `{"AWS": ["*"]}`), "[pub/*] <nil>"},
		{with("pub/*", "logo.png"), "[logo.png] <nil>"},
		{with("s3:GetObject", "S3:GETOBJECT"), "[pub/*] <nil>"},
		{beside(`["s3:GetBucketLocation", "s3:ListBucket"]`), "[pub/*] <nil>"},
		{beside(`"s3:ListBucket"`), "the Action s3:ListBucket"},
		{with("Allow", "Deny"), `the Effect "Deny"`},
		{with(`"*"`, `{"AWS": "ann"}`), "the Principal"},
		{with(`"*"`, `{"AWS": "*", "Service": "cdn"}`), "the Principal"},
		{with("GetObject", "Get*"), "the Action s3:Get*"},
		{with("Resource", "NotResource"), "the element NotResource"},
		{with(`"Action"`, `"Condition": {}, "Action"`), "a Condition"},
		{with(`"Effect"`, `"Effect": "Deny", "Effect"`), "Effect twice"},
		{with("pub/*", "*/pub/*"), "before its end"},
		{with("pub/*", "${aws:username}/*"), "a variable"},
		{with("ink/", "inks/"), "is not in"},
		{with("/pub/*", ""), "no statement that allows"},
		{with(`"s3:GetObject"`, `["s3:GetObject", 1]`), "needs an Effect"},
		{"[]", "no statement that allows"},
		{"[1]", "no JSON object"},
		{"[", "must be JSON"},
	} {
		public, err := Parse("ink", []byte(`{"Version": "2012-10-17", "Statement": `+c[0]+"}"))
		if got := fmt.Sprint(public, err); !strings.Contains(got, c[1]) || err != nil && public != nil {
			t.Errorf("%s gives %s, want %s", c[0], got, c[1])
		}
	}
}
