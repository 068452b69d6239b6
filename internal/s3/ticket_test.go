package s3

import (
	"net/http"
	"testing"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/proto/config"
)

func TestAKeyThatReadsRoutesCanDoNothingElse(t *testing.T) {
	f := start(t)
	f.put("secret", "text")
	gateway := f.as(f.addKey(config.Key{ID: config.KeyID{Token: 1}, ReadsRoutes: true}))
	for _, op := range operations() {
		want := http.StatusForbidden
		if op.selector == extension.RoutesParam {
			want = http.StatusOK
		}
		if r := gateway.try(op, bucket, bucket); op.target != onService && r.status != want {
			t.Errorf("%s %s got %d %s", op.method, op.selector, r.status, r.body)
		}
	}
}

func TestAReservationDoesNotTellAStrangerThatABucketExists(t *testing.T) {
	f := start(t)
	reserve := func(as *fixture) reply {
		r := as.signed(http.MethodPut, "/"+bucket, "")
		r.Method, r.URL.RawQuery = http.MethodPost, extension.ReserveParam
		r.Header.Set(extension.SignedAsHeader, "method=PUT")
		return f.reply(f.server.Client().Do(r))
	}
	if r := reserve(f); r.status != http.StatusOK {
		t.Errorf("the bucket's owner got %d %s", r.status, r.body)
	}
	if r := reserve(f.as(f.addKey(config.Key{ID: config.KeyID{Token: 1}}))); r.code != "AccessDenied" {
		t.Errorf("a stranger got %d %v", r.status, r.header)
	}
}

func TestATicketGivesAGatewayTheBytesOfOneDownloadAndNoOthers(t *testing.T) {
	f := start(t)
	f.put("a", "0123456789")
	f.put("twin", "0123456789")
	gateway := f.as(f.addKey(config.Key{ID: config.KeyID{Token: 1}, ReadsRoutes: true}))
	stranger := f.as(f.addKey(config.Key{ID: config.KeyID{Token: 2}}))
	first := f.do(http.MethodGet, "/files/a", "", "Range: bytes=2-7", extension.TicketHeader+": "+extension.TicketWanted)
	given := extension.TicketHeader + ": " + first.header.Get(extension.TicketHeader)
	same, rest := "If-Match: "+first.header.Get("Etag"), "Range: bytes=4-7"
	if r := gateway.do(http.MethodGet, "/files/a", "", given, same, rest); r.body != "4567" {
		t.Fatalf("the rest is %d %s", r.status, r.body)
	}
	refused := func(what string, r reply) {
		t.Helper()
		if r.status != http.StatusForbidden {
			t.Errorf("%s got %d %s", what, r.status, r.body)
		}
	}
	refused("another team", stranger.do(http.MethodGet, "/files/a", "", given, same, rest))
	refused("another file", gateway.do(http.MethodGet, "/files/twin", "", given, same, rest))
	refused("a delete", gateway.do(http.MethodDelete, "/files/a", "", given, same))
	for what, headers := range map[string][]string{
		"no ticket":      {same, rest},
		"any content":    {given, rest},
		"the whole file": {given, same},
		"earlier bytes":  {given, same, "Range: bytes=1-7"},
		"later bytes":    {given, same, "Range: bytes=4-8"},
		"a suffix":       {given, same, "Range: bytes=-3"},
		"a way round":    {given, same, rest, `If-Range: "other"`},
	} {
		refused(what, gateway.do(http.MethodGet, "/files/a", "", headers...))
	}
	newer := "If-Match: " + f.put("a", "abcdefghij").header.Get("Etag")
	refused("a later save", gateway.do(http.MethodGet, "/files/a", "", given, newer, rest))
}

// beginDownload returns the header lines with which a gateway asks for the rest.
func (f *fixture) beginDownload(path string) []string {
	return restOf(f.do(http.MethodGet, path, "", extension.TicketHeader+": "+extension.TicketWanted))
}

func restOf(r reply) []string {
	return []string{extension.TicketHeader + ": " + r.header.Get(extension.TicketHeader), "If-Match: " + r.header.Get("Etag"), "Range: bytes=2-3"}
}

func TestATicketShowsNoTagsOrMetadata(t *testing.T) {
	f := start(t)
	f.put("a", "text", "X-Amz-Tagging: hidden=1", "X-Amz-Meta-Owner: somebody")
	gateway := f.as(f.addKey(config.Key{ID: config.KeyID{Token: 1}, ReadsRoutes: true}))
	r := gateway.do(http.MethodGet, "/files/a", "", f.beginDownload("/files/a")...)
	if r.body != "xt" || r.header["X-Amz-Tagging-Count"] != nil || r.header["X-Amz-Meta-Owner"] != nil {
		t.Errorf("got %d %v %s", r.status, r.header, r.body)
	}
}

func TestATicketEndsWithItsHoldersRight(t *testing.T) {
	f := start(t)
	f.put("pub/a", "text")
	f.do(http.MethodPut, "/files?policy", publicPolicy)
	gateway := f.as(f.addKey(config.Key{ID: config.KeyID{Token: 1}, ReadsRoutes: true}))
	team := f.addKey(config.Key{ID: config.KeyID{Token: 2}, ReadsAll: true})
	unsigned, err := http.NewRequest(http.MethodGet, f.server.URL+"/files/pub/a", nil)
	f.must(err)
	unsigned.Header.Set(extension.TicketHeader, extension.TicketWanted)
	tickets := map[string][]string{
		"a team's": f.as(team).beginDownload("/files/pub/a"), "a stranger's": restOf(f.reply(f.server.Client().Do(unsigned))),
	}
	expect := func(status int) {
		t.Helper()
		for whose, rest := range tickets {
			if r := gateway.do(http.MethodGet, "/files/pub/a", "", rest...); r.status != status {
				t.Errorf("%s ticket got %d %s", whose, r.status, r.body)
			}
		}
	}
	expect(http.StatusPartialContent)
	f.do(http.MethodDelete, "/files?policy", "")
	f.backend.Change(func(*config.Config) config.Delta { return config.Delta{RevokeKeys: []config.KeyID{team}} })
	expect(http.StatusForbidden)
}

func TestADownloadPassesThroughTheStagesOfARotation(t *testing.T) {
	next := &NextSecret{sigv4.Credentials{AccessKey: "NEXT", SecretKey: "its secret"}, []byte("next key")}
	var rest []string
	for i, f := range []*fixture{
		start(t), start(t, func(f *fixture) { f.next = next }), start(t, func(f *fixture) { f.reservationKey = next.ReservationKey }),
	} {
		f.put("a", "text")
		if i == 0 {
			rest = f.beginDownload("/files/a")
			continue
		}
		r := f.as(f.addKey(config.Key{ID: config.KeyID{Token: 1}, ReadsRoutes: true})).do(http.MethodGet, "/files/a", "", rest...)
		if r.body != "xt" {
			t.Fatalf("at stage %d: %d %s", i, r.status, r.body)
		}
		rest = restOf(r)
	}
}
