package test

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/internal/ops/local"
)

// restartWithClock restarts a server with its clock off by so much.
func (c *cluster) restartWithClock(name, offset string) {
	c.t.Helper()
	c.kill(name)
	p := c.Process(name)
	p.Command = append(p.Command, "--clock-offset="+offset)
	c.restart(name)
}

func (u user) openUploads(bucket string) ([]types.MultipartUpload, error) {
	out, err := u.sdk.ListMultipartUploads(u.ctx, &s3.ListMultipartUploadsInput{Bucket: &bucket})
	if err != nil {
		return nil, err
	}
	return out.Uploads, nil
}

// wantDuring fails the test unless a date lies between a start and now. The slack is for dates in whole seconds.
func wantDuring(t *testing.T, what string, date, start time.Time) {
	t.Helper()
	const slack = 5 * time.Second
	if date.Before(start.Add(-slack)) || date.After(time.Now().Add(slack)) {
		t.Errorf("%s is %v, but it happened after %v and it is now %v", what, date, start.UTC(), time.Now().UTC())
	}
}

// The wrong clock is more than upload-expiry off, and its server is in charge of a third of the uploads.
func TestOneWrongClockEndsNoUploadAndDatesNothing(t *testing.T) {
	t.Parallel()
	for _, offset := range []string{"192h", "-192h"} {
		t.Run(offset, func(t *testing.T) {
			share(t)
			const bucket, count = "films", 30
			c := startCluster(t, local.Options{Servers: 3, Settings: []string{"grace=500ms"}})
			start, right, wrong := time.Now(), c.user("s1"), c.user("s2")
			must(t, right.createBucket(bucket))
			var uploads []*upload
			begin := func(u user) {
				for range count / 2 {
					up, err := u.sendParts(bucket, fmt.Sprint("film", len(uploads)), content(len(uploads), 1000))
					must(t, err)
					uploads = append(uploads, up)
				}
			}
			begin(right)
			c.restartWithClock("s2", offset)
			c.awaitComplete()
			time.Sleep(2 * time.Second) // some walks over the uploads
			open, err := right.openUploads(bucket)
			must(t, err)
			if len(open) != len(uploads) {
				t.Fatalf("%d of %d uploads are left", len(open), len(uploads))
			}

			begin(wrong)
			c.kill(c.controls()...)
			time.Sleep(2 * time.Second)
			open, err = wrong.openUploads(bucket)
			must(t, err)
			for _, up := range open {
				wantDuring(t, "an upload's Initiated", *up.Initiated, start)
			}
			for _, up := range uploads {
				must(t, wrong.complete(up))
			}
			head, err := http.DefaultClient.Do(c.signed("s2", http.MethodHead, bucket+"/film0", nil))
			must(t, err)
			must(t, head.Body.Close())
			for _, header := range []string{"Date", "Last-Modified"} {
				date, err := http.ParseTime(head.Header.Get(header))
				must(t, err)
				wantDuring(t, header, date, start)
			}
		})
	}
}

func TestAnUploadThatIsStillSendingDoesNotExpire(t *testing.T) {
	share(t)
	const bucket, expiry = "films", 4 * time.Second
	c := startCluster(t, local.Options{Servers: 3, Settings: []string{"grace=500ms", "upload-expiry=" + expiry.String()}})
	u := c.user("s1")
	must(t, u.createBucket(bucket))
	manyParts, err := u.sendParts(bucket, "many-parts")
	must(t, err)
	slowPart, err := u.sendParts(bucket, "slow-part")
	must(t, err)
	abandoned, err := u.sendParts(bucket, "abandoned", content(1, 1000))
	must(t, err)

	const steps, stepBytes = 40, 1000
	body, feed := io.Pipe()
	request := c.signed("s2", http.MethodPut, bucket+"/slow-part?partNumber=1&uploadId="+url.QueryEscape(slowPart.id), body)
	request.ContentLength = steps * stepBytes
	answered := make(chan error, 1)
	go func() {
		response, err := http.DefaultClient.Do(request)
		if err == nil {
			slowPart.parts = []types.CompletedPart{{PartNumber: aws.Int32(1), ETag: aws.String(response.Header.Get("ETag"))}}
			err = response.Body.Close()
		}
		answered <- err
	}()
	for step := range steps {
		time.Sleep(2 * expiry / steps)
		must(t, u.sendPart(manyParts, content(step, stepBytes)))
		_, err := feed.Write(content(step, stepBytes))
		must(t, err)
	}
	must(t, feed.Close())
	must(t, <-answered)
	manyParts.parts = manyParts.parts[:1]
	must(t, u.complete(manyParts))
	must(t, u.complete(slowPart))

	c.eventually(func() error {
		open, err := u.openUploads(bucket)
		if err == nil && len(open) > 0 {
			err = fmt.Errorf("%s is still open", *open[0].Key)
		}
		return err
	})
	wantCode(t, "Complete", "NoSuchUpload", u.complete(abandoned))
}
