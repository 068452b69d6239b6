package expiry

import (
	"cmp"
	"fmt"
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
