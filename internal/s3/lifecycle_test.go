package s3

import (
	"encoding/xml"
	"fmt"
	"strings"
	"testing"
)

func TestALifecycleRuleIsTakenWholeOrRefused(t *testing.T) {
	const oneDay = "<Expiration><Days>1</Days></Expiration>"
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
		"<Expiration><Days></Days></Expiration>":                           "InvalidArgument",
		"<Expiration><Date>2030-01-01T12:00:00Z</Date></Expiration>":       "InvalidArgument",
		"<NoncurrentVersionExpiration></NoncurrentVersionExpiration>":      "at least one action",
	} {
		var given lifecycleRule
		if err := xml.Unmarshal([]byte("<Rule><Status>Enabled</Status>"+content+"</Rule>"), &given); err != nil {
			t.Fatal(err)
		}
		rule, err := given.parse()
		got := fmt.Sprint(err)
		if err == nil {
			got = "prefix " + rule.Prefix
		}
		if !strings.Contains(got, want) {
			t.Errorf("%s: got %s, want %s", content, got, want)
		}
	}
}
