package test

import (
	"bytes"
	"errors"
	"fmt"
	"mime/multipart"
	"net/http"
	"net/url"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/internal/ops/backup"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/ops/rewind"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
)

const (
	lockedBucket = "ledger"

	governance, compliance = "GOVERNANCE", "COMPLIANCE"
	holdOn, holdOff        = "ON", "OFF"
)

// versionLock is what a client sets and sees. A retention ends as its year begins.
type versionLock struct {
	mode string
	year int
	hold string
}

func (l versionLock) until() *time.Time {
	if l.mode == "" {
		return nil
	}
	return new(time.Date(l.year, 1, 1, 0, 0, 0, 0, time.UTC))
}

func (u user) createLocked(bucket string) error {
	_, err := u.sdk.CreateBucket(u.ctx, &s3.CreateBucketInput{Bucket: &bucket, ObjectLockEnabledForBucket: new(true)})
	return err
}

// setDefault takes the default away if mode is empty.
func (u user) setDefault(bucket, mode string, years int32) error {
	settings := &types.ObjectLockConfiguration{ObjectLockEnabled: types.ObjectLockEnabledEnabled}
	if mode != "" {
		settings.Rule = &types.ObjectLockRule{DefaultRetention: &types.DefaultRetention{Mode: types.ObjectLockRetentionMode(mode), Years: &years}}
	}
	_, err := u.sdk.PutObjectLockConfiguration(u.ctx, &s3.PutObjectLockConfigurationInput{Bucket: &bucket, ObjectLockConfiguration: settings})
	return err
}

func (l versionLock) onPut(in *s3.PutObjectInput) *s3.PutObjectInput {
	in.ObjectLockMode, in.ObjectLockRetainUntilDate = types.ObjectLockMode(l.mode), l.until()
	in.ObjectLockLegalHoldStatus = types.ObjectLockLegalHoldStatus(l.hold)
	return in
}

func (u user) putLocked(t *testing.T, key string, l versionLock) (id string) {
	t.Helper()
	out, err := u.sdk.PutObject(u.ctx, l.onPut(&s3.PutObjectInput{Bucket: new(lockedBucket), Key: &key, Body: strings.NewReader(key)}))
	must(t, err)
	return *out.VersionId
}

func (u user) setHold(bucket, key, id, hold string) error {
	_, err := u.sdk.PutObjectLegalHold(u.ctx, &s3.PutObjectLegalHoldInput{
		Bucket: &bucket, Key: &key, VersionId: optional(id), LegalHold: &types.ObjectLockLegalHold{Status: types.ObjectLockLegalHoldStatus(hold)},
	})
	return err
}

func (u user) setRetention(bucket, key, id string, l versionLock, bypass bool) error {
	_, err := u.sdk.PutObjectRetention(u.ctx, &s3.PutObjectRetentionInput{
		Bucket: &bucket, Key: &key, VersionId: optional(id), BypassGovernanceRetention: &bypass,
		Retention: &types.ObjectLockRetention{Mode: types.ObjectLockRetentionMode(l.mode), RetainUntilDate: l.until()},
	})
	return err
}

func (u user) removeBypassing(key, id string) error {
	_, err := u.sdk.DeleteObject(u.ctx, &s3.DeleteObjectInput{Bucket: new(lockedBucket), Key: &key, VersionId: &id, BypassGovernanceRetention: new(true)})
	return err
}

func (u user) lockOf(bucket, key, id string) (l versionLock, _ error) {
	out, err := u.sdk.HeadObject(u.ctx, &s3.HeadObjectInput{Bucket: &bucket, Key: &key, VersionId: optional(id)})
	if err != nil {
		return l, err
	}
	if until := out.ObjectLockRetainUntilDate; until != nil {
		l.year = until.Year()
	}
	l.mode, l.hold = string(out.ObjectLockMode), string(out.ObjectLockLegalHoldStatus)
	return l, nil
}

func (u user) expectLock(t *testing.T, key, id string, want versionLock) {
	t.Helper()
	got, err := u.lockOf(lockedBucket, key, id)
	must(t, err)
	same(t, "the lock of "+key, got, want)
}

func isDenied(t *testing.T, what string, err error) {
	t.Helper()
	if errorCode(err) != "AccessDenied" {
		t.Errorf("%s ends with %v, and not with AccessDenied", what, err)
	}
}

func TestALockYieldsOnlyToWhomItMust(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	gateway := c.addGateway()
	root := c.user(gateway)
	must(t, root.createLocked(lockedBucket))
	as := func(name string, rights ...string) user { return c.team(name, rights...).user(gateway) }
	admin, writer, adder := as("admin", "--admin"), as("writer", "--write", lockedBucket), as("adder", "--write", lockedBucket, "--no-destroy")
	session := root.in(c.beginSession(gateway, ""))

	governed := writer.putLocked(t, "governed", versionLock{mode: governance, year: 2200})
	for who, u := range map[string]user{"a writer": writer, "a key that may not destroy": adder, "the root's session": session} {
		isDenied(t, "the bypass of "+who, u.removeBypassing("governed", governed))
		isDenied(t, "a shortening by "+who, u.setRetention(lockedBucket, "governed", "", versionLock{mode: governance, year: 2199}, true))
	}
	isDenied(t, "a removal with no bypass", root.removeVersion(lockedBucket, "governed", governed))
	must(t, adder.setRetention(lockedBucket, "governed", "", versionLock{mode: governance, year: 9999}, false))
	must(t, adder.setHold(lockedBucket, "governed", "", holdOn))
	root.expectLock(t, "governed", "", versionLock{governance, 9999, holdOn})
	isDenied(t, "the bypass of a hold", root.removeBypassing("governed", governed))
	isDenied(t, "a lifting by a key that may not destroy", adder.setHold(lockedBucket, "governed", "", holdOff))
	must(t, writer.setHold(lockedBucket, "governed", "", holdOff))
	must(t, admin.removeBypassing("governed", governed))
	linked := writer.putLocked(t, "linked", versionLock{mode: governance, year: 2200})
	status, answer := send(c.signed(gateway, http.MethodDelete, lockedBucket+"/linked?x-amz-bypass-governance-retention=true&versionId="+linked, nil))
	same(t, "a bypass in the query, as a presigned URL has it: "+answer, status, http.StatusNoContent)

	bound := writer.putLocked(t, "bound", versionLock{mode: compliance, year: 2200})
	isDenied(t, "the root's bypass of COMPLIANCE", root.removeBypassing("bound", bound))
	isDenied(t, "its removal of the retention", root.setRetention(lockedBucket, "bound", "", versionLock{}, true))
	same(t, "a suspension", errorCode(root.suspendVersions(lockedBucket)), "InvalidBucketState")
	must(t, root.delete(lockedBucket, "bound"))
	same(t, "the bucket's deletion", errorCode(root.deleteBucket(lockedBucket)), "BucketNotEmpty")

	narrow := root.in(c.beginSession(gateway, policyAllowing(lockedBucket+"/*", "s3:GetObject*Version", "s3:PutObject")))
	narrow.expectLock(t, "bound", bound, versionLock{})
	isDenied(t, "a hold outside the policy", narrow.setHold(lockedBucket, "bound", bound, holdOn))
	for _, l := range []versionLock{{hold: holdOn}, {mode: compliance, year: 2200}} {
		_, err := narrow.sdk.PutObject(t.Context(), l.onPut(&s3.PutObjectInput{Bucket: new(lockedBucket), Key: new("k")}))
		isDenied(t, "a save with a lock outside the policy", err)
	}
	lawyer := root.in(c.beginSession(gateway, policyAllowing(lockedBucket+"/*", "s3:GetObjectVersion", "s3:*LegalHold")))
	must(t, lawyer.setHold(lockedBucket, "bound", bound, holdOn))
	lawyer.expectLock(t, "bound", bound, versionLock{hold: holdOn})
}

func TestEveryKindOfWriteTakesALock(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	ctx, bucket, u := t.Context(), new(lockedBucket), c.user(c.addGateway())
	must(t, errors.Join(u.createLocked(lockedBucket), u.setDefault(lockedBucket, governance, 50)))
	asked := versionLock{compliance, 2200, holdOn}
	mode, hold := types.ObjectLockMode(asked.mode), types.ObjectLockLegalHoldStatus(asked.hold)

	signer := s3.NewPresignClient(u.sdk)
	link, err := signer.PresignPutObject(ctx, asked.onPut(&s3.PutObjectInput{Bucket: bucket, Key: new("presigned")}))
	must(t, err)
	r, err := http.NewRequestWithContext(ctx, link.Method, link.URL, bytes.NewReader(content(1, 100_000)))
	must(t, err)
	r.Header = link.SignedHeader
	status, answer := send(r)
	same(t, "a presigned save: "+answer, status, http.StatusOK)

	fields := map[string]string{
		"x-amz-object-lock-mode": asked.mode, "x-amz-object-lock-retain-until-date": "2200-01-01T00:00:00Z", "x-amz-object-lock-legal-hold": asked.hold,
	}
	form, err := signer.PresignPostObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: new("form")}, func(o *s3.PresignPostOptions) {
		for name, value := range fields {
			o.Conditions = append(o.Conditions, map[string]string{name: value})
		}
	})
	must(t, err)
	var body bytes.Buffer
	parts := multipart.NewWriter(&body)
	for _, some := range []map[string]string{form.Values, fields, {"file": "text"}} {
		for name, value := range some {
			must(t, parts.WriteField(name, value))
		}
	}
	must(t, parts.Close())
	r, err = http.NewRequestWithContext(ctx, http.MethodPost, form.URL, &body)
	must(t, err)
	r.Header.Set("Content-Type", parts.FormDataContentType())
	status, answer = send(r)
	same(t, "a form: "+answer, status, http.StatusNoContent)

	_, err = u.sdk.CopyObject(ctx, &s3.CopyObjectInput{
		Bucket: bucket, Key: new("copy"), CopySource: new(lockedBucket + "/form"),
		ObjectLockMode: mode, ObjectLockRetainUntilDate: asked.until(), ObjectLockLegalHoldStatus: hold,
	})
	must(t, err)
	begun, err := u.sdk.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
		Bucket: bucket, Key: new("parts"), ObjectLockMode: mode, ObjectLockRetainUntilDate: asked.until(), ObjectLockLegalHoldStatus: hold,
	})
	must(t, err)
	up := &upload{bucket: lockedBucket, key: "parts", id: *begun.UploadId}
	must(t, errors.Join(u.sendPart(up, []byte("part")), u.complete(up)))
	for _, key := range []string{"presigned", "form", "copy", "parts"} {
		u.expectLock(t, key, "", asked)
	}
	file, err := u.sdk.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: new("presigned")})
	must(t, err)
	must(t, file.Body.Close())
	same(t, "the mode in a download", file.ObjectLockMode, mode)

	must(t, u.copy(lockedBucket, "form", "plain copy"))
	copied, err := u.sdk.HeadObject(ctx, &s3.HeadObjectInput{Bucket: bucket, Key: new("plain copy")})
	must(t, err)
	same(t, "a copy's retention", copied.ObjectLockRetainUntilDate.Truncate(time.Second), copied.LastModified.AddDate(50, 0, 0))
	same(t, "its lock", fmt.Sprint(copied.ObjectLockMode, copied.ObjectLockLegalHoldStatus), governance)
}

func TestABadLockIsRefusedByName(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u := c.user("s1")
	must(t, errors.Join(u.createLocked(lockedBucket), u.createBucket("plain"), u.put("plain", "k", nil)))
	id := u.putLocked(t, "k", versionLock{})
	const mode, date = "?x-amz-object-lock-mode=", "&x-amz-object-lock-retain-until-date="
	retention := func(mode, date string) string {
		return "<Retention><Mode>" + mode + "</Mode><RetainUntilDate>" + date + "</RetainUntilDate></Retention>"
	}
	rule := func(period string) string {
		return "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention><Mode>COMPLIANCE</Mode>" +
			period + "</DefaultRetention></Rule></ObjectLockConfiguration>"
	}
	for _, bad := range []struct{ path, body, code string }{
		{"ledger/k" + mode + compliance, "", "InvalidArgument"},
		{"ledger/k" + mode + "compliance" + date + "2200-01-01T00:00:00Z", "", "InvalidArgument"},
		{"ledger/k" + mode + compliance + date + "2200-01-01", "", "InvalidArgument"},
		{"ledger/k" + mode + compliance + date + "2001-01-01T00:00:00Z", "", "InvalidArgument"},
		{"ledger/k?x-amz-object-lock-legal-hold=yes", "", "InvalidArgument"},
		{"plain/k" + mode + compliance + date + "2200-01-01T00:00:00Z", "", "InvalidRequest"},
		{"plain/k?x-amz-object-lock-legal-hold=ON", "", "InvalidRequest"},
		{"plain/k?legal-hold", "<LegalHold><Status>ON</Status></LegalHold>", "InvalidRequest"},
		{"plain?object-lock", rule("<Days>1</Days>"), "InvalidBucketState"},
		{"ledger/k?retention", "", "MalformedXML"},
		{"ledger/k?retention", retention(compliance, ""), "MalformedXML"},
		{"ledger/k?retention", retention(compliance, "2001-01-01T00:00:00Z"), "InvalidArgument"},
		{"ledger/k?retention", "<LegalHold></LegalHold>", "MalformedXML"},
		{"ledger/k?legal-hold", "<LegalHold></LegalHold>", "MalformedXML"},
		{"ledger/absent?retention", retention(compliance, "2200-01-01T00:00:00Z"), "NoSuchKey"},
		{"ledger?object-lock", rule(""), "MalformedXML"},
		{"ledger?object-lock", rule("<Years>101</Years>"), "InvalidRetentionPeriod"},
		{"other?x-amz-bucket-object-lock-enabled=yes", "", "InvalidArgument"},
	} {
		if _, answer := send(c.signed("s2", http.MethodPut, bad.path, strings.NewReader(bad.body))); !strings.Contains(answer, "<Code>"+bad.code+"<") {
			t.Errorf("PUT %s with %q got %s, want %s", bad.path, bad.body, answer, bad.code)
		}
	}
	ids, err := u.versions(lockedBucket)
	must(t, err)
	same(t, "the versions", ids, []string{id})
	u.expectLock(t, "k", "", versionLock{})
}

func TestNeitherRulesNorARewindRemoveALockedVersion(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3, Settings: []string{"lifecycle-day=1s"}})
	u := c.user("s1")
	must(t, u.createLocked(lockedBucket))
	r := &rewinding{cluster: c, u: u, bucket: lockedBucket}
	held := u.putLocked(t, "k", versionLock{hold: holdOn})
	r.markTime()
	must(t, u.put(lockedBucket, "k", []byte("later")))
	bound := u.putLocked(t, "k-later", versionLock{mode: compliance, year: 2200})
	outwaitClockError()
	result := ask[rewind.Result](c, "rewind", lockedBucket, "--to", r.to.Format(time.RFC3339Nano))
	same(t, "restored and deleted", []int{result.Restored, result.Deleted}, []int{1, 1})
	u.expectLock(t, "k", "", versionLock{})

	c.changeSetting(http.MethodPut, lockedBucket+"?lifecycle", "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter></Filter>"+
		"<Expiration><Days>1</Days></Expiration><NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>"+
		"</Rule></LifecycleConfiguration>")
	awaitVersions := func(want ...string) {
		c.eventually(func() error {
			if ids, err := u.versions(lockedBucket); err != nil || fmt.Sprint(ids) != fmt.Sprint(want) {
				return errors.Join(err, fmt.Errorf("the versions are %v, want %v", ids, want))
			}
			return nil
		})
	}
	awaitVersions(held, bound)
	must(t, u.setHold(lockedBucket, "k", held, holdOff))
	awaitVersions(bound)
}

func TestARestoreBringsBackEachLockAndTheDefault(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startVault(t)
	u := c.user("s1")
	must(t, errors.Join(u.createBucket(lockedBucket), u.put(lockedBucket, "null", nil), u.enableVersioning(lockedBucket), u.setDefault(lockedBucket, "", 0)))
	old := u.putLocked(t, "k", versionLock{})
	u.putLocked(t, "k", versionLock{compliance, 2200, holdOn})
	u.putLocked(t, "free", versionLock{})
	ended := "?x-baton-keep=older&x-amz-object-lock-mode=COMPLIANCE&x-amz-object-lock-retain-until-date=" + url.QueryEscape("2001-01-01T00:00:00Z")
	c.changeSetting(http.MethodPut, lockedBucket+"/ended"+ended, "")
	c.backUpTo(vault)
	must(t, errors.Join(u.setHold(lockedBucket, "k", old, holdOn), u.setHold(lockedBucket, "k", "", holdOff), u.setHold(lockedBucket, "null", "", holdOn)))
	must(t, u.setDefault(lockedBucket, governance, 7))
	name, next := c.backUpTo(vault).Snapshot, c.successor()

	ask[backup.Restored](next, "backup", "restore", name, vault)
	same(t, "the versions", next.restorable(lockedBucket), c.restorable(lockedBucket))
	restored := next.user("s2")
	restored.expectLock(t, "k", "", versionLock{compliance, 2200, holdOff})
	restored.expectLock(t, "null", "", versionLock{hold: holdOn})
	restored.expectLock(t, "ended", "", versionLock{mode: compliance, year: 2001})
	restored.expectLock(t, "free", "", versionLock{})
	same(t, "the settings", ask[api.Export](next, "export").Buckets, ask[api.Export](c, "export").Buckets)
	ids, err := restored.versions(lockedBucket) // ended, free, k twice, null
	must(t, err)
	must(t, restored.removeVersion(lockedBucket, "ended", ids[0]))
	isDenied(t, "the removal of a restored version", restored.removeBypassing("k", ids[3]))

	must(t, u.delete(lockedBucket, "k"))
	ask[backup.Restored](c, "backup", "restore", name, vault, "--bucket", lockedBucket, "--only", tempFile(t, []byte("k\n")))
	u.expectLock(t, "k", "", versionLock{compliance, 2200, holdOff})
	u.expectLock(t, "k", old, versionLock{hold: holdOn})
}

func TestAnImportBringsObjectLockAndNoRemovedDefault(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	must(t, errors.Join(c.user("s1").createLocked(lockedBucket), c.user("s1").setDefault(lockedBucket, compliance, 7)))
	text, err := c.typed("export")
	must(t, err)
	file, next := tempFile(t, []byte(text)), c.successor()
	ask[api.Imported](next, "import", file)
	same(t, "the settings", ask[api.Export](next, "export").Buckets, ask[api.Export](c, "export").Buckets)
	must(t, next.user("s1").setDefault(lockedBucket, "", 0))
	ask[api.Imported](next, "import", file)
	next.user("s1").putLocked(t, "k", versionLock{})
	next.user("s1").expectLock(t, "k", "", versionLock{})
}

// lockedVersions describes each version that a site has, be it a standby.
func (s *site) lockedVersions() (all []string) {
	for v, err := range s.inside.Versions(s.t.Context(), remote.Listing{Bucket: lockedBucket}) {
		must(s.t, err)
		all = append(all, strings.TrimSpace(v.Key+" "+v.BatonLock.Mode.String()+v.BatonLock.Hold.String()))
	}
	return all
}

func TestALossAtThePrimaryLiftsNoLockAtTheStandby(t *testing.T) {
	share(t)
	east, west := startSites(t, local.Options{Servers: 6}, smallSite())
	must(t, east.user("s1").createLocked(lockedBucket))
	dead := east.owners(lockedBucket)
	u := east.user(east.serversBut(dead...)[0])
	bound, bypassed := u.putLocked(t, "bound", versionLock{mode: compliance, year: 2200}), u.putLocked(t, "bypassed", versionLock{mode: governance, year: 2200})
	u.putLocked(t, "free", versionLock{})
	u.putLocked(t, "held", versionLock{})
	west.startWorker(east)
	west.awaitCurrent()
	must(t, errors.Join(u.setHold(lockedBucket, "held", "", holdOn), u.removeBypassing("bypassed", bypassed)))
	west.awaitCurrent()
	same(t, "the standby's versions", west.lockedVersions(), []string{"bound COMPLIANCE", "free", "held ON"})

	east.kill(dead...)
	east.eventuallyPrints("salvage --accept-data-loss "+strings.Join(dead, " "), "Salvaged: 1 route")
	east.eventually(func() error { return u.expect(lockedBucket, "bound", nil) })
	_, err := askStandby[any](t.Context(), "accept", "--from", east.File, "--to", west.File)
	must(t, err)
	u.putLocked(t, "held", versionLock{})
	west.awaitCurrent()
	same(t, "after the loss, its versions", west.lockedVersions(), []string{"bound COMPLIANCE", "held", "held ON"})
	_, err = askStandby[any](t.Context(), "promote", "--to", west.File, "--accept-loss")
	must(t, err)
	west.eventually(func() error { return west.user("s1").expect(lockedBucket, "bound", []byte("bound")) })
	isDenied(t, "a removal at the promoted site", west.user("s1").removeBypassing("bound", bound))
}

func TestTheWayBackLiftsNoLock(t *testing.T) {
	share(t)
	east, west := startSites(t, smallSite(), smallSite())
	u := east.user("s1")
	must(t, errors.Join(u.createBucket(lockedBucket), u.enableVersioning(lockedBucket)))
	u.putLocked(t, "held", versionLock{})
	worker := west.startWorker(east)
	west.awaitCurrent()
	worker.signal(syscall.SIGTERM)
	worker.awaitEnd()
	must(t, errors.Join(u.setDefault(lockedBucket, "", 0), u.setHold(lockedBucket, "held", "", holdOn)))
	u.putLocked(t, "bound", versionLock{mode: compliance, year: 2200})
	u.putLocked(t, "free", versionLock{})
	must(t, errors.Join(u.createLocked("late"), u.put("late", "k", []byte("held")), u.setHold("late", "k", "", holdOn)))

	_, err := askStandby[any](t.Context(), "promote", "--to", west.File, "--accept-loss")
	must(t, err)
	_, err = askStandby[any](t.Context(), "rejoin", "--from", west.File, "--to", east.File)
	must(t, err)
	east.startWorker(west)
	east.awaitCurrent()
	same(t, "the former primary's versions", east.lockedVersions(), []string{"bound COMPLIANCE", "held ON"})
	east.expectFile("late", "k", "held")

	slot, err := east.inside.ReserveCopy(t.Context(), "late", "k")
	must(t, err)
	held := slot.Present.Head().Listed(&slot.Present)
	ofOldWorker := &record.Listed{ID: held.ID, Source: record.Source{Origin: held.Source.Origin, Tagged: held.Source.Tagged + 1}}
	for code, edit := range map[string]api.VersionEdit{"InvalidArgument": {Retag: ofOldWorker}, "AccessDenied": {Remove: []record.Ballot{held.ID}}} {
		if _, err := east.inside.EditVersions(t.Context(), "late", "k", slot, edit); !remote.HasCode(err, code) {
			t.Errorf("the edit %+v, by a worker that knows of no locks, ends with %v", edit, err)
		}
	}
}
