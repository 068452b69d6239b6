package s3

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/s3/spec"
)

func TestALifecycleRuleIsTakenWholeOrRefused(t *testing.T) {
	const oneDay = "<Expiration><Days>1</Days></Expiration>"
	keeping := func(versions string) string {
		return "<Filter/><NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays><NewerNoncurrentVersions>" +
			versions + "</NewerNoncurrentVersions></NoncurrentVersionExpiration>"
	}
	for content, want := range map[string]string{
		oneDay + "<Filter>\r\n <Prefix>tmp/</Prefix> </Filter>":            "prefix tmp/",
		oneDay + "<Filter><And><Prefix>tmp/</Prefix></And></Filter>":       "prefix tmp/",
		oneDay + "<Prefix>tmp/</Prefix>":                                   "prefix tmp/",
		oneDay + "<Filter>tmp/</Filter>":                                   "MalformedXML",
		oneDay + "<Filter><Prefix><Key>tmp/</Key></Prefix></Filter>":       "MalformedXML",
		oneDay + "<Filter><Prefix>tmp/</Prefix><Prefix></Prefix></Filter>": "MalformedXML",
		oneDay + "<Filter><Prefix>tmp/</Prefix></Filter><Filter></Filter>": "MalformedXML",
		oneDay + "<Filter><And><Tag></Tag><Tag></Tag></And></Filter>":      "the element Tag",
		oneDay + "<Transition></Transition>":                               "the element Transition",
		"<Expiration><Days>30</Days><Days>1</Days></Expiration>":           "MalformedXML",
		"<Expiration><Days></Days></Expiration>":                           "Days is empty",
		oneDay:                                                             "which files it is for",
		oneDay + "<Filter><And/></Filter>":                                 "which files it is for",
		oneDay + `<Filter Prefix="tmp/"/>`:                                 "no attribute Prefix",
		oneDay + "<Filter/>":                                               "every file",
		oneDay + "<Prefix/>":                                               "every file",
		keeping(""):                                                        "NewerNoncurrentVersions is empty",
		keeping("0"):                                                       "InvalidArgument",
		keeping("3"):                                                       "every file",
		"<Expiration><Date>2030-01-01T12:00:00Z</Date></Expiration>":       "InvalidArgument",
		"<Filter/><NoncurrentVersionExpiration/>":                          "at least one action",
	} {
		var given lifecycleRule
		var rule config.LifecycleRule
		err := spec.UnmarshalStrictly([]byte("<Rule><Status>Enabled</Status>"+content+"</Rule>"), &given)
		if err == nil {
			rule, err = given.parse()
		}
		got := fmt.Sprint(err)
		if err == nil {
			got = "prefix " + cmp.Or(rule.Prefix, "of every file")
		}
		if !strings.Contains(got, want) {
			t.Errorf("%s: got %s, want %s", content, got, want)
		}
	}
}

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
	for i := range maxLifecycleRules {
		fmt.Fprintf(&rules, "<Rule><ID>%0200d</ID>%s<Status>Enabled</Status>%s</Rule>", i, filters[i%len(filters)], actions[i%len(actions)])
	}
	f := start(t)
	for _, size := range []string{sizeOfAll, sizeByClass} {
		put := f.do(http.MethodPut, "/files?lifecycle", "<LifecycleConfiguration>"+rules.String()+"</LifecycleConfiguration>",
			transitionSizeHeader+": "+size)
		got := f.do(http.MethodGet, "/files?lifecycle", "")
		if !strings.Contains(got.body, rules.String()) || got.header.Get(transitionSizeHeader) != size {
			t.Errorf("put: %d %s, read back with %q: %.2000s", put.status, put.body, got.header.Get(transitionSizeHeader), got.body)
		}
	}
}
