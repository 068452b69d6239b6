package s3

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/s3/auth"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/s3/transport"
	"baton.example/baton/internal/server/access"
)

func (f *fixture) createKey(token uint64, right config.Right, buckets ...string) config.KeyID {
	var k config.Key
	f.backend.Change(func(c *config.Config) config.Delta {
		k = config.Key{ID: config.KeyID{Born: c.Version + 1, Token: token}, Admin: right == config.Admin}
		for _, name := range buckets {
			k.Grants = append(k.Grants, config.Grant{Bucket: c.BucketNamed(name).ID, Right: right})
		}
		return config.Delta{CreateKeys: []config.Key{k}}
	})
	return k.ID
}

// issueKey gives a key its id.
func (f *fixture) issueKey(k config.Key) config.KeyID {
	f.backend.Change(func(c *config.Config) config.Delta {
		k.ID = config.KeyID{Born: c.Version + 1, Token: 1000 + uint64(c.Version)}
		return config.Delta{CreateKeys: []config.Key{k}}
	})
	return k.ID
}

// as returns the fixture as the holder of a key uses it.
func (f *fixture) as(id config.KeyID) *fixture {
	holder := *f
	holder.keyring = sigv4.NewKeyring(sigv4.Credentials{AccessKey: id.String(), SecretKey: secretOf(id.String())})
	return &holder
}

// try sends the barest request that selects an operation. A copy is from the given bucket.
func (f *fixture) try(op operation, to, from string) reply {
	target, headers := "/"+to, []string(nil)
	if op.target == onKey || op.target == onCopy {
		target += "/secret"
	}
	if op.target == onCopy {
		headers = []string{spec.CopySourceHeader + ": /" + from + "/secret"}
	}
	if op.selector != "" {
		target += "?" + op.selector
	}
	return f.do(op.method, target, bodyOf[op.name], headers...)
}

// bodyOf has the operations that name their files in the body.
var bodyOf = map[string]string{
	"BatonChanges": `{"prefix": "secret"}`,
	"BatonResync":  `{"range": {"bucket": 1}, "prefix": "secret"}`,
}

// The cases come from the table of operations, so they cover any that is added. What is expected does not come from it.
func TestNoOperationReachesAnotherTeam(t *testing.T) {
	f := start(t)
	f.must(f.backend.CreateBucket(access.Caller{}, "mine"))
	f.put("secret", "theirs")
	writer, reader := f.as(f.createKey(1, config.Write, "mine")), f.as(f.createKey(2, config.Read, bucket))
	for _, op := range operations() {
		if op.target == onService {
			continue
		}
		refusal := func(who string, r reply) {
			t.Helper()
			if r.status != http.StatusForbidden || op.method != http.MethodHead && r.code != "AccessDenied" {
				t.Errorf("%s ?%s, %s: %d %s", op.method, op.selector, who, r.status, r.body)
			}
		}
		existing, absent := writer.try(op, bucket, "mine"), writer.try(op, "nones", "mine")
		refusal("by a stranger", existing)
		disguise := strings.NewReplacer(bucket, "nones", existing.header.Get("X-Amz-Request-Id"), absent.header.Get("X-Amz-Request-Id"))
		if disguise.Replace(existing.body) != absent.body || len(existing.header) != len(absent.header) {
			t.Errorf("%s ?%s tells that a bucket exists: %v against %v", op.method, op.selector, existing, absent)
		}
		if op.target == onCopy {
			refusal("from another's bucket", writer.try(op, "mine", bucket))
			refusal("from no bucket", writer.try(op, "mine", "nones"))
			refusal("from a path that is another's when cleaned", writer.try(op, "mine", "./"+bucket))
		}
		if op.method != http.MethodGet && op.method != http.MethodHead && op.name != "CreateBucket" {
			refusal("by a reader", reader.try(op, bucket, bucket))
		}
		if op.target == onBucket && (op.method == http.MethodDelete || op.method == http.MethodPut && op.selector != "") {
			refusal("by a writer", writer.try(op, "mine", ""))
		}
	}
	reader.holds("secret", "theirs")
	if r := writer.do(http.MethodGet, "/", ""); !strings.Contains(r.body, "<Name>mine<") || strings.Contains(r.body, bucket) {
		t.Errorf("the list of buckets is %s", r.body)
	}
	if r := writer.do(http.MethodPut, "/mine", ""); r.code != "BucketAlreadyOwnedByYou" {
		t.Errorf("creating its own bucket: %d %s", r.status, r.body)
	}
}

func TestWhatKeysMayDo(t *testing.T) {
	f := start(t)
	writer, admin := f.as(f.createKey(1, config.Write, bucket)), f.as(f.createKey(2, config.Admin))
	writer.put("a", "text")
	writer.holds("a", "text")
	for _, step := range []struct {
		by             *fixture
		method, target string
		headers        []string
	}{
		{writer, http.MethodPut, "/files/b", []string{"X-Amz-Copy-Source: files/a"}},
		{writer, http.MethodGet, "/files?list-type=2", nil},
		{writer, http.MethodGet, "/files?baton-routes", nil},
		{writer, http.MethodPost, "/files/a?baton-reserve", nil},
		{writer, http.MethodDelete, "/files/a", nil},
		{admin, http.MethodPut, "/more", nil},
		{admin, http.MethodPut, "/more/c", []string{"X-Amz-Copy-Source: files/b"}},
	} {
		if r := step.by.do(step.method, step.target, "", step.headers...); r.status >= 300 {
			t.Errorf("%s %s: %d %s", step.method, step.target, r.status, r.body)
		}
	}
}

func TestKeysThatAreNotValid(t *testing.T) {
	f := start(t)
	f.put("a", "text")
	// The two share a slot of the cache.
	id, neighbor := f.createKey(1, config.Read, bucket), f.createKey(1+auth.CacheSlots, config.Read, bucket)
	f.as(id).holds("a", "text")
	f.as(neighbor).holds("a", "text")
	refused := func(what, code string, holder *fixture) {
		t.Helper()
		if r := holder.do(http.MethodGet, "/files/a", ""); r.code != code {
			t.Errorf("%s: %d %s", what, r.status, r.body)
		}
	}
	forger := *f
	forger.keyring = sigv4.NewKeyring(sigv4.Credentials{AccessKey: id.String(), SecretKey: secretOf(neighbor.String())})
	refused("another key's secret", "SignatureDoesNotMatch", &forger)
	refused("a key from a version to come", "InvalidAccessKeyId", f.as(config.KeyID{Born: id.Born + 100, Token: id.Token}))

	f.as(id).holds("a", "text")
	f.backend.Change(func(*config.Config) config.Delta { return config.Delta{RevokeKeys: []config.KeyID{id}} })
	refused("a revoked key", "InvalidAccessKeyId", f.as(id))
	f.createKey(id.Token, config.Read, bucket)
	refused("a revoked key whose creation was repeated", "InvalidAccessKeyId", f.as(id))

	f.do(http.MethodDelete, "/files/a", "")
	f.must(f.backend.DeleteBucket(access.Caller{}, bucket))
	f.must(f.backend.CreateBucket(access.Caller{}, bucket))
	f.put("a", "another team's")
	refused("a key for an earlier bucket of that name", "AccessDenied", f.as(neighbor))
}

// BenchmarkAuthorize times all that a request costs between its path and its operation, with keys taken in turn.
func BenchmarkAuthorize(b *testing.B) {
	for _, keys := range []struct {
		name  string
		count int
	}{{"root", 0}, {"10", 10}, {"40000", 40000}} {
		b.Run(keys.name, func(b *testing.B) {
			f := start(b)
			requests := []*http.Request{f.signed(http.MethodGet, "/files/a", "")}
			random := rand.New(rand.NewPCG(1, 2))
			for i := range keys.count {
				requests = append(requests[:i], f.as(f.createKey(random.Uint64(), config.Read, bucket)).signed(http.MethodGet, "/files/a", ""))
			}
			h, op, cfg := f.server.Config.Handler.(*handler), &operation{need: access.Read}, f.backend.Config()
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				q := request{handler: h, Exchange: transport.Exchange{R: requests[i%len(requests)], Bucket: bucket}}
				q.useConfig(cfg)
				if err := errors.Join(q.authenticate(), q.authorize(op)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
