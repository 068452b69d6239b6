package test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/internal/ops/local"
)

// dates returns the dates of a bucket's files in order of key.
func (u user) dates(t *testing.T, bucket, prefix string) (dates []time.Time) {
	t.Helper()
	out, err := u.sdk.ListObjectsV2(u.ctx, &s3.ListObjectsV2Input{Bucket: &bucket, Prefix: &prefix})
	must(t, err)
	for _, file := range out.Contents {
		dates = append(dates, aws.ToTime(file.LastModified))
	}
	return dates
}

func TestDatesFollowTheWritesUnderSkew(t *testing.T) {
	share(t)
	const bucket = "dates"
	c := startCluster(t, local.Options{Servers: 4, Skew: 2 * time.Second})
	var users []user // the fastest clock first
	for i := len(c.Servers) - 1; i >= 0; i-- {
		users = append(users, c.user(c.Servers[i].Name))
	}
	fastest, slowest := users[0], users[len(users)-1]
	must(t, fastest.createBucket(bucket))

	t.Run("a key's date never goes back", func(t *testing.T) {
		var before time.Time
		for i := range 40 {
			u := users[i%len(users)]
			switch i % 5 {
			case 0:
				up, err := u.sendParts(bucket, "one", content(i, 100))
				must(t, err)
				must(t, u.complete(up))
			case 1:
				must(t, u.put(bucket, "source", content(i, 100)))
				must(t, u.copy(bucket, "source", "one"))
			case 2:
				must(t, u.delete(bucket, "one"))
				fallthrough
			default:
				must(t, u.put(bucket, "one", content(i, 100)))
			}
			date := slowest.dates(t, bucket, "one")[0]
			if date.Before(before) {
				t.Fatalf("write %d put the date back from %v to %v", i, before, date)
			}
			before = date
		}
	})

	t.Run("a changed file is modified", func(t *testing.T) {
		get := func(since string) (status int, modified string) {
			request := c.signed("s2", http.MethodHead, bucket+"/page", nil)
			request.Header.Set("If-Modified-Since", since)
			response, err := http.DefaultClient.Do(request)
			must(t, err)
			must(t, response.Body.Close())
			return response.StatusCode, response.Header.Get("Last-Modified")
		}
		must(t, fastest.put(bucket, "page", content(1, 100)))
		_, cached := get(time.Unix(0, 0).UTC().Format(http.TimeFormat))
		if got, _ := get(cached); got != http.StatusNotModified {
			t.Errorf("the unchanged file: status %d", got)
		}
		time.Sleep(1050 * time.Millisecond) // HTTP's dates are in whole seconds
		must(t, slowest.put(bucket, "page", content(2, 100)))
		if got, _ := get(cached); got != http.StatusOK {
			t.Errorf("the changed file: status %d", got)
		}
	})

	inOrder := func(t *testing.T, prefix string) {
		const files = 16
		for i := range files {
			must(t, users[i%len(users)].put(bucket, fmt.Sprintf("%s/%02d", prefix, i), content(i, 100)))
			time.Sleep(100 * time.Millisecond) // the servers' times differ by up to a round trip, which a busy machine makes long
		}
		dates := slowest.dates(t, bucket, prefix+"/")
		for i := 1; i < files; i++ {
			if dates[i].Before(dates[i-1]) {
				t.Errorf("file %d is dated %v, and the one written before it %v", i, dates[i], dates[i-1])
			}
		}
	}
	t.Run("different keys are dated in order", func(t *testing.T) { inOrder(t, "calm") })
	t.Run("also with the control plane down", func(t *testing.T) {
		c.kill(c.controls()...)
		inOrder(t, "outage")
	})
}
