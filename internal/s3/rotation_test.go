package s3

import (
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/server/access"
)

func (f *fixture) addKey(k config.Key) config.KeyID {
	f.backend.Change(func(c *config.Config) config.Delta {
		if !k.Imported {
			k.ID.Born = c.Version + 1
		}
		return config.Delta{CreateKeys: []config.Key{k}}
	})
	return k.ID
}

func (f *fixture) signingWith(c sigv4.Credentials) *fixture {
	holder := *f
	holder.keyring = sigv4.NewKeyring(c)
	return &holder
}

func TestAKeyDerivesFromItsOwnSecretAlone(t *testing.T) {
	f := start(t)
	f.put("a", "text")
	for i, c := range []struct {
		key      config.Key
		signedBy uint64
		code     string
	}{
		{config.Key{Admin: true, Secret: newerSecret}, newerSecret, ""},
		{config.Key{Admin: true, Secret: newerSecret, Imported: true, ID: config.KeyID{Born: 1 << 30}}, newerSecret, ""},
		{config.Key{Admin: true, Secret: newerSecret}, 0, "SignatureDoesNotMatch"},
		{config.Key{Admin: true, Secret: newerSecret + 1}, 0, "InvalidAccessKeyId"},
		{config.Key{Admin: true, Role: config.Operate}, 0, "InvalidAccessKeyId"},
	} {
		c.key.ID.Token = uint64(i + 1)
		id := f.addKey(c.key).String()
		holder := f.signingWith(sigv4.Credentials{AccessKey: id, SecretKey: secrets[c.signedBy](id)})
		for range 2 { // the second is from the cache
			if r := holder.do(http.MethodGet, "/files/a", ""); r.code != c.code {
				t.Errorf("%+v: %d %s", c, r.status, r.body)
			}
		}
	}
}

func TestAKeyThatReadsAllChangesNothing(t *testing.T) {
	f := start(t)
	reader := f.as(f.addKey(config.Key{ID: config.KeyID{Token: 1}, ReadsAll: true}))
	f.must(f.backend.CreateBucket(access.Caller{}, "later"))
	f.put("secret", "text")
	reader.holds("secret", "text")
	if r := reader.do(http.MethodGet, "/", ""); !strings.Contains(r.body, "<Name>later</Name>") {
		t.Errorf("its buckets: %s", r.body)
	}
	for _, op := range operations() {
		if op.method == http.MethodGet || op.method == http.MethodHead || op.need == access.SignIn {
			continue
		}
		for _, to := range []string{bucket, "absent"} {
			if r := reader.try(op, to, bucket); r.code != "AccessDenied" && (op.need != access.Administer || to != bucket) {
				t.Errorf("%s %s on %s: %d %s", op.method, op.selector, to, r.status, r.body)
			}
		}
	}
}

func TestReservationsPassBetweenTheStagesOfARotation(t *testing.T) {
	next := &NextSecret{sigv4.Credentials{AccessKey: "NEXT", SecretKey: "its secret"}, []byte("next key")}
	stages := []*fixture{
		start(t),
		start(t, func(f *fixture) { f.next = next }),
		start(t, func(f *fixture) { f.reservationKey = next.ReservationKey }),
	}
	for i, giver := range stages {
		token := giver.do(http.MethodPost, "/files/a?baton-reserve", "").header.Get(extension.ReservationHeader)
		for j, taker := range stages {
			r := taker.do(http.MethodPut, "/files/a", "text", extension.ReservationHeader+": "+token)
			if apart := i-j == 2 || j-i == 2; apart && r.code != "ReservationExpired" || !apart && r.status != http.StatusOK {
				t.Errorf("from stage %d to %d: %d %s", i, j, r.status, r.body)
			}
		}
	}
	stages[1].signingWith(next.Credentials).put("b", "text")
}

func TestDeletionsAreLoggedWithTheirKey(t *testing.T) {
	var log strings.Builder
	f := start(t, func(f *fixture) { f.log = slog.New(slog.NewTextHandler(&log, nil)) })
	id := f.addKey(config.Key{ID: config.KeyID{Token: 1}, Name: "ink", Admin: true})
	f.as(id).do(http.MethodDelete, "/files/abc", "")
	f.as(id).do(http.MethodPost, "/files?delete", "<Delete><Object><Key>private</Key></Object><Object><Key></Key></Object></Delete>")
	f.do(http.MethodDelete, "/absent/abc", "")
	f.do(http.MethodDelete, "/files", "")
	f.server.Close() // which waits for the requests to end
	got := log.String()
	if strings.Count(got, "msg=deleted") != 3 || strings.Contains(got, "private") ||
		!strings.Contains(got, "bucket=files file_sha256=ba7816bf8f01cfea access_key="+id.String()+" key_name=ink") ||
		!strings.Contains(got, "bucket=files access_key=root") {
		t.Errorf("the log is:\n%s", got)
	}
}
