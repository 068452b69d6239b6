package s3

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"baton.example/baton/internal/s3/expiry"
)

// OpenTofu adds this size to an and block. In S3 it spares empty files, so to ignore it would expire too many.
func TestALifecycleRuleForFilesOfOverZeroBytesIsRefused(t *testing.T) {
	got := start(t).do(http.MethodPut, "/files?lifecycle", "<LifecycleConfiguration><Rule><Status>Enabled</Status>"+
		"<Filter><And><ObjectSizeGreaterThan>0</ObjectSizeGreaterThan><Prefix>tmp/</Prefix></And></Filter>"+
		"<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>")
	if got.status != http.StatusNotImplemented || !strings.Contains(got.body, "ObjectSizeGreaterThan") {
		t.Errorf("got %d %s", got.status, got.body)
	}
}

func TestLifecycleRulesReadBackAsTheyWerePut(t *testing.T) {
	const (
		old    = "<NoncurrentVersionExpiration><NoncurrentDays>30</NoncurrentDays><NewerNoncurrentVersions>10</NewerNoncurrentVersions></NoncurrentVersionExpiration>"
		abort  = "<AbortIncompleteMultipartUpload><DaysAfterInitiation>7</DaysAfterInitiation></AbortIncompleteMultipartUpload>"
		marker = "<Expiration><ExpiredObjectDeleteMarker>false</ExpiredObjectDeleteMarker></Expiration>"
	)
	filters := []string{"<Prefix>a/</Prefix>", "<Filter></Filter>", "<Filter><Prefix></Prefix></Filter>",
		"<Filter><And><Prefix>" + strings.Repeat("folder/", 50) + "</Prefix></And></Filter>"}
	actions := []string{marker, marker + old, "<Expiration></Expiration>" + abort, old, "<Expiration><Days>3</Days></Expiration>" + old + abort}
	var rules strings.Builder
	for i := range expiry.MaxRules {
		fmt.Fprintf(&rules, "<Rule><ID>%0200d</ID>%s<Status>Enabled</Status>%s</Rule>", i, filters[i%len(filters)], actions[i%len(actions)])
	}
	f := start(t)
	for _, size := range []string{"all_storage_classes_128K", "varies_by_storage_class"} {
		put := f.do(http.MethodPut, "/files?lifecycle", "<LifecycleConfiguration>"+rules.String()+"</LifecycleConfiguration>",
			expiry.TransitionSizeHeader+": "+size)
		got := f.do(http.MethodGet, "/files?lifecycle", "")
		if !strings.Contains(got.body, rules.String()) || got.header.Get(expiry.TransitionSizeHeader) != size {
			t.Errorf("put: %d %s, read back with %q: %.2000s", put.status, put.body, got.header.Get(expiry.TransitionSizeHeader), got.body)
		}
	}
}
