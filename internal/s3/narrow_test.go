package s3

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
)

func (f *fixture) writerWith(k config.Key) *fixture {
	k.Grants = []config.Grant{{Bucket: f.backend.Config().BucketNamed(bucket).ID, Right: config.Write}}
	return f.as(f.issueKey(k))
}

// The cases come from the table of operations, so they cover any that is added. What is allowed does not come from it.
func TestNoOperationGetsPastAPrefixOrAnExpiry(t *testing.T) {
	f := start(t)
	f.put("secret", "theirs")
	narrow := f.writerWith(config.Key{Prefix: "ann/"})
	expired := f.as(f.issueKey(config.Key{Admin: true, Expires: config.TimeOf(time.Now())}))
	namesNoFile := []string{
		"HeadBucket", "GetBucketLocation", "GetBucketVersioning", "GetObjectLockConfiguration", "CreateBucket",
		"BatonRoutes", "ListBuckets", "DeleteObjects", "BatonReserve",
	}
	for _, op := range operations() {
		to := bucket
		if op.target == onService {
			to = ""
		}
		if r := expired.try(op, to, bucket); r.status != http.StatusForbidden {
			t.Errorf("%s with an expired key: %d %s", op.name, r.status, r.body)
		}
		allowed := op.target != onKey && op.target != onCopy && slices.Contains(namesNoFile, op.name)
		if r := narrow.try(op, to, bucket+"/ann"); allowed == (r.status == http.StatusForbidden) {
			t.Errorf("%s outside the prefix: %d %s", op.name, r.status, r.body)
		}
		if op.target != onCopy {
			continue
		}
		if r := narrow.try(op, bucket+"/ann", bucket); r.code != "AccessDenied" {
			t.Errorf("%s from outside the prefix: %d %s", op.name, r.status, r.body)
		}
	}
	narrow.put("ann/a", "hers")
	r := narrow.do(http.MethodPost, "/files?delete",
		"<Delete><Object><Key>secret</Key></Object><Object><Key>ann/a</Key></Object></Delete>")
	if !strings.Contains(r.body, "<Key>secret</Key><Code>AccessDenied</Code>") {
		t.Errorf("DeleteObjects answers %s", r.body)
	}
	f.holds("secret", "theirs")
	f.holds("ann/a", "")
}

func TestASessionTokenIsRefused(t *testing.T) {
	f := start(t)
	for _, r := range []reply{
		f.do(http.MethodPut, "/files/a", "text", "X-Amz-Security-Token: any"),
		f.do(http.MethodPut, "/files/a?x-amz-security-token=any", "text"),
	} {
		if r.code != "InvalidToken" {
			t.Errorf("got %d %s", r.status, r.body)
		}
	}
	f.holds("a", "")
	f.put("a", "text", "X-Amz-Security-Token: ")
}
