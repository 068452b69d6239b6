package s3

import (
	"bytes"
	"encoding/base64"
	"io"
	"maps"
	"mime/multipart"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/internal/s3/budget"
	"baton.example/baton/internal/s3/form"
)

type fields = map[string]string

// signForm has the SDK sign a form for a key under up/.
func (f *fixture) signForm(lasts time.Duration, conditions ...any) fields {
	f.Helper()
	signed, err := sdk.NewPresignClient(f.sdk).PresignPostObject(f.Context(), &sdk.PutObjectInput{Bucket: aws.String(bucket), Key: aws.String("up/${filename}")},
		func(o *sdk.PresignPostOptions) {
			o.Expires, o.Conditions = lasts, append(conditions, []any{"starts-with", "$key", "up/"})
		})
	f.must(err)
	return signed.Values
}

// formRequest is what a browser sends for a form with a button after its file. The holder has set the fields in changed.
func (f *fixture) formRequest(signed, changed fields, content string) *http.Request {
	f.Helper()
	var body bytes.Buffer
	w, all := multipart.NewWriter(&body), maps.Clone(signed)
	maps.Copy(all, changed)
	for name, value := range all {
		f.must(w.WriteField(name, value))
	}
	file, err := w.CreateFormFile("file", `C:\pictures\k`)
	f.must(err)
	_, err = io.WriteString(file, content)
	f.must(err)
	f.must(w.WriteField("submit", "Upload"))
	f.must(w.Close())
	r, err := http.NewRequest(http.MethodPost, f.server.URL+"/"+bucket, &body)
	f.must(err)
	r.Header.Set("Content-Type", w.FormDataContentType())
	return r
}

func (f *fixture) post(r *http.Request) reply {
	f.Helper()
	return f.reply(f.server.Client().Transport.RoundTrip(r))
}

func TestAFormStoresItsFileAndItsSignedFieldsOnly(t *testing.T) {
	f := start(t)
	signed := f.signForm(time.Minute, []any{"starts-with", "$Content-Type", "image/"}, fields{"x-amz-meta-user": "7"})
	for _, size := range []int{1, 4*budget.FreeBytes - 1, 4 * budget.FreeBytes, 9<<20 + 1} {
		content := strings.Repeat("\r\n--x", size)[:size]
		r := f.formRequest(signed, fields{"Content-Type": "image/png", "x-amz-meta-user": "7", "x-ignore-me": "x"}, content)
		r.Header.Set("X-Amz-Meta-Admin", "yes")
		if got := f.post(r); got.status != http.StatusNoContent || got.header.Get("Location") != f.server.URL+"/files/up/k" {
			t.Fatalf("%d bytes: %+v", size, got)
		}
		f.holds("up/k", content)
		if h := f.do(http.MethodHead, "/files/up/k", "").header; h.Get("Content-Type") != "image/png" || h.Get("X-Amz-Meta-User") != "7" || h.Get("X-Amz-Meta-Admin") != "" {
			t.Errorf("the file's headers are %v", h)
		}
	}
}

func TestAFormChoosesItsAnswer(t *testing.T) {
	f := start(t)
	signed := f.signForm(time.Minute, []any{"starts-with", "$success_action_status", ""}, []any{"starts-with", "$success_action_redirect", ""})
	if got := f.post(f.formRequest(signed, fields{"success_action_status": "201"}, "")); got.status != http.StatusCreated || !strings.Contains(got.body, "<Key>up/k</Key>") {
		t.Errorf("%+v", got)
	}
	got := f.post(f.formRequest(signed, fields{"success_action_redirect": "https://app.test/done?a=1"}, ""))
	if got.status != http.StatusSeeOther || got.header.Get("Location") != "https://app.test/done?a=1&bucket=files&key=up%2Fk&etag=%22d41d8cd98f00b204e9800998ecf8427e%22" {
		t.Errorf("%+v", got)
	}
}

// An answer with too large a header would count against its server in a proxy.
func TestAFormWithAHugeRedirectIsRefused(t *testing.T) {
	f := start(t)
	f.put("up/k", "old")
	signed := f.signForm(time.Minute, []any{"starts-with", "$success_action_redirect", ""})
	got := f.post(f.formRequest(signed, fields{"success_action_redirect": "https://app.test/" + strings.Repeat("é", 12000)}, "new"))
	if got.status != http.StatusBadRequest {
		t.Errorf("got status %d", got.status)
	}
	f.holds("up/k", "old")
}

func TestAFormsLocationHasItsProxysScheme(t *testing.T) {
	f := start(t)
	r := f.formRequest(f.signForm(time.Minute), nil, "")
	r.Header.Set("X-Forwarded-Proto", "https")
	if got := f.post(r).header.Get("Location"); !strings.HasPrefix(got, "https://") {
		t.Errorf("the location is %q", got)
	}
}

func TestAFormIsHeldToItsPolicy(t *testing.T) {
	f := start(t)
	f.put("up/k", "old")
	sized := f.signForm(time.Minute, []any{"content-length-range", 2, 100_000})
	open := func(field string) fields { return f.signForm(time.Minute, []any{"starts-with", "$" + field, ""}) }
	forged := base64.StdEncoding.EncodeToString([]byte(`{"expiration": "2100-01-01T00:00:00Z", "conditions": [{"bucket": "files"}]}`))
	for name, c := range map[string]struct {
		signed, changed fields
		size            int
		code            string
	}{
		"too large":       {sized, nil, 100_001, "EntityTooLarge"},
		"far too large":   {sized, nil, 3 << 20, "EntityTooLarge"},
		"too small":       {sized, nil, 1, "EntityTooSmall"},
		"another key":     {sized, fields{"key": "elsewhere"}, 2, "AccessDenied"},
		"the key twice":   {sized, fields{"KEY": "up/other"}, 2, "MalformedPOSTRequest"},
		"no key":          {sized, fields{"key": ""}, 2, "InvalidArgument"},
		"an added field":  {sized, fields{"Content-Type": "text/html"}, 2, "AccessDenied"},
		"another policy":  {sized, fields{"policy": forged}, 2, "SignatureDoesNotMatch"},
		"a bad checksum":  {sized, fields{"x-amz-checksum-crc32": zeros(4)}, 2, "BadDigest"},
		"long fields":     {sized, fields{"x-ignore-me": strings.Repeat("x", form.MaxLeadBytes)}, 2, "MaxPostPreDataLengthExceededError"},
		"unsigned":        {fields{"key": "up/k"}, nil, 2, "AccessDenied"},
		"expired":         {f.signForm(-time.Minute), nil, 2, "AccessDenied"},
		"a missing field": {f.signForm(time.Minute, fields{"x-amz-meta-user": "7"}), nil, 2, "AccessDenied"},
		"a second type":   {f.signForm(time.Minute, []any{"starts-with", "$Content-Type", "image/"}), fields{"Content-Type": "image/png,text/html"}, 2, "AccessDenied"},
		"an unknown rule": {f.signForm(time.Minute, []any{"ends-with", "$key", "k"}), nil, 2, "InvalidPolicyDocument"},
		"a public ACL":    {open("acl"), fields{"acl": "public-read"}, 2, "AccessControlListNotSupported"},
		"a copy":          {open("x-amz-copy-source"), fields{"x-amz-copy-source": "files/secret"}, 2, "NotImplemented"},
		"a line break":    {open("x-amz-meta-a"), fields{"x-amz-meta-a": "a\r\nSet-Cookie: x"}, 2, "InvalidArgument"},
	} {
		if got := f.post(f.formRequest(c.signed, c.changed, strings.Repeat("x", c.size))); got.code != c.code {
			t.Errorf("%s: got %d %s, want %s", name, got.status, got.body, c.code)
		}
		f.holds("up/k", "old")
	}

	elsewhere := f.formRequest(sized, fields{"bucket": bucket}, "new")
	elsewhere.URL.Path = "/other"
	if got := f.post(elsewhere); got.code != "AccessDenied" {
		t.Errorf("another bucket: %+v", got)
	}
	cut := f.formRequest(sized, nil, strings.Repeat("x", 1000))
	cut.ContentLength -= 500
	cut.Body = io.NopCloser(io.LimitReader(cut.Body, cut.ContentLength))
	if got := f.post(cut); got.code != "IncompleteBody" {
		t.Errorf("a form that ends within its file: %+v", got)
	}
	f.holds("up/k", "old")
	f.post(f.formRequest(sized, nil, strings.Repeat("x", 100_000)))
	f.holds("up/k", strings.Repeat("x", 100_000))
}
