package s3

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"baton.example/baton/internal/s3/expiry"
)

func TestADocumentIsTakenWholeOrRefused(t *testing.T) {
	f := start(t)
	f.put("k", "content")
	tagged := func(tag string) string { return "<Tagging><TagSet><Tag>" + tag + "</Tag></TagSet></Tagging>" }
	deleting := func(file string) string { return "<Delete>" + file + "</Delete>" }
	sound := tagged("<Key>a</Key><Value>b</Value>")
	for _, c := range []struct{ request, body, refusal string }{
		{"PUT /files/k?tagging", "\uFEFF<?xml version=\"1.0\"?>\r\n<!-- typed -->" + sound + "\r\n", ""},
		{"PUT /files/k?tagging", tagged("<Key>a</Key><value>b</value>"), "value does not belong in Tag"},
		{"PUT /files/k?tagging", tagged("<Key>a</Key><Key>c</Key><Value>b</Value>"), "Key is repeated"},
		{"PUT /files/k?tagging", sound + sound, "follows the root"},
		{"PUT /files/k?tagging", sound + "more", "text outside"},
		{"POST /files?delete", deleting(`<Object VersionId="1"><Key>k</Key></Object>`), "no attribute VersionId"},
		{"POST /files?delete", deleting("<Object><Key>other</Key><Key>k</Key></Object>"), "Key is repeated"},
		{"POST /files?delete", deleting("<Object><Key>k<b>ept</b></Key></Object>"), "b does not belong in Key"},
		{"PUT /files?versioning", "<VersioningConfiguration><Status>Enabled</Status><Status>Suspended</Status>" +
			"</VersioningConfiguration>", "Status is repeated"},
		{"PUT /files?publicAccessBlock", "<PublicAccessBlockConfiguration><BlockPublicPolicy/>" +
			"</PublicAccessBlockConfiguration>", "BlockPublicPolicy is empty"},
	} {
		method, target, _ := strings.Cut(c.request, " ")
		got := f.do(method, target, c.body)
		if (got.status == http.StatusOK) != (c.refusal == "") || !strings.Contains(got.body, c.refusal) {
			t.Errorf("%s with %s: %d %s", c.request, c.body, got.status, got.body)
		}
	}
	f.holds("k", "content")
}

func TestTheMostLifecycleRulesAreTaken(t *testing.T) {
	var rules strings.Builder
	for i := range expiry.MaxRules {
		fmt.Fprintf(&rules, "<Rule><ID>%d</ID><Filter><Prefix>%[1]d/</Prefix></Filter><Status>Enabled</Status>"+
			"<Expiration><Days>9</Days></Expiration><NoncurrentVersionExpiration><NoncurrentDays>9</NoncurrentDays>"+
			"<NewerNoncurrentVersions>9</NewerNoncurrentVersions></NoncurrentVersionExpiration></Rule>", i)
	}
	got := start(t).do("PUT", "/files?lifecycle", "<LifecycleConfiguration>"+rules.String()+"</LifecycleConfiguration>")
	if got.status != http.StatusOK {
		t.Errorf("%d %s", got.status, got.body)
	}
}

func TestAParameterInAnotherCaseIsNotIgnored(t *testing.T) {
	f := start(t)
	f.put("k", "content")
	for request, want := range map[string]int{
		"DELETE /files/k?UploadId=1":  http.StatusNotImplemented,
		"DELETE /files/k?versionid=1": http.StatusNotImplemented,
		"PUT /files/k?PartNumber=1":   http.StatusNotImplemented,
		"GET /files/k?VersionId=1":    http.StatusNotImplemented,
		"GET /files?Prefix=tmp":       http.StatusNotImplemented,
		"GET /files/k?Policy=1":       http.StatusOK,
	} {
		method, target, _ := strings.Cut(request, " ")
		if got := f.do(method, target, ""); got.status != want {
			t.Errorf("%s: %d %s", request, got.status, got.body)
		}
	}
	f.holds("k", "content")
}
