package test

import (
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/ops/local"
)

// The first attempt's answer is lost. Its own work, or what followed it, makes the source refuse the retry.
func TestTheRetryOfAConditionalCopyFindsItsWork(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u := c.user("s1")
	must(t, u.createBucket("files"))
	publish := func(call, attempt string) int {
		r, err := http.NewRequestWithContext(t.Context(), http.MethodPut, c.Process("s2").Endpoint+"/files/published", nil)
		must(t, err)
		r.Header = http.Header{
			"X-Amz-Copy-Source": {"files/staged"}, "If-None-Match": {"*"}, "Amz-Sdk-Invocation-Id": {call}, "Amz-Sdk-Request": {"attempt=" + attempt},
			"User-Agent": {"Botocore/1"},
		}
		must(t, sigv4.NewKeyring(sigv4.Credentials{AccessKey: c.AccessKey, SecretKey: c.SecretKey}).Sign(r, time.Now()))
		status, _ := send(r)
		return status
	}
	must(t, u.put("files", "staged", []byte("text")))
	same(t, "the first attempt", publish("one", "1"), http.StatusOK)
	status, _ := send(c.signed("s1", http.MethodDelete, "files/staged", nil))
	same(t, "the source's deletion", status, http.StatusNoContent)
	same(t, "the retry", publish("one", "2"), http.StatusOK)
	same(t, "another call's retry", publish("two", "2"), http.StatusNotFound)
}

func TestACompleteNamesNoPartTwice(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	must(t, c.user("s1").createBucket("files"))
	_, created := send(c.signed("s1", http.MethodPost, "files/k?uploads", nil))
	id := regexp.MustCompile(`<UploadId>(.*)</UploadId>`).FindStringSubmatch(created)[1]
	status, _ := send(c.signed("s1", http.MethodPut, "files/k?partNumber=1&uploadId="+id, strings.NewReader("a")))
	same(t, "the part", status, http.StatusOK)
	const part = "<Part><PartNumber>1</PartNumber><ETag>0cc175b9c0f1b6a831c399e269772661</ETag></Part>"
	_, answer := send(c.signed("s1", http.MethodPost, "files/k?uploadId="+id, strings.NewReader("<CompleteMultipartUpload>"+part+part+"</CompleteMultipartUpload>")))
	if !strings.Contains(answer, "InvalidPartOrder") {
		t.Errorf("got %s", answer)
	}
}
