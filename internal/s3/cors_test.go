package s3

import (
	"net/http"
	"reflect"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// unsigned sends what a browser would. Each header is "Name: value".
func (f *fixture) unsigned(method, url, body string, headers ...string) reply {
	f.Helper()
	r, err := http.NewRequest(method, url, strings.NewReader(body))
	f.must(err)
	for _, h := range headers {
		name, value, _ := strings.Cut(h, ": ")
		r.Header.Add(name, value)
	}
	return f.reply(f.server.Client().Do(r))
}

func TestCORS(t *testing.T) {
	f, ctx, name := start(t), t.Context(), aws.String(bucket)
	rules := []types.CORSRule{
		{
			ID: aws.String("app"), AllowedOrigins: []string{"https://*.ink.test"}, AllowedMethods: []string{"PUT", "GET"},
			AllowedHeaders: []string{"Content-Type", "x-amz-*"}, ExposeHeaders: []string{"ETag"}, MaxAgeSeconds: aws.Int32(0),
		},
		{AllowedOrigins: []string{"*"}, AllowedMethods: []string{"GET"}},
	}
	_, err := f.sdk.PutBucketCors(ctx, &sdk.PutBucketCorsInput{Bucket: name, CORSConfiguration: &types.CORSConfiguration{CORSRules: rules}})
	f.must(err)
	got, err := f.sdk.GetBucketCors(ctx, &sdk.GetBucketCorsInput{Bucket: name})
	f.must(err)
	if !reflect.DeepEqual(got.CORSRules, rules) {
		t.Errorf("the rules came back as %+v", got.CORSRules)
	}
	preflight := func(bucket, origin, method, headers string) reply {
		return f.unsigned(http.MethodOptions, f.server.URL+"/"+bucket+"/a?uploads", "",
			"Origin: "+origin, "Access-Control-Request-Method: "+method, "Access-Control-Request-Headers: "+headers)
	}
	for _, c := range []struct{ origin, method, headers, allowed string }{
		{"https://app.ink.test", "PUT", "content-type, X-Amz-Meta-A", "https://app.ink.test"},
		{"https://app.ink.test", "PUT", "content-type, range", ""},
		{"https://app.ink.test", "DELETE", "", ""},
		{"https://ink.test", "PUT", "", ""},
		{"https://app.ink.test.other.test", "PUT", "", ""},
		{"http://app.ink.test", "PUT", "", ""},
		{"https://other.test", "GET", "", "*"},
		{"https://other.test", "GET", "range", ""},
	} {
		r := preflight(bucket, c.origin, c.method, c.headers)
		if r.header.Get("Access-Control-Allow-Origin") != c.allowed || (r.status == http.StatusOK) != (c.allowed != "") {
			t.Errorf("%+v: %d %v", c, r.status, r.header)
		}
	}
	if h := preflight(bucket, "https://a.ink.test", "PUT", "x-amz-a").header; h.Get("Access-Control-Max-Age") != "0" || h.Get("Access-Control-Allow-Headers") != "x-amz-a" {
		t.Errorf("the preflight's headers are %v", h)
	}
	if r := f.unsigned(http.MethodGet, f.server.URL+"/files/a", "", "Origin: https://a.ink.test"); r.code != "AccessDenied" ||
		r.header.Get("Access-Control-Allow-Origin") != "https://a.ink.test" || r.header.Get("Access-Control-Expose-Headers") != "ETag" {
		t.Errorf("CORS must grant nothing, and let the page read the refusal: %d %v", r.status, r.header)
	}
	if r := f.put("a", "text"); r.header.Get("Vary") != "Origin" || r.header.Get("Access-Control-Allow-Origin") != "" {
		t.Errorf("with no Origin the headers are %v", r.header)
	}

	_, err = f.sdk.DeleteBucketCors(ctx, &sdk.DeleteBucketCorsInput{Bucket: name})
	f.must(err)
	if _, err := f.sdk.GetBucketCors(ctx, &sdk.GetBucketCorsInput{Bucket: name}); sdkCode(err) != "NoSuchCORSConfiguration" {
		t.Errorf("after the deletion: %v", err)
	}
	if a, b := preflight(bucket, "https://other.test", "GET", ""), preflight("nones", "https://other.test", "GET", ""); a.code != "AccessForbidden" || b.code != a.code {
		t.Errorf("with no rules: %s; with no bucket: %s", a.code, b.code)
	}
}

func TestCORSRulesAsPeopleTypeThem(t *testing.T) {
	f := start(t)
	const origin, method = "<AllowedOrigin>https://ink.test</AllowedOrigin>", "<AllowedMethod>GET</AllowedMethod>"
	document := func(rule string) string {
		return "<CORSConfiguration><CORSRule>" + rule + "</CORSRule></CORSConfiguration>"
	}
	typed := "\ufeff<?xml version='1.0' encoding='utf-8'?>\r\n" +
		document("<!-- the app -->\r\n<AllowedOrigin>\r\n  https://Ink.test </AllowedOrigin><AllowedMethod>get</AllowedMethod><MaxAgeSeconds> 5 </MaxAgeSeconds>")
	if r := f.do(http.MethodPut, "/files?cors", typed); r.status != http.StatusOK {
		t.Fatal(r.body)
	}
	for text, want := range map[string]string{
		"":               "from 1 to 100",
		document(origin): "AllowedMethod",
		document(origin + "<AllowedMethod>PATCH</AllowedMethod>"):                  "PATCH",
		document(origin + method + "<AllowedOrigins>*</AllowedOrigins>"):           "AllowedOrigins",
		document(method + "<AllowedOrigin>https://ink.test/</AllowedOrigin>"):      "final slash",
		document(method + "<AllowedOrigin>https://*.*.test</AllowedOrigin>"):       "more than one",
		document(origin + method + "<ExposeHeader>a&#10;b: c</ExposeHeader>"):      "one header",
		document(origin + method + "<MaxAgeSeconds>-1</MaxAgeSeconds>"):            "negative",
		document(strings.Repeat(origin+method+"</CORSRule><CORSRule>", 100)):       "from 1 to 100",
		document(origin + method + "<ID>" + strings.Repeat("x", 64<<10) + "</ID>"): "at most 65536",
	} {
		if r := f.do(http.MethodPut, "/files?cors", text); r.status != http.StatusBadRequest || !strings.Contains(r.body, want) {
			t.Errorf("%.200s: %d %s", text, r.status, r.body)
		}
	}
	if r := f.unsigned(http.MethodOptions, f.server.URL+"/files", "", "Origin: https://ink.test", "Access-Control-Request-Method: GET"); r.header.Get("Access-Control-Max-Age") != "5" {
		t.Errorf("the typed rule does not hold: %d %v", r.status, r.header)
	}
}
