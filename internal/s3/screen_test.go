package s3

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func TestWhatS3IgnoresIsIgnored(t *testing.T) {
	f := start(t)
	for _, c := range []struct{ request, header, want string }{
		{"PUT /files/k", "X-Amz-Metadata-Directive: REPLACE", ""},
		{"PUT /files/k", "X-Amz-Tagging: ", ""},
		{"PUT /files/k", "X-Amz-Request-Payer: requester", ""},
		{"PUT /files/k", "X-Amz-Expected-Bucket-Owner: baton", ""},
		{"PUT /files/k", "X-Baton-Version: 1", ""},
		{"PUT /files/k", "X-Baton-Aside: true", ""},
		{"PUT /files/k", "X-Amz-Invented: 1", ""},
		{"PUT /files/k?Content-Type=text%2Fplain", "Content-Type: text/plain", ""},
		{"PUT /files/k?acl", "X-Amz-Acl: private", ""},
		{"GET /files/k?1799172000&v=2", "X-Amz-Acl: public-read", "content"},
		{"GET /files?list-type=2&metadata=true", "X-Amz-Optional-Object-Attributes: RestoreStatus", "<Key>k</Key>"},
		{"GET /files/k?acl", "Range: bytes=0-0", "<Permission>FULL_CONTROL</Permission>"},
		{"DELETE /files/other", "X-Amz-Meta-A: b", ""},
	} {
		method, target, _ := strings.Cut(c.request, " ")
		body := ""
		if method == http.MethodPut && !strings.HasSuffix(target, "?acl") {
			body = "content"
		}
		if got := f.do(method, target, body, c.header); got.status > 299 || !strings.Contains(got.body, c.want) {
			t.Errorf("%s with %s: %d %s", c.request, c.header, got.status, got.body)
		}
		f.holds("k", "content")
	}
}

func TestAnACLCanBeWrittenBack(t *testing.T) {
	f := start(t)
	f.put("k", "content")
	acl, err := f.sdk.GetObjectAcl(t.Context(), &sdk.GetObjectAclInput{Bucket: aws.String(bucket), Key: aws.String("k")})
	f.must(err)
	put := &sdk.PutObjectAclInput{Bucket: aws.String(bucket), Key: aws.String("k"), AccessControlPolicy: &types.AccessControlPolicy{Owner: acl.Owner, Grants: acl.Grants}}
	_, err = f.sdk.PutObjectAcl(t.Context(), put)
	f.must(err)
	put.AccessControlPolicy.Grants[0].Grantee.ID = aws.String("other")
	if _, err := f.sdk.PutObjectAcl(t.Context(), put); sdkCode(err) != "AccessControlListNotSupported" {
		t.Errorf("a grant to another user: %v", err)
	}
	f.holds("k", "content")
}

func TestAnyRegionIsTakenUnlessOneIsNamed(t *testing.T) {
	for _, named := range []string{"", "eu-west-1"} {
		f := start(t, func(f *fixture) { f.region = named })
		for _, region := range []string{"auto", "eu-west-1", "us-east-1"} {
			in := func(o *sdk.Options) { o.Region = region }
			got, err := f.sdk.GetBucketLocation(t.Context(), &sdk.GetBucketLocationInput{Bucket: aws.String(bucket)}, in)
			_, made := f.sdk.CreateBucket(t.Context(), &sdk.CreateBucketInput{
				Bucket: &region, CreateBucketConfiguration: &types.CreateBucketConfiguration{LocationConstraint: types.BucketLocationConstraint(region)},
			})
			if named != "" && region == "auto" {
				if sdkCode(err) != "AuthorizationHeaderMalformed" || sdkCode(made) != "InvalidLocationConstraint" {
					t.Errorf("%s in %s: %v, %v", region, named, err, made)
				}
			} else if err != nil || made != nil || string(got.LocationConstraint) != named {
				t.Errorf("%s in %q: %+v, %v, %v", region, named, got, err, made)
			}
		}
	}
}

func TestATabMayBeSignedAsItIsOrAsASpace(t *testing.T) {
	f := start(t)
	for signed, want := range map[string]int{"a\tb": http.StatusOK, "a b": http.StatusOK, "ab": http.StatusForbidden} {
		r := f.signed(http.MethodPut, "/files/k", "x", "X-Amz-Meta-Note: "+signed)
		r.Header.Set("X-Amz-Meta-Note", "a\tb")
		if got := f.reply(f.server.Client().Do(r)); got.status != want {
			t.Errorf("signed as %q: %d %s", signed, got.status, got.body)
		}
	}
	if got := f.do(http.MethodHead, "/files/k", "").header.Get("X-Amz-Meta-Note"); got != "a\tb" {
		t.Errorf("it came back as %q", got)
	}
}

// DuckDB signs so unless it is given a region.
func TestARegionMayBeEmpty(t *testing.T) {
	f := start(t)
	r := f.signed(http.MethodHead, "/files", "")
	keys := aws.Credentials{AccessKeyID: "access", SecretAccessKey: "secret"}
	f.must(v4.NewSigner().SignHTTP(t.Context(), keys, r, "UNSIGNED-PAYLOAD", "s3", "", time.Now()))
	if got := f.reply(f.server.Client().Do(r)); got.status != http.StatusOK || !strings.Contains(r.Header.Get("Authorization"), "//s3/") {
		t.Errorf("%+v", got)
	}
}
