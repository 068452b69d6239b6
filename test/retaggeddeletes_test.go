package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/server/coord"
)

// deleteAfterRetag sends a DeleteObjects to two servers as a gateway would, with a reservation from before a change of
// tags. The call's date is so long before that change has ended. It reports whether both have deleted the key, and whether
// all went so quickly that the machine has made nothing late.
func (c *cluster) deleteAfterRetag(bucket, key, version string, age time.Duration) (deleted, prompt bool) {
	must(c.t, c.user("s1").put(bucket, key, []byte("content")))
	order := "<Delete><Object><Key>" + key + "</Key>" + version + "</Object></Delete>"
	reserved, err := http.DefaultTransport.RoundTrip(
		c.signed("s1", http.MethodPost, bucket+"?delete&"+extension.ReserveParam, strings.NewReader(order)))
	must(c.t, err)
	must(c.t, reserved.Body.Close())
	tags := "<Tagging><TagSet><Tag><Key>state</Key><Value>final</Value></Tag></TagSet></Tagging>"
	time.Sleep(age)
	status, _ := send(c.signed("s2", http.MethodPut, bucket+"/"+key+"?tagging", strings.NewReader(tags)))
	tagged := time.Now()
	deleted = true
	for _, server := range []string{"s2", "s3"} {
		r := c.signed(server, http.MethodPost, bucket+"?delete", strings.NewReader(order))
		r.Header.Set(extension.ReservationHeader, reserved.Header.Get(extension.ReservationHeader))
		r.Header.Set(extension.TimeHeader, fmt.Sprint(tagged.Add(-age).UnixNano()))
		r.Header.Set(extension.SoleHeader, "true")
		_, answer := send(r)
		deleted = deleted && strings.Contains(answer, "<Deleted>")
	}
	return deleted, status == http.StatusOK && !coord.Late(time.Since(tagged))
}

// deletePromptlyAfterRetag repeats deleteAfterRetag on new keys until the machine has made nothing late.
func (c *cluster) deletePromptlyAfterRetag(bucket, prefix, version string, age time.Duration) (key string, deleted bool) {
	const patience = 3 * time.Minute
	for try, began := 0, time.Now(); time.Since(began) < patience; try++ {
		key = fmt.Sprint(prefix, try)
		if deleted, prompt := c.deleteAfterRetag(bucket, key, version, age); prompt {
			return key, deleted
		}
	}
	c.t.Fatalf("%s: for %v, every change of tags failed or every DeleteObjects was late", bucket, patience)
	return "", false
}

func TestAGatewaysDeleteObjectsPassesAChangeOfTagsOnlyInTime(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u := c.user("s1")
	for _, bucket := range []string{"plain", "enabled", "suspended"} {
		must(t, u.createBucket(bucket))
		version := ""
		if bucket != "plain" {
			must(t, u.enableVersioning(bucket))
		}
		if bucket == "suspended" {
			must(t, u.suspendVersions(bucket))
			version = "<VersionId>null</VersionId>"
		}
		key, deleted := c.deletePromptlyAfterRetag(bucket, "late", version, coord.Lenient*3/2)
		same(t, bucket+": the late call has deleted", deleted, false)
		must(t, u.expect(bucket, key, []byte("content")))

		key, deleted = c.deletePromptlyAfterRetag(bucket, "prompt", version, 0)
		same(t, bucket+": the prompt call has deleted", deleted, true)
		status, _ := send(c.signed("s1", http.MethodHead, bucket+"/"+key, nil))
		same(t, bucket+": the file's status", status, http.StatusNotFound)
	}
	listed, err := u.sdk.ListObjectVersions(u.ctx, &s3.ListObjectVersionsInput{Bucket: new("enabled")})
	must(t, err)
	marked := map[string]bool{}
	for _, marker := range listed.DeleteMarkers {
		same(t, *marker.Key+" has two markers", marked[*marker.Key], false)
		marked[*marker.Key] = true
	}
}
