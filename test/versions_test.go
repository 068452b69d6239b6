package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/rewind"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
)

func (u user) enableVersioning(bucket string) error {
	status := &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled}
	_, err := u.sdk.PutBucketVersioning(u.ctx,
		&s3.PutBucketVersioningInput{Bucket: &bucket, VersioningConfiguration: status})
	return err
}

func (u user) putVersion(bucket, key string, body []byte) (id string, _ error) {
	out, err := u.sdk.PutObject(u.ctx, &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: bytes.NewReader(body)})
	if err != nil {
		return "", err
	}
	return aws.ToString(out.VersionId), nil
}

func (u user) removeVersion(bucket, key, id string) error {
	_, err := u.sdk.DeleteObject(u.ctx, &s3.DeleteObjectInput{Bucket: &bucket, Key: &key, VersionId: &id})
	return err
}

func (u user) expectVersion(bucket, key, id string, want []byte) error {
	out, err := u.sdk.GetObject(u.ctx, &s3.GetObjectInput{Bucket: &bucket, Key: &key, VersionId: &id})
	if err != nil {
		return err
	}
	defer out.Body.Close()
	got, err := io.ReadAll(out.Body)
	if err == nil && !bytes.Equal(got, want) {
		err = fmt.Errorf("the version %s of %s has other bytes", id, key)
	}
	return err
}

// versions returns the ids of a bucket's files, and of no delete markers.
func (u user) versions(bucket string) (ids []string, _ error) {
	pages := s3.NewListObjectVersionsPaginator(u.sdk,
		&s3.ListObjectVersionsInput{Bucket: &bucket, MaxKeys: aws.Int32(37)})
	for pages.HasMorePages() {
		page, err := pages.NextPage(u.ctx)
		if err != nil {
			return nil, err
		}
		for _, v := range page.Versions {
			ids = append(ids, *v.VersionId)
		}
	}
	return ids, nil
}

// Sixteen clients save one key while it changes hands and an owner dies. Each third save is removed again.
func TestEverySaveIsAVersionAndNoRemovedOneReturns(t *testing.T) {
	share(t)
	const bucket, key = "designs", "cover"
	c := startCluster(t, forgetful())
	var mu sync.Mutex
	var reader user
	kept := map[string][]byte{}
	c.acrossBoundaries(bucket, func(n int, users []user) {
		reader = users[0]
		if n == 0 {
			must(t, reader.enableVersioning(bucket))
		}
		for _, err := range race(slices.Concat(users, users), func(i int, u user) error {
			body := content(16*n+i, 100+i%2*record.InlineLimit)
			id, err := u.putVersion(bucket, key, body)
			if err == nil && i%3 == 0 {
				return u.removeVersion(bucket, key, id)
			}
			mu.Lock()
			defer mu.Unlock()
			kept[id] = body
			return err
		}) {
			must(t, err)
		}
	})
	ids, err := reader.versions(bucket)
	must(t, err)
	if len(ids) != len(kept) {
		t.Errorf("%d versions are listed, want %d", len(ids), len(kept))
	}
	for _, id := range ids {
		must(t, reader.expectVersion(bucket, key, id, kept[id]))
	}
}

// No SDK retries here, so each doubt fails the test. So does each refusal, but for that of a late write (rule P2).
// TestNoCallOnABusyVersionedKeyStalls shows in fake time that no handover makes one late.
func TestSixteenWritersOfAVersionedKeyNoticeNoHandover(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 6})
	routed, _ := c.routedUser()
	routed.sdk = s3.New(routed.sdk.Options(), func(o *s3.Options) { o.Retryer = aws.NopRetryer{} })
	ways := map[string][]user{"routed": {routed}, "gateway": {c.user(c.addGateway())}}
	for _, server := range c.serversBut() {
		ways["direct"] = append(ways["direct"], c.user(server))
	}
	for bucket, users := range ways {
		must(t, errors.Join(routed.createBucket(bucket), routed.enableVersioning(bucket)))
		moved := c.move(api.Move{Bucket: bucket, Replace: 3, In: time.Second})
		saved := make([][]string, 16)
		errs := race(slices.Repeat(users, 16)[:16], func(i int, u user) (failures error) {
			for n := 0; time.Since(moved.Start) < time.Second; n++ {
				began := time.Now()
				id, err := u.putVersion(bucket, "cover", content(n, 100+i%2*record.InlineLimit))
				if errorCode(err) == "ServiceUnavailable" && time.Since(began) > time.Second {
					t.Logf("%s: the machine has held a save up: %v", bucket, err)
					continue
				}
				saved[i], failures = append(saved[i], id), errors.Join(failures, err)
			}
			return failures
		})
		must(t, errors.Join(errs...))
		listed, err := routed.versions(bucket)
		must(t, err)
		slices.Sort(listed)
		if want := slices.Sorted(slices.Values(slices.Concat(saved...))); !slices.Equal(listed, want) {
			t.Errorf("%s: the %d versions that are listed are not the %d saves", bucket, len(listed), len(want))
		}
		t.Logf("%s: %d saves", bucket, len(listed))
	}
}

func TestRewindUndoesAllThatALeakedKeyCanDo(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	root := c.user("s1")
	must(t, root.createBucket("ink"))
	files := map[string][]byte{"old": []byte("from before"), "a b+c/ü?": content(1, 100_000), "same": {},
		"x/y": content(2, 9)}
	must(t, root.put("ink", "old", files["old"]))
	thief := c.team("app", "--write", "ink", "--no-destroy")
	if err := thief.user("s2").put("ink", "old", nil); errorCode(err) != "AccessDenied" {
		t.Fatalf("without versioning, the key's save ends with %v", err)
	}
	must(t, root.enableVersioning("ink"))
	files["film"] = content(3, 2*minPart+1)
	parts, err := root.sendParts("ink", "film", files["film"][:minPart+1], files["film"][minPart+1:], nil)
	must(t, errors.Join(err, root.complete(parts)))
	var last string
	for _, key := range []string{"a b+c/ü?", "same", "x/y"} {
		id, err := root.putVersion("ink", key, files[key])
		must(t, err)
		last = id
	}

	u := thief.user("s2")
	must(t, errors.Join(u.delete("ink", "old"), u.put("ink", "a b+c/ü?", nil), u.delete("ink", "x/y"),
		u.put("ink", "note", nil), u.delete("ink", "film")))
	if at := ask[admin.Location](c, "locate", "ink", "x/y", "--version-id", last); at.Size != 9 || at.Copies < 2 {
		t.Errorf("a noncurrent version is located as %+v", at)
	}
	c.fails("locate ink note --version-id null", "has no version null")
	for _, path := range []string{"ink/old?versionId=null", "ink/x/y?versionId=" + last, "ink?lifecycle", "ink"} {
		if status, answer := send(thief.signed("s2", http.MethodDelete, path, nil)); status != http.StatusForbidden {
			t.Errorf("deleting %s got %d: %s", path, status, answer)
		}
	}

	ref, _ := record.ParseVersionRef(last)
	command := []string{"rewind", "ink", "--to", time.Unix(0, ref.ID.Date()).Format(time.RFC3339Nano)}
	for _, step := range []struct{ flags, want string }{
		{"--dry-run", "{4 1 1 []}"}, {"--prefix x/", "{1 0 0 []}"}, {"", "{3 1 2 []}"}, {"", "{0 0 6 []}"},
	} {
		if got := ask[rewind.Result](c,
			append(command, strings.Fields(step.flags)...)...); fmt.Sprint(got) != step.want {
			t.Errorf("rewind %s: got %v, want %s", step.flags, got, step.want)
		}
	}
	for key, body := range files {
		must(t, root.expect("ink", key, body))
	}
	if audited := ask[api.Audited](c, "audit", "--read"); audited.Checked != 11 || audited.Err() != nil {
		t.Errorf("the audit found %+v", audited)
	}
}

func TestAnExportHasVersioningAndLifecycleRules(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	must(t, c.user("s1").createBucket("ink"))
	must(t, c.user("s1").enableVersioning("ink"))
	rules := "<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status><Expiration><Days>9</Days></Expiration></Rule>" +
		"</LifecycleConfiguration>"
	if status, answer := send(c.signed("s1", http.MethodPut, "ink?lifecycle",
		strings.NewReader(rules))); status != http.StatusOK {
		t.Fatalf("got %d: %s", status, answer)
	}
	export := ask[api.Export](c, "export")
	export.Buckets[0].Bucket = "pen"
	text, err := json.Marshal(export)
	must(t, err)
	ask[api.Imported](c, "import", tempFile(t, text))
	if b := ask[api.Export](c, "export").Buckets[1]; b.Versioning != record.Enabled || len(b.Lifecycle) != 1 ||
		b.Lifecycle[0].Days != 9 {
		t.Errorf("the imported bucket is %+v", b)
	}
}

// Half of the keys lose every version, the current one first. The others lose only the old one.
func TestRemovedVersionsAreErased(t *testing.T) {
	e := startErasure(t, 3)
	must(t, e.user.enableVersioning(erasureBucket))
	var doomed []types.ObjectIdentifier
	for i, key := range slices.Concat(e.deletes, e.updates) {
		for range 2 {
			id, err := e.user.putVersion(erasureBucket, key, e.want[key])
			must(t, err)
			doomed = append(doomed, types.ObjectIdentifier{Key: &key, VersionId: &id})
		}
		e.want[key] = nil
		if i < len(e.deletes) {
			must(t, e.user.removeVersion(erasureBucket, key, *doomed[len(doomed)-1].VersionId))
		} else {
			e.want[key] = []byte("new")
			must(t, e.user.put(erasureBucket, key, e.want[key]))
		}
		doomed = append(doomed, types.ObjectIdentifier{Key: &key, VersionId: new("null")})
	}
	out, err := e.user.sdk.DeleteObjects(t.Context(),
		&s3.DeleteObjectsInput{Bucket: new(erasureBucket), Delete: &types.Delete{Objects: doomed}})
	must(t, err)
	if len(out.Deleted) != len(doomed) {
		t.Fatalf("%d of %d versions are removed", len(out.Deleted), len(doomed))
	}
	e.expectErased(time.Now().Add(eraseWithin))
}
