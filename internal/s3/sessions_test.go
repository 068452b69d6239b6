package s3

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/s3/sts"
	"baton.example/baton/internal/server/access"
)

// allowing returns a statement.
func allowing(actions, resources string) string {
	list := func(words, before string) string {
		return `["` + before + strings.Join(strings.Fields(words), `", "`+before) + `"]`
	}
	return `{"Effect": "Allow", "Action": ` + list(actions, "s3:") + `, "Resource": ` + list(resources, "arn:aws:s3:::") + `}`
}

func policyOf(statements ...string) string {
	return `{"Statement": [` + strings.Join(statements, ",") + `]}`
}

// sessionOf returns the fixture as the holder of a session uses it.
func (f *fixture) sessionOf(parent config.KeyID, lasts time.Duration, statements ...string) *fixture {
	s := &sts.Session{Name: "ann", Expires: time.Now().Add(lasts).Unix(), Nonce: uint64(time.Now().UnixNano())}
	if statements != nil {
		var err error
		s.Policy, err = sts.ParsePolicy(policyOf(statements...))
		f.must(err)
	}
	holder, h := *f, f.server.Config.Handler.(*handler)
	token, credentials := h.auth.Mint(parent.String(), f.backend.Config().Key(parent), s)
	holder.token, holder.keyring = token, sigv4.NewKeyring(credentials)
	return &holder
}

// callToSTS is signed by the SDK.
func (f *fixture) callToSTS(by config.KeyID, service, body string) *http.Request {
	r, err := http.NewRequest(http.MethodPost, f.server.URL, strings.NewReader(body))
	f.must(err)
	r.Header.Set("Content-Type", "application/x-www-form-urlencoded; charset=utf-8")
	sum, keys := sha256.Sum256([]byte(body)), aws.Credentials{AccessKeyID: by.String(), SecretAccessKey: secretOf(by.String())}
	f.must(v4.NewSigner().SignHTTP(f.Context(), keys, r, hex.EncodeToString(sum[:]), service, sigv4.Region, time.Now()))
	return r
}

const assumeRoleCall = "Action=AssumeRole&RoleArn=any&RoleSessionName=ann"

// The cases come from the table of operations, so they cover any that is added. What is expected does not come from it.
func TestNoOperationGetsPastASessionsPolicyOrItsParent(t *testing.T) {
	f := start(t)
	f.must(f.backend.CreateBucket(access.Caller{}, "mine"))
	f.put("secret", "theirs")
	admin, everything := f.createKey(1, config.Admin), allowing("*", "*")
	namesNoFile := []string{
		"HeadBucket", "GetBucketLocation", "GetBucketVersioning", "GetObjectLockConfiguration", "CreateBucket",
		"BatonRoutes", "ListBuckets", "DeleteObjects", "BatonReserve",
	}
	elsewhere, inFolder := f.sessionOf(admin, time.Hour, allowing("*", "mine mine/*")), f.sessionOf(admin, time.Hour, allowing("*", "files/ann/*"))
	ofStranger := f.sessionOf(f.createKey(2, config.Write, "mine"), time.Hour, everything)
	expired, whole, unnarrowed := f.sessionOf(admin, 0), f.sessionOf(admin, time.Hour, everything), f.sessionOf(admin, time.Hour)
	for _, op := range operations() {
		to := bucket
		if op.target == onService {
			to = ""
		}
		expect := func(who string, refused bool, r reply) {
			t.Helper()
			if refused != (r.status == http.StatusForbidden) {
				t.Errorf("%s, by a session %s: %d %s", op.name, who, r.status, r.body)
			}
		}
		if r := expired.try(op, to, bucket); r.status != http.StatusBadRequest || op.method != http.MethodHead && r.code != "ExpiredToken" {
			t.Errorf("%s, by an expired session: %d %s", op.name, r.status, r.body)
		}
		expect("for another bucket", op.name != "ListBuckets", elsewhere.try(op, to, "mine"))
		expect("of another team", op.name != "ListBuckets", ofStranger.try(op, to, "mine"))
		onFile := op.target == onKey || op.target == onCopy
		expect("for a folder", onFile || !slices.Contains(namesNoFile, op.name), inFolder.try(op, to, bucket+"/ann"))
		if op.target == onCopy {
			expect("from outside its folder", true, inFolder.try(op, bucket+"/ann", bucket))
		}
		if op.need == access.Administer && op.name != "CreateBucket" {
			expect("with a policy", true, whole.try(op, to, bucket))
		}
		if strings.HasPrefix(op.name, "Baton") && !slices.Contains(namesNoFile, op.name) {
			expect("with no policy", true, unnarrowed.try(op, to, bucket))
		}
	}
	f.holds("secret", "theirs")
	for name := range policyNeeds {
		if !slices.ContainsFunc(operations(), func(op operation) bool { return op.name == name }) {
			t.Errorf("there is no operation %s", name)
		}
	}
	if r := elsewhere.do(http.MethodGet, "/", ""); !strings.Contains(r.body, "<Name>mine<") || strings.Contains(r.body, bucket) {
		t.Errorf("the list of buckets is %s", r.body)
	}
	if whole.do(http.MethodPut, "/more", "").status != http.StatusForbidden || unnarrowed.do(http.MethodPut, "/more", "").status != http.StatusOK {
		t.Error("only a session with no policy may create a bucket")
	}
	for _, header := range []string{extension.WorkerHeader, extension.TagsHeader, extension.UpkeepHeader} {
		if r := whole.do(http.MethodGet, "/files/secret", "", header+": true"); r.code != "AccessDenied" {
			t.Errorf("%s: %d %s", header, r.status, r.body)
		}
	}
	for _, target := range []string{"/files/a?x-baton-restore=fill", "/again?x-baton-restore=begin"} {
		if r := unnarrowed.do(http.MethodPut, target, ""); r.code != "AccessDenied" {
			t.Errorf("%s: %d %s", target, r.status, r.body)
		}
	}
}

// Each call is allowed with its actions, and refused with all the others and all but one of its own.
func TestACallNeedsExactlyItsActions(t *testing.T) {
	f := start(t)
	parent := f.createKey(1, config.Write, bucket)
	all := strings.Fields(`GetObject GetObjectVersion GetObjectAttributes GetObjectTagging GetObjectVersionTagging GetObjectAcl PutObject
		PutObjectTagging PutObjectVersionTagging PutObjectAcl DeleteObject DeleteObjectVersion DeleteObjectTagging
		DeleteObjectVersionTagging AbortMultipartUpload ListMultipartUploadParts ListBucket ListBucketVersions ListBucketMultipartUploads`)
	deleting := func(rest string) string { return "<Delete><Object><Key>a</Key>" + rest + "</Object></Delete>" }
	for _, c := range []struct{ needs, call, header, body string }{
		{"GetObject", "GET /a", "", ""},
		{"GetObjectVersion", "GET /a?versionId=null", "", ""},
		{"GetObject", "GET /a?attributes", "", ""},
		{"GetObjectTagging", "GET /a?tagging", "", ""},
		{"GetObjectVersionTagging", "GET /a?tagging&versionId=null", "", ""},
		{"PutObjectTagging", "PUT /a?tagging", "", ""},
		{"DeleteObjectVersionTagging", "DELETE /a?tagging&versionId=null", "", ""},
		{"PutObject", "PUT /a", "If-None-Match: *", ""},
		{"PutObject GetObject", "PUT /a", `If-Match: "0"`, ""},
		{"PutObject PutObjectTagging", "PUT /a?x-amz-tagging=a%3Db", "", ""},
		{"PutObject GetObject", "PUT /b", "X-Amz-Copy-Source: files/a", ""},
		{"PutObject GetObjectVersion", "PUT /b", "X-Amz-Copy-Source: files/a?versionId=null", ""},
		{"DeleteObject", "DELETE /a", "", ""},
		{"DeleteObjectVersion", "DELETE /a?versionId=null", "", ""},
		{"DeleteObject", "POST ?delete", "", deleting("")},
		{"DeleteObjectVersion", "POST ?delete", "", deleting("<VersionId>null</VersionId>")},
		{"DeleteObject GetObject", "POST ?delete", "", deleting("<ETag>0</ETag>")},
		{"ListBucket", "GET ?list-type=2", "", ""},
		{"ListBucketVersions", "GET ?versions", "", ""},
	} {
		denied := func(actions []string) bool {
			f.put("a", "text")
			method, target, _ := strings.Cut(c.call, " ")
			holder := f.sessionOf(parent, time.Hour, allowing(strings.Join(actions, " "), "files files/*"))
			return strings.Contains(holder.do(method, "/files"+target, c.body, slices.DeleteFunc([]string{c.header}, func(h string) bool { return h == "" })...).body, "AccessDenied")
		}
		if denied(strings.Fields(c.needs)) {
			t.Errorf("%+v is refused", c)
		}
		for _, lacking := range strings.Fields(c.needs) {
			if !denied(slices.DeleteFunc(slices.Clone(all), func(a string) bool { return a == lacking })) {
				t.Errorf("%+v is allowed without %s", c, lacking)
			}
			f.holds("a", "text")
		}
	}
}

func TestASessionHasAPublicFileAsAStrangerDoes(t *testing.T) {
	f := start(t)
	f.put("a", "text", "X-Amz-Tagging: a=b")
	f.do(http.MethodPut, "/files?policy", `{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::files/a"}}`)
	holder := f.sessionOf(f.createKey(1, config.Admin), time.Hour, allowing("*", "files/ann/*"))
	if r := holder.do(http.MethodGet, "/files/a", ""); r.body != "text" || r.header["X-Amz-Tagging-Count"] != nil {
		t.Errorf("got %+v", r)
	}
	for _, query := range []string{"versionId=null", "tagging", "response-content-type=text/html"} {
		if r := holder.do(http.MethodGet, "/files/a?"+query, ""); r.status/100 != 4 {
			t.Errorf("%s: %d %s", query, r.status, r.body)
		}
	}
}

func TestTokensThatAreNotValid(t *testing.T) {
	f := start(t)
	f.put("a", "text")
	parent := f.createKey(1, config.Read, bucket)
	narrow, wide := f.sessionOf(parent, time.Hour, allowing("GetObject", "files/b")), f.sessionOf(parent, time.Hour)
	wide.holds("a", "text") // from now on it is cached
	refused := func(what, code string, keyring *sigv4.Keyring, token string) {
		t.Helper()
		holder := *f
		holder.keyring, holder.token = keyring, token
		if r := holder.do(http.MethodGet, "/files/a", ""); r.code != code || token != "" && strings.Contains(r.body, token) {
			t.Errorf("%s: %d %s", what, r.status, r.body)
		}
	}
	_, signed, _ := strings.Cut(wide.token, ".")
	refused("no token", "InvalidAccessKeyId", wide.keyring, "")
	refused("another session's token", "InvalidToken", narrow.keyring, wide.token)
	refused("a token that is cut short", "InvalidToken", wide.keyring, wide.token[:len(wide.token)-1])
	refused("a token with its parent's keys", "InvalidToken", f.as(parent).keyring, wide.token)
	for _, other := range []string{f.createKey(2, config.Admin).String(), "access", "", config.KeyID{Born: 999, Token: 1}.String()} {
		refused("the parent changed to "+other, "InvalidToken", wide.keyring, other+"."+signed)
	}
	r := wide.signed(http.MethodGet, "/files/a", "")
	refused("a token without its secret", "SignatureDoesNotMatch",
		sigv4.NewKeyring(sigv4.Credentials{AccessKey: sigv4.AccessKey(r.Header, nil), SecretKey: secretOf(parent.String())}), wide.token)

	f.backend.Change(func(*config.Config) config.Delta { return config.Delta{RevokeKeys: []config.KeyID{parent}} })
	refused("a revoked parent", "InvalidAccessKeyId", wide.keyring, wide.token)
	f.createKey(parent.Token, config.Read, bucket)
	refused("a parent that was made again", "InvalidAccessKeyId", wide.keyring, wide.token)
}

// Only a standby's keys change their grants.
func TestASessionHasItsParentsPresentRights(t *testing.T) {
	f := start(t)
	parent := f.createKey(1, config.Write, bucket)
	holder := f.sessionOf(parent, time.Hour)
	holder.put("a", "text")
	f.backend.Change(func(*config.Config) config.Delta { return config.Delta{Site: &config.SiteChange{Standby: true}} })
	f.backend.Change(func(*config.Config) config.Delta { return config.Delta{Regrant: []config.Key{{ID: parent}}} })
	f.backend.Change(func(*config.Config) config.Delta { return config.Delta{Site: &config.SiteChange{}} })
	if r := holder.do(http.MethodGet, "/files/a", ""); r.code != "AccessDenied" {
		t.Errorf("got %d %s", r.status, r.body)
	}
}

func TestTheSignatureOfACallToSTS(t *testing.T) {
	f := start(t)
	parent := f.createKey(1, config.Read, bucket)
	changed := f.callToSTS(parent, "sts", assumeRoleCall+"&DurationSeconds=1000")
	changed.Body = io.NopCloser(strings.NewReader(assumeRoleCall + "&DurationSeconds=9000"))
	for want, r := range map[string]*http.Request{
		"<SessionToken>":                      f.callToSTS(parent, "sts", assumeRoleCall),
		"<Code>SignatureDoesNotMatch</Code>":  changed,
		"/sts/aws4_request":                   f.callToSTS(parent, "s3", assumeRoleCall),
		"<Code>InvalidClientTokenId</Code>":   f.callToSTS(config.KeyID{Born: 1, Token: 9}, "sts", assumeRoleCall),
		"repeats the parameter":               f.callToSTS(parent, "sts", assumeRoleCall+"&Policy=a&Policy=b"),
		"body may have at most 32 KiB.</Mess": f.callToSTS(parent, "sts", assumeRoleCall+strings.Repeat("&", 33<<10)),
	} {
		got := f.reply(f.server.Client().Do(r))
		if !strings.Contains(got.body, want) || got.status != http.StatusOK && !strings.Contains(got.body, "<ErrorResponse") {
			t.Errorf("got %d %s, want %s", got.status, got.body, want)
		}
	}
}

func TestAGatewayIsToldThatItMayRepeatAssumeRole(t *testing.T) {
	f := start(t)
	r := f.callToSTS(f.createKey(1, config.Read, bucket), "sts", assumeRoleCall)
	r.URL.RawQuery = extension.ReserveParam
	if got := f.reply(f.server.Client().Do(r)); got.header[extension.RepeatableHeader] == nil || got.body != "" {
		t.Errorf("got %+v", got)
	}
}

// BenchmarkSessions times calls on one connection, the client included. Run it with -cpu 1, so that time is CPU time.
// The backend is a fake that costs nothing, so a session's share is larger here than on a server.
func BenchmarkSessions(b *testing.B) {
	statements := []string{allowing("GetObject PutObject DeleteObject", "files/ann/*"), allowing("GetObject", "brand/assets/*")}
	get := func(f *fixture) *http.Request { return f.signed(http.MethodGet, "/files/ann/a", "") }
	for _, c := range []struct {
		name    string
		count   int
		request func(*fixture, config.KeyID) *http.Request
	}{
		{"mint", 1, func(f *fixture, id config.KeyID) *http.Request {
			return f.callToSTS(id, "sts", assumeRoleCall+"&Policy="+url.QueryEscape(policyOf(statements...)))
		}},
		{"key", 1, func(f *fixture, id config.KeyID) *http.Request { return get(f.as(id)) }},
		{"session", 1, func(f *fixture, id config.KeyID) *http.Request { return get(f.sessionOf(id, time.Hour, statements...)) }},
		{"uncached", 100_000, func(f *fixture, id config.KeyID) *http.Request { return get(f.sessionOf(id, time.Hour, statements...)) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			f := start(b)
			f.put("ann/a", strings.Repeat("x", 4096))
			parent, requests := f.createKey(1, config.Write, bucket), make([]bytes.Buffer, c.count)
			for i := range requests {
				f.must(c.request(f, parent).Write(&requests[i]))
			}
			s := f.open(get(f), 0)
			s.reply()
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				_, err := s.Write(requests[i%c.count].Bytes())
				f.must(errors.Join(err, skipAnswer(s.responses)))
			}
		})
	}
}

func skipAnswer(from *bufio.Reader) error {
	response, err := http.ReadResponse(from, nil)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("the answer is %s", response.Status)
	}
	return errors.Join(err, response.Body.Close())
}
