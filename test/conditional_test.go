package test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// Eight clients, each on a server of its own, race to create a file and then to add one to a counter.
func TestConditionalWritesHaveOneWinnerAtABoundary(t *testing.T) {
	t.Parallel()
	for name, secure := range map[string]bool{"http": false, "https": true} {
		t.Run(name, func(t *testing.T) {
			share(t)
			const bucket = "locks"
			o := forgetful()
			o.TLS = secure
			c := startCluster(t, o)
			added, unsure := 0, 0
			c.acrossBoundaries(bucket, func(n int, users []user) {
				raceToCreate(t, users, bucket, fmt.Sprint("lock-", n))
				for _, err := range race(users, func(_ int, u user) error { return u.increment(bucket, "counter") }) {
					switch code := errorCode(err); {
					case err == nil:
						added++
					case code == "InternalError":
						unsure++
					case code != "PreconditionFailed":
						t.Errorf("round %d: %v", n, err)
					}
				}
				count, _, err := users[0].readCounter(bucket, "counter")
				must(t, err)
				if count < added || count > added+unsure || count <= n {
					t.Errorf("round %d: the counter is %d after %d increments, and %d of unknown outcome", n, count, added, unsure)
				}
			})
			c.logf("%d increments, and %d of unknown outcome", added, unsure)
		})
	}
}

func raceToCreate(t *testing.T, users []user, bucket, key string) {
	body := func(i int) []byte { return content(i, []int{10, 20_000}[i%2]) }
	errs := race(users, func(i int, u user) error {
		_, err := u.sdk.PutObject(u.ctx, &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: bytes.NewReader(body(i)), IfNoneMatch: aws.String("*")})
		return err
	})
	winner := slices.Index(errs, nil)
	for i, err := range errs {
		if i != winner && errorCode(err) != "PreconditionFailed" || winner < 0 {
			t.Fatalf("%s has not exactly one winner: %v", key, errs)
		}
	}
	must(t, users[0].expect(bucket, key, body(winner)))
}

// readCounter returns no ETag if there is no counter yet.
func (u user) readCounter(bucket, key string) (count int, etag *string, err error) {
	out, err := u.sdk.GetObject(u.ctx, &s3.GetObjectInput{Bucket: &bucket, Key: &key})
	if errorCode(err) == "NoSuchKey" {
		return 0, nil, nil
	} else if err != nil {
		return 0, nil, err
	}
	defer func() { _ = out.Body.Close() }()
	text, err := io.ReadAll(out.Body)
	if err == nil {
		count, err = strconv.Atoi(string(text))
	}
	return count, out.ETag, err
}

func (u user) increment(bucket, key string) error {
	count, etag, err := u.readCounter(bucket, key)
	if err != nil {
		return err
	}
	in := &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: strings.NewReader(strconv.Itoa(count + 1)), IfMatch: etag}
	if etag == nil {
		in.IfNoneMatch = aws.String("*")
	}
	_, err = u.sdk.PutObject(u.ctx, in)
	return err
}
