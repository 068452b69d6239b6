package s3

import (
	"encoding/json"
	"net/http"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/s3/spec"
)

// startLogged also returns a function that checks the next line of the access log against a reply.
func startLogged(t *testing.T) (*fixture, func(reply, Access)) {
	lines := make(chan *Access, 100)
	f := start(t, func(f *fixture) { f.accessLog = func(line any) { lines <- line.(*Access) } })
	return f, func(r reply, want Access) {
		t.Helper()
		got := <-lines
		_, err := time.Parse(time.RFC3339, got.Time)
		f.must(err)
		want.Time, want.Status, want.RequestID = got.Time, r.status, r.header.Get("X-Amz-Request-Id")
		if 0 < got.Wait && got.Wait <= got.Duration {
			want.Wait, want.Duration = got.Wait, got.Duration
		} else {
			t.Errorf("the answer began after %v ms, and ended after %v", got.Wait, got.Duration)
		}
		if want.Client == "" {
			want.Client = "127.0.0.1"
		}
		if want.Bytes < 0 {
			want.Bytes = int64(len(r.body))
		}
		if !reflect.DeepEqual(*got, want) {
			t.Errorf("the line is\n%+v, want\n%+v", *got, want)
		}
	}
}

func TestTheAccessLogHasEachCall(t *testing.T) {
	f, logged := startLogged(t)
	id := f.createKey(1, config.Write, bucket)
	team, key := f.as(id), id.String()
	logged(team.put("a\n", "text"),
		Access{AccessKey: key, Operation: "PutObject", Bucket: bucket, Key: "a\n", Bytes: 4})
	logged(f.do(http.MethodGet, "/files/a%0A", "", "Range: bytes=1-", "X-Forwarded-For: 192.0.2.1"),
		Access{AccessKey: "access", Operation: "GetObject", Bucket: bucket, Key: "a\n", Bytes: 3})
	logged(team.do(http.MethodPut, "/files/b", "", "X-Amz-Copy-Source: files/a%0A"),
		Access{AccessKey: key, Operation: "CopyObject", Bucket: bucket, Key: "b", Source: "files/a\n"})
	logged(team.do(http.MethodGet, "/other?list-type=2&prefix=p", ""), Access{
		AccessKey: key, Operation: "ListObjectsV2", Bucket: "other", Prefix: "p", Error: "AccessDenied", Bytes: -1,
	})
	const order = `<Delete><Object><Key>b</Key></Object><Object><Key>c</Key><ETag>x</ETag></Object></Delete>`
	logged(team.do(http.MethodPost, "/files?delete", order), Access{
		AccessKey: key, Operation: "DeleteObjects", Bucket: bucket, Bytes: int64(len(order)),
		Deleted: []string{"b"}, Failed: []string{"c"},
	})
	const byVersion = `<Delete><Object><Key>b</Key></Object><Object><Key>c</Key><VersionId>null</VersionId></Object></Delete>`
	logged(team.do(http.MethodPost, "/files?delete", byVersion), Access{
		AccessKey: key, Operation: "DeleteObjects", Bucket: bucket, Bytes: int64(len(byVersion)),
		Deleted: []string{"b", "c"}, Versions: []string{"", "null"},
	})

	stranger := *f
	stranger.keyring = sigv4.NewKeyring(sigv4.Credentials{AccessKey: key, SecretKey: "wrong"})
	logged(stranger.do(http.MethodDelete, "/files/b", ""), Access{
		AccessKey: key, Unverified: true, Operation: "DeleteObject", Bucket: bucket, Key: "b",
		Error: "SignatureDoesNotMatch", Bytes: -1,
	})
	stranger.keyring = sigv4.NewKeyring(sigv4.Credentials{AccessKey: "secret", SecretKey: "access"})
	logged(stranger.do(http.MethodGet, "/", ""),
		Access{Operation: "ListBuckets", Error: "InvalidAccessKeyId", Bytes: -1})
}

func TestTheAccessLogHasNoSignatureAndNoEndlessText(t *testing.T) {
	lines := make(chan any, 1)
	f := start(t, func(f *fixture) { f.accessLog = func(line any) { lines <- line } })
	long := strings.Repeat("x", 8000)
	f.reply(http.Get(f.server.URL + "/" + long + "/" + long + "?X-Amz-Signature=hidden&prefix=" + long))
	text, err := json.Marshal(<-lines)
	if err != nil || len(text) > 3*spec.MaxKeyBytes || strings.Contains(string(text), "hidden") {
		t.Errorf("the line has %d bytes: %.200s: %v", len(text), text, err)
	}
}

func TestOnlyAGatewayIsBelievedAndItsOwnRequestsAreNoCalls(t *testing.T) {
	f, logged := startLogged(t)
	gateway, team := f.issueKey(config.Key{ReadsRoutes: true}), f.createKey(2, config.Write, bucket)
	via := extension.Via{Call: 0xabc, Client: netip.MustParseAddr("192.0.2.1")}
	vouched := func(id config.KeyID, secret string, via extension.Via) string {
		return extension.ViaHeader + ": " + extension.NewVoucher(id.String(), secret).Vouch(via)
	}
	header := vouched(gateway, secretOf(gateway.String()), via)
	direct := Access{AccessKey: team.String(), Operation: "PutObject", Bucket: bucket, Key: "a", Bytes: 4}
	for _, forged := range []string{
		vouched(team, secretOf(team.String()), via), vouched(gateway, "wrong", via), header[:len(header)-1],
	} {
		logged(f.as(team).put("a", "text", forged), direct)
	}

	want := direct
	want.Client, want.Gateway = "192.0.2.1", gateway.String()
	f.as(team).do(http.MethodPost, "/files/a?baton-reserve", "", header)
	put := f.as(team).put("a", "text", header)
	logged(put, want)
	if id := put.header.Get("X-Amz-Request-Id"); id != "0000000000000abc" {
		t.Errorf("the request id is %s, and not the gateway's", id)
	}

	want.Operation = "GetObject"
	begun := f.as(team).do(http.MethodGet, "/files/a", "", header, "Baton-Ticket: wanted")
	logged(begun, want)
	want.Resumed, want.Bytes = true, 2
	logged(f.as(gateway).do(http.MethodGet, "/files/a", "", header, "Range: bytes=2-3",
		"If-Match: "+begun.header.Get("ETag"), "Baton-Ticket: "+begun.header.Get("Baton-Ticket")), want)

	via.Reserves, want.Operation, want.Resumed, want.Bytes = true, "BatonReserve", false, 0
	header = vouched(gateway, secretOf(gateway.String()), via)
	logged(f.as(team).do(http.MethodPost, "/files/a?baton-reserve", "", header), want)
}
