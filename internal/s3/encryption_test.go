package s3

import (
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/s3/spec"
)

func encryptEveryServer(c *config.Config) config.Delta {
	d := config.Delta{Encrypted: true}
	for s := range c.Servers() {
		d.Boots = append(d.Boots, config.Boot{Name: s.Name, Endpoint: s.Endpoint, Encryption: config.Protected})
	}
	return d
}

func TestOnlyAnEncryptedClusterClaimsSSE(t *testing.T) {
	const absent, invalid, asks = "NotImplemented", "InvalidArgument", encryptionHeader + ": AES256"
	rule := func(algorithm, more string) string {
		return "<ServerSideEncryptionConfiguration><Rule><ApplyServerSideEncryptionByDefault><SSEAlgorithm>" +
			algorithm + "</SSEAlgorithm>" + more +
			"</ApplyServerSideEncryptionByDefault></Rule></ServerSideEncryptionConfiguration>"
	}
	f := start(t)
	f.put("k", "text")
	for _, encrypted := range []bool{false, true} {
		if encrypted {
			f.backend.Change(encryptEveryServer)
		}
		for _, c := range []struct{ call, header, body, ifPlain, ifEncrypted string }{
			{"PUT /files/new", asks, "new", absent, ""},
			{"PUT /files/new", "", "new", "", ""},
			{"PUT /files/new", bucketKeyHeader + ": false", "new", "", ""},
			{"PUT /files/copy", "X-Amz-Copy-Source: files/k", "", "", ""},
			{"GET /files/k", "", "", "", ""},
			{"HEAD /files/k", "", "", "", ""},
			{"GET /files/k", asks, "", invalid, invalid},
			{"PUT /files/k", encryptionHeader + ": aws:kms", "new", absent, absent},
			{"PUT /files/k?x-amz-server-side-encryption=aws%3Akms", "", "new", absent, absent},
			{"PUT /files/k", encryptionHeader + "-Aws-Kms-Key-Id: mine", "new", absent, absent},
			{"PUT /files/k", encryptionHeader + "-Customer-Algorithm: AES256", "new", absent, absent},
			{"PUT /files?encryption", "", rule("AES256", ""), absent, ""},
			{"PUT /nones?encryption", "", rule("AES256", ""), absent, "NoSuchBucket"},
			{"PUT /files?encryption", "", rule("aws:kms", ""), absent, absent},
			{"PUT /files?encryption", "", rule("AES256", "<KMSMasterKeyID>mine</KMSMasterKeyID>"), absent, invalid},
			{"PUT /files?encryption", "", "", "MalformedXML", "MalformedXML"},
			{"DELETE /files?encryption", "", "", "", ""},
			{"GET /files?encryption", "", "", "ServerSideEncryptionConfigurationNotFoundError", ""},
		} {
			method, target, _ := strings.Cut(c.call, " ")
			var headers []string
			if c.header != "" {
				headers = append(headers, c.header)
			}
			code, claim := c.ifPlain, ""
			if encrypted {
				code = c.ifEncrypted
			}
			if encrypted && code == "" && strings.HasPrefix(target, "/files/") {
				claim = encryptionAlgorithm
			}
			if r := f.do(method, target, c.body, headers...); r.code != code || r.header.Get(encryptionHeader) != claim {
				t.Errorf("encrypted=%v: %s %s gets %d %v %s", encrypted, c.call, c.header, r.status, r.header, r.body)
			}
		}
		f.holds("k", "text")
	}
	shown, err := f.sdk.GetBucketEncryption(t.Context(), &sdk.GetBucketEncryptionInput{Bucket: aws.String(bucket)})
	f.must(err)
	rules := shown.ServerSideEncryptionConfiguration.Rules
	if len(rules) != 1 || rules[0].ApplyServerSideEncryptionByDefault.SSEAlgorithm != encryptionAlgorithm {
		t.Errorf("the SDK reads the rules %+v", rules)
	}
}

func TestACopyOntoItselfMayAskOnlyForEncryption(t *testing.T) {
	f := start(t)
	f.put("k", "text", "X-Amz-Meta-Owner: ink", "X-Amz-Tagging: a=b")
	f.backend.Change(encryptEveryServer)
	copied := f.do(http.MethodPut, "/files/k", "", spec.CopySourceHeader+": files/k", encryptionHeader+": AES256")
	r := f.do(http.MethodGet, "/files/k", "")
	if copied.code != "" || r.body != "text" || r.header.Get("X-Amz-Meta-Owner") != "ink" || r.header.Get("X-Amz-Tagging-Count") != "1" {
		t.Errorf("the copy got %s, and a read %v %s", copied.body, r.header, r.body)
	}
}
