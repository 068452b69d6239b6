package test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/server/coord"
)

// door is one way to a cluster.
type door struct {
	*cluster
	user
	name, process string
	transport     http.RoundTripper
	// rival is another client, on a server.
	rival user
}

// A call gets the same answer from a server, through a gateway and with the Go client.
func TestEveryDoorGivesAServersAnswers(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	gateway, plain := c.addGateway(), &http.Transport{DisableKeepAlives: true, ExpectContinueTimeout: patience}
	routed, routing := c.routedUser()
	for _, d := range []door{
		{c, c.user("s1"), "server", "s1", plain, c.user("s2")},
		{c, c.user(gateway), "gateway", gateway, plain, c.user("s2")},
		{c, routed, "client", "s1", routing, c.user("s2")},
	} {
		for name, check := range map[string]func(door, *testing.T, string){
			"last-byte":   door.storesTheUploadThatEndsLast,
			"slow-tags":   door.takesTagsThatFollowTheirHeaderLate,
			"quota":       door.reportsEachDeleteThatAQuotaRefuses,
			"one-key":     door.makesEachDeleteOfOneKey,
			"old-version": door.removesAVersionOnItsOwnCondition,
		} {
			bucket := d.name + "-" + name
			t.Run(bucket, func(t *testing.T) {
				must(t, d.rival.createBucket(bucket))
				check(d, t, bucket)
			})
		}
	}
}

func (d door) storesTheUploadThatEndsLast(t *testing.T, bucket string) {
	for key, rival := range map[string]func(key string) error{
		"deleted": func(key string) error { return d.rival.delete(bucket, key) },
		"saved":   func(key string) error { return d.rival.put(bucket, key, []byte("rival")) },
	} {
		body := content(1, 20_000)
		meanwhile := sync.OnceValue(func() error {
			time.Sleep(50 * time.Millisecond) // the Go client renews no reservation that is younger than 20 ms
			return rival(key)
		})
		open := func() (io.ReadCloser, error) {
			between := interlude(func() { _ = meanwhile() })
			return io.NopCloser(io.MultiReader(bytes.NewReader(body[:9000]), between, bytes.NewReader(body[9000:]))), nil
		}
		first, _ := open()
		r := d.signed(d.process, http.MethodPut, bucket+"/"+key, first)
		r.ContentLength, r.GetBody = int64(len(body)), open
		r.Header.Set("Expect", "100-continue") // so the first reservation comes before the rival
		response, err := d.transport.RoundTrip(r)
		must(t, err)
		must(t, response.Body.Close())
		must(t, meanwhile())
		if err := d.rival.expect(bucket, key, body); err != nil || response.StatusCode != http.StatusOK {
			t.Errorf("the upload of %s got %s, and a read %v", key, response.Status, err)
		}
	}
}

func (d door) takesTagsThatFollowTheirHeaderLate(t *testing.T, bucket string) {
	if d.name == "client" {
		return // its caller's bytes are no sign that the call is still wanted
	}
	must(t, d.rival.put(bucket, "k", nil))
	const tags = "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"
	for _, path := range []string{bucket, bucket + "/k"} {
		var sent time.Time
		slow := interlude(func() { time.Sleep(coord.Lenient); sent = time.Now() })
		r := d.signed(d.process, http.MethodPut, path+"?tagging", io.MultiReader(slow, strings.NewReader(tags)))
		r.ContentLength = int64(len(tags))
		if status, answer := send(r); status/100 != 2 && time.Since(sent) < coord.Prompt/2 { // a busy machine can make it late
			t.Errorf("the tags of %s got %d %s", path, status, answer)
		}
	}
}

func (d door) reportsEachDeleteThatAQuotaRefuses(t *testing.T, bucket string) {
	must(t, d.rival.enableVersioning(bucket))
	must(t, d.rival.put(bucket, "full", nil))
	ask[api.Quota](d.cluster, "quota", bucket, "--files", "1")
	d.eventually(func() error {
		if d.rival.delete(bucket, "absent") == nil {
			return errors.New("the quota takes another marker")
		}
		return nil
	})
	d.eventually(func() error { // on a busy machine, an attempt that is left in doubt may fail the call
		in := &s3.DeleteObjectsInput{Bucket: &bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("a")}}}}
		out, err := d.sdk.DeleteObjects(d.ctx, in)
		if err == nil && (len(out.Errors) != 1 || *out.Errors[0].Code != "QuotaExceeded") {
			return fmt.Errorf("%d keys were deleted, and none was refused for the quota", len(out.Deleted))
		}
		return err
	})
}

func (d door) makesEachDeleteOfOneKey(t *testing.T, bucket string) {
	must(t, d.rival.put(bucket, "old", []byte("null")))
	must(t, d.rival.enableVersioning(bucket))
	must(t, d.rival.put(bucket, "old", []byte("current")))
	files := []types.ObjectIdentifier{
		{Key: new("old")}, {Key: new("old"), VersionId: new("null")}, {Key: new("twice")}, {Key: new("twice")},
	}
	began := time.Now()
	out, err := d.sdk.DeleteObjects(d.ctx, &s3.DeleteObjectsInput{Bucket: &bucket, Delete: &types.Delete{Objects: files}})
	must(t, err)
	late := time.Since(began) >= coord.Prompt/2 // a busy machine can make a delete late
	listed, err := d.sdk.ListObjectVersions(d.ctx, &s3.ListObjectVersionsInput{Bucket: &bucket})
	must(t, err)
	var named, stored []string
	for _, done := range out.Deleted {
		if aws.ToBool(done.DeleteMarker) {
			named = append(named, *done.DeleteMarkerVersionId)
		}
	}
	for _, marker := range listed.DeleteMarkers {
		stored = append(stored, *marker.VersionId)
	}
	inDoubt, refused := 0, 0
	for _, failure := range out.Errors {
		// Only a call that was late may fail a key, and only a gateway's, whose attempts are shared, may leave it in doubt.
		doubt := *failure.Code == "InternalError" && d.name == "gateway"
		if !late || !doubt && *failure.Code != "ServiceUnavailable" {
			t.Errorf("%s got %s", *failure.Key, *failure.Code)
		}
		if failure.VersionId == nil && doubt {
			inDoubt++
		} else if failure.VersionId == nil {
			refused++
		}
	}
	unnamed := slices.DeleteFunc(slices.Clone(stored), func(id string) bool { return slices.Contains(named, id) })
	if len(named)+inDoubt+refused != 3 || len(stored)-len(unnamed) != len(named) || len(unnamed) > inDoubt {
		t.Errorf("the answer names the markers %v, with %d in doubt and %d refused, and the bucket has %v", named, inDoubt, refused, stored)
	}
}

func (d door) removesAVersionOnItsOwnCondition(t *testing.T, bucket string) {
	must(t, d.rival.enableVersioning(bucket))
	var saves [2]*s3.PutObjectOutput
	var err error
	for i := range saves {
		in := &s3.PutObjectInput{Bucket: &bucket, Key: new("k"), Body: strings.NewReader(fmt.Sprint(i))}
		saves[i], err = d.rival.sdk.PutObject(d.ctx, in)
		must(t, err)
	}
	removal := &s3.DeleteObjectInput{Bucket: &bucket, Key: new("k"), VersionId: saves[0].VersionId, IfMatch: saves[1].ETag}
	_, err = d.sdk.DeleteObject(d.ctx, removal)
	wantCode(t, "a removal with the head's ETag", "PreconditionFailed", err)
	removal.IfMatch = saves[0].ETag
	_, err = d.sdk.DeleteObject(d.ctx, removal)
	must(t, err)
	if ids, err := d.rival.versions(bucket); !slices.Equal(ids, []string{*saves[1].VersionId}) {
		t.Errorf("the key has the versions %v, %v", ids, err)
	}
}

// The client is of an earlier release, or the network has kept its bytes.
func TestASlowUploadWithAnOldReservationIsNotPutBeneathADelete(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	rival := c.user("s2")
	must(t, rival.createBucket("inbox"))
	reserved, err := http.DefaultTransport.RoundTrip(c.signed("s1", http.MethodPost, "inbox/k?"+extension.ReserveParam, nil))
	must(t, err)
	must(t, reserved.Body.Close())
	must(t, rival.delete("inbox", "k"))
	slow := interlude(func() { time.Sleep(time.Second) })
	r := c.signed("s1", http.MethodPut, "inbox/k", io.MultiReader(slow, strings.NewReader("text")))
	r.ContentLength = int64(len("text"))
	r.Header.Set("Expect", "100-continue")
	r.Header.Set(extension.ReservationHeader, reserved.Header.Get(extension.ReservationHeader))
	if status, answer := send(r); status != extension.StatusExpired {
		t.Errorf("got %d %s", status, answer)
	}
}

// The network has held the body back, which the client cannot send again. Until it is late, a server reserves anew for it.
func TestAStreamGoesOnTopOfWhatCameBeforeItArrived(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	rival := c.user("s2")
	must(t, rival.createBucket("inbox"))
	for key, held := range map[string]time.Duration{"prompt": 0, "late": coord.Lenient} {
		began := time.Now()
		reserved, err := http.DefaultTransport.RoundTrip(c.signed("s1", http.MethodPost, "inbox/"+key+"?"+extension.ReserveParam, nil))
		must(t, err)
		must(t, reserved.Body.Close())
		time.Sleep(held)
		must(t, rival.put("inbox", key, []byte("rival")))
		r := c.signed("s1", http.MethodPut, "inbox/"+key, strings.NewReader("stream"))
		r.Header.Set(extension.ReservationHeader, reserved.Header.Get(extension.ReservationHeader))
		r.Header.Set(extension.OnceHeader, "true")
		r.Header.Set(extension.SoleHeader, "true")
		send(r)
		if held > 0 {
			must(t, rival.expect("inbox", key, []byte("rival")))
		} else if time.Since(began) < coord.Lenient*9/10 { // a busy machine can make it late
			must(t, rival.expect("inbox", key, []byte("stream")))
		}
	}
}

// A gateway may send a DeleteObjects with a reservation to any number of servers.
func TestEveryAttemptAtADeleteObjectsWithVersionsGivesTheSameAnswer(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u := c.user("s1")
	must(t, u.createBucket("inbox"))
	must(t, u.put("inbox", "k", []byte("null")))
	must(t, u.enableVersioning("inbox"))
	must(t, u.put("inbox", "k", []byte("second")))
	marker, err := u.sdk.DeleteObject(u.ctx, &s3.DeleteObjectInput{Bucket: new("inbox"), Key: new("k")})
	must(t, err)
	ids, err := u.versions("inbox")
	must(t, err)
	order := "<Delete>"
	for _, id := range append(slices.DeleteFunc(ids, func(id string) bool { return id == *marker.VersionId }), *marker.VersionId) {
		order += "<Object><Key>k</Key><VersionId>" + id + "</VersionId></Object>"
	}
	order += "</Delete>"
	reserving := func() *http.Request {
		return c.signed("s1", http.MethodPost, "inbox?delete&"+extension.ReserveParam, strings.NewReader(order))
	}
	status, _ := send(reserving())
	same(t, "the status for a gateway of 0.5.0", status, http.StatusNotImplemented)
	knowing := reserving()
	knowing.Header.Set(extension.SoleHeader, "true")
	reserved, err := http.DefaultTransport.RoundTrip(knowing)
	must(t, err)
	must(t, reserved.Body.Close())
	same(t, "the reservation's status", reserved.StatusCode, http.StatusOK)
	for _, server := range []string{"s2", "s3"} {
		r := c.signed(server, http.MethodPost, "inbox?delete", strings.NewReader(order))
		r.Header.Set(extension.ReservationHeader, reserved.Header.Get(extension.ReservationHeader))
		_, answer := send(r)
		if strings.Count(answer, "<Deleted>") != 3 || strings.Count(answer, "<DeleteMarkerVersionId>"+*marker.VersionId) != 1 {
			t.Errorf("%s answers %s", server, answer)
		}
	}
	listed, err := u.sdk.ListObjectVersions(u.ctx, &s3.ListObjectVersionsInput{Bucket: new("inbox")})
	must(t, err)
	same(t, "what is left", len(listed.Versions)+len(listed.DeleteMarkers), 0)
}

// One delete of the pair would wait for the other's turn, and a gateway that hedged meanwhile would doubt each refusal.
func TestADeleteObjectsOfAKeyAndItsNullVersionIsNotReserved(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	must(t, c.user("s1").createBucket("inbox"))
	for other, want := range map[string]int{"k": http.StatusNotImplemented, "other": http.StatusOK} {
		order := "<Delete><Object><Key>k</Key><VersionId>null</VersionId></Object><Object><Key>" + other + "</Key></Object></Delete>"
		r := c.signed("s1", http.MethodPost, "inbox?delete&"+extension.ReserveParam, strings.NewReader(order))
		r.Header.Set(extension.SoleHeader, "true")
		status, _ := send(r)
		same(t, "the status beside a plain delete of "+other, status, want)
	}
}

func TestASmallFormDatesFromItsLastByte(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u := c.user("s1")
	must(t, u.createBucket("inbox"))
	must(t, u.enableVersioning("inbox"))
	signed, err := s3.NewPresignClient(u.sdk).PresignPostObject(u.ctx, &s3.PutObjectInput{Bucket: new("inbox"), Key: new("k")})
	must(t, err)
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for name, value := range signed.Values {
		must(t, form.WriteField(name, value))
	}
	must(t, errors.Join(form.WriteField("file", "form"), form.Close()))
	var sent time.Time
	slow := interlude(func() {
		time.Sleep(coord.Lenient * 3 / 2)
		if err := u.put("inbox", "k", []byte("rival")); err != nil {
			t.Error(err)
		}
		sent = time.Now()
	})
	r, err := http.NewRequestWithContext(u.ctx, http.MethodPost, signed.URL, io.MultiReader(slow, &body))
	must(t, err)
	r.ContentLength = int64(body.Len())
	r.Header.Set("Content-Type", form.FormDataContentType())
	if status, answer := send(r); status != http.StatusNoContent && time.Since(sent) < coord.Prompt/2 { // a busy machine can make it late
		t.Errorf("got %d %s", status, answer)
	}
}
