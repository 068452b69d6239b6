package test

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/ops/local"
)

const versionIDHeader = "X-Amz-Version-Id"

// repeater sends calls on a bucket with versions, as a client that loses their answers would.
type repeater struct {
	*cluster
	*testing.T
	bucket string
}

func TestARepeatedCallGetsItsFirstAnswer(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	for bucket, check := range map[string]func(repeater){
		"quota": repeater.fillsItsQuota, "copy": repeater.copiesAChangingSource, "marker": repeater.removesAMarker,
		"null": repeater.removesNull, "pruned": repeater.completesAndPrunes, "suspended": repeater.completesNull,
		"buried": repeater.replacesANoncurrentNull, "itself": repeater.copiesOntoItself, "remade": repeater.removesNullFromAFormerBucket,
		"replaced": func(r repeater) { must(r.T, r.copiesAroundASave("k")) },
	} {
		t.Run(bucket, func(t *testing.T) {
			must(t, c.user("s1").createBucket(bucket))
			r := repeater{c, t, bucket}
			r.setVersioning("Enabled")
			check(r)
		})
	}
}

// call returns the header of an answer, which must be a success. A copy's ETag is put there too.
func (r repeater) call(method, path, body string, headers ...string) http.Header {
	r.Helper()
	request, err := http.NewRequestWithContext(r.Context(), method, r.Process("s1").Endpoint+"/"+r.bucket+path, strings.NewReader(body))
	must(r.T, err)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	must(r.T, sigv4.NewKeyring(sigv4.Credentials{AccessKey: r.AccessKey, SecretKey: r.SecretKey}).Sign(request, time.Now()))
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	must(r.T, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode/100 != 2 || bytes.Contains(answer, []byte("<Error>")) {
		r.Fatalf("%s %s got %s %s, %v", method, path, response.Status, answer, err)
	}
	var copied struct{ ETag string }
	if method == http.MethodPut && xml.Unmarshal(answer, &copied) == nil {
		response.Header.Set("ETag", copied.ETag)
	}
	return response.Header
}

// retried returns a function that sends an SDK's next attempt at a call.
func (r repeater) retried(method, path, body string, headers ...string) func() http.Header {
	attempt := 0
	headers = append(headers, "User-Agent: Botocore/1.40", "Amz-Sdk-Invocation-Id: "+r.bucket)
	return func() http.Header {
		attempt++
		return r.call(method, path, body, append(headers, fmt.Sprint("Amz-Sdk-Request: attempt=", attempt))...)
	}
}

func (r repeater) setVersioning(mode string) {
	r.call(http.MethodPut, "?versioning", "<VersioningConfiguration><Status>"+mode+"</Status></VersioningConfiguration>")
}

func (r repeater) agree(first, repeat http.Header) {
	r.Helper()
	for _, name := range []string{versionIDHeader, extension.VersionHeader, "X-Amz-Delete-Marker"} {
		if first.Get(name) != repeat.Get(name) {
			r.Errorf("%s was %q, and is %q in the repeat", name, first.Get(name), repeat.Get(name))
		}
	}
}

func (r repeater) fillsItsQuota() {
	ask[any](r.cluster, "quota", r.bucket, "--bytes", "3000000")
	put := r.retried(http.MethodPut, "/k", strings.Repeat("x", 2_000_000), "If-None-Match: *")
	r.agree(put(), put())
}

func (r repeater) replacesANoncurrentNull() {
	ask[any](r.cluster, "quota", r.bucket, "--bytes", "1000000")
	large := strings.Repeat("x", 600_000)
	for _, save := range [][2]string{{"Suspended", large}, {"Enabled", "x"}, {"Suspended", "x"}} {
		r.setVersioning(save[0])
		r.call(http.MethodPut, "/k", save[1])
	}
	r.call(http.MethodPut, "/other", large)
}

func (r repeater) copiesAChangingSource() {
	for name, condition := range map[string]string{"pinned": "X-Amz-Copy-Source-If-Match: ", "loose": "Unknown: "} {
		etag := r.call(http.MethodPut, "/source", "copied").Get("ETag")
		copyIt := r.retried(http.MethodPut, "/"+name, "", "If-None-Match: *", "X-Amz-Copy-Source: "+r.bucket+"/source", condition+etag)
		first := copyIt()
		r.call(http.MethodPut, "/source", "later")
		repeat := copyIt()
		if first["Content-Length"] != nil && repeat["Content-Length"] != nil { // an early 200 names no version
			r.agree(first, repeat)
		}
		if source := repeat.Get("X-Amz-Copy-Source-Version-Id"); source != "" {
			r.Errorf("the repeat names the source %s", source)
		}
	}
}

// The second attempt reads a later save, and must not describe that.
func (r repeater) copiesOntoItself() {
	source := "X-Amz-Copy-Source: " + r.bucket + "/k"
	r.call(http.MethodPut, "/k", "copied")
	token := r.call(http.MethodPost, "/k?"+extension.ReserveParam, "", source).Get(extension.ReservationHeader)
	copyIt := r.retried(http.MethodPut, "/k", "", source, "X-Amz-Metadata-Directive: REPLACE", extension.ReservationHeader+": "+token)
	first := copyIt()
	later := r.call(http.MethodPut, "/k", "later", "If-Match: *").Get(versionIDHeader)
	if repeat := copyIt(); repeat.Get("X-Amz-Copy-Source-Version-Id") == later || repeat.Get("ETag") != first.Get("ETag") {
		r.Errorf("the copy got %v, and its repeat %v", first, repeat)
	}
}

// copiesAroundASave returns an error if a copy's repeat has no ETag. It must never have another file's.
func (r repeater) copiesAroundASave(key string, headers ...string) error {
	etag := r.call(http.MethodPut, "/source", "copied").Get("ETag")
	copyIt := r.retried(http.MethodPut, "/"+key, "", append(headers, "If-None-Match: *", "X-Amz-Copy-Source: "+r.bucket+"/source")...)
	copyIt()
	r.call(http.MethodPut, "/"+key, "later", "If-Match: "+etag)
	switch got := copyIt().Get("ETag"); got {
	case etag:
	case "":
		return fmt.Errorf("the repeat lacks the ETag %s", etag)
	default:
		r.Errorf("the repeat has the ETag %s, not %s", got, etag)
	}
	return nil
}

// Without versions, no record keeps that ETag. A source that is pinned shows it, and so does one that fits the copy's origin.
func TestTheRepeatOfACopyThatIsGoneHasItsETag(t *testing.T) {
	share(t)
	r := repeater{startCluster(t, local.Options{Servers: 3}), t, "plain"}
	r.call(http.MethodPut, "", "")
	etag := r.call(http.MethodPut, "/source", "copied").Get("ETag")
	must(t, r.copiesAroundASave("pinned", "X-Amz-Copy-Source-If-Match: "+etag))
	must(t, r.copiesAroundASave("loose"))
}

func (r repeater) removesNullFromAFormerBucket() {
	const null = "/k?versionId=null"
	r.setVersioning("Suspended")
	r.call(http.MethodPut, "/k", "old")
	token := extension.ReservationHeader + ": " + r.call(http.MethodPost, null+"&"+extension.ReserveParam, "").Get(extension.ReservationHeader)
	r.call(http.MethodDelete, null, "", token)
	r.call(http.MethodDelete, "", "")
	r.call(http.MethodPut, "", "")
	r.call(http.MethodPut, "/k", "new")
	r.setVersioning("Enabled")
	r.call(http.MethodDelete, null, "", token)
	r.call(http.MethodGet, "/k", "")
}

func (r repeater) removesAMarker() {
	marker := "/k?versionId=" + r.call(http.MethodDelete, "/k", "").Get(versionIDHeader)
	token := r.call(http.MethodPost, marker+"&"+extension.ReserveParam, "").Get(extension.ReservationHeader)
	remove := r.retried(http.MethodDelete, marker, "", extension.ReservationHeader+": "+token)
	r.agree(remove(), remove())
}

func (r repeater) removesNull() {
	r.setVersioning("Suspended")
	etag := r.call(http.MethodPut, "/k", "lock").Get("ETag")
	remove := r.retried(http.MethodDelete, "/k?versionId=null", "", "If-Match: "+etag)
	first := remove()
	r.call(http.MethodPut, "/k", "lock", "If-None-Match: *")
	r.agree(first, remove())
	r.call(http.MethodGet, "/k", "")
}

// sendUpload returns the Complete of a new upload.
func (r repeater) sendUpload() func() http.Header {
	created, err := r.user("s1").sdk.CreateMultipartUpload(r.Context(), &s3.CreateMultipartUploadInput{Bucket: &r.bucket, Key: new("k")})
	must(r.T, err)
	path := "/k?uploadId=" + *created.UploadId
	part := "<PartNumber>1</PartNumber><ETag>" + r.call(http.MethodPut, path+"&partNumber=1", "part").Get("ETag") + "</ETag>"
	return r.retried(http.MethodPost, path, "<CompleteMultipartUpload><Part>"+part+"</Part></CompleteMultipartUpload>")
}

func (r repeater) completesAndPrunes() {
	var old []string
	for range 10 {
		old = append(old, "/k?versionId="+r.call(http.MethodPut, "/k", "old").Get(versionIDHeader))
	}
	complete := r.sendUpload()
	first := complete()
	r.call(http.MethodDelete, old[0], "")
	r.agree(first, complete())
	r.call(http.MethodPut, "/k", "later", "If-Match: *")
	for _, version := range old[1:] {
		r.call(http.MethodDelete, version, "")
	}
	r.agree(first, complete())
}

func (r repeater) completesNull() {
	r.setVersioning("Suspended")
	complete := r.sendUpload()
	first := complete()
	r.call(http.MethodPut, "/k", "later", "If-Match: *")
	r.agree(first, complete())
}
