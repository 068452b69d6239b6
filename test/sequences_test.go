package test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

var sequences = flag.Int("sequences", 24, "how many seeds TestRandomSequencesFollowTheModel runs, and a third as many with object lock")

// Each seed has a bucket, and makes one call at a time: at a server, through a gateway, or with a Go client that loses answers.
func TestRandomSequencesFollowTheModel(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 4})
	doors := map[string]user{"s1": c.user("s1"), "s4": c.user("s4"), "gateway": c.user(c.addGateway())}
	for seed := range *sequences + *sequences/3 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newSequence(t, seed)
			s.moveTo(c, doors)
			if seed < *sequences {
				must(t, s.doors["s1"].createBucket(s.bucket))
			} else {
				s.beginLocked(s.doors["s1"])
			}
			if seed%2 == 1 { // a limit that is never reached changes no answer
				ask[api.Limit](c, "limit", s.bucket, "--calls", "100000", "--bytes", "10GB")
			}
			s.run(30)
			halfway := c.totals(s.bucket) // this stores their record, which no listing may show
			s.run(30)
			c.eventually(func() error { // a reading leaves out a server that takes a second to answer
				if end := c.totals(s.bucket); end.Calls < halfway.Calls+30 {
					return fmt.Errorf("the totals of %s went from %+v to %+v", s.bucket, halfway, end)
				}
				return nil
			})
		})
	}
}

// sequence is one seed's calls. Its user is the door of the present one.
type sequence struct {
	user
	bucketModel
	t          *testing.T
	random     *rand.Rand
	bucket     string
	keys       []string
	doors      map[string]user
	stockDoors []string
	lossy      *lossyTransport
	// repeatable has each key's conditional writes and Completes, for as long as a retry must get their answer.
	repeatable map[string][]repeatableCall
	log        []string
}

const goClientDoor = "the Go client"

func newSequence(t *testing.T, seed int) *sequence {
	s := &sequence{
		t: t, random: rand.New(rand.NewPCG(uint64(seed), 0)), bucket: fmt.Sprint("sequence-", seed), lossy: &lossyTransport{},
		bucketModel: bucketModel{history: map[string][]*modelVersion{}, usedIDs: map[string]bool{}},
		keys:        []string{"a", "a/b", "a b+%2F", "é/日本"}[:1+seed%4],
	}
	t.Cleanup(s.lossy.CloseIdleConnections)
	return s
}

// moveTo sends the calls to come to a cluster, by the stock SDKs in doors and by the Go client.
func (s *sequence) moveTo(c *cluster, doors map[string]user) {
	routing, err := client.New(client.Options{Endpoints: c.Endpoints(), AccessKey: c.AccessKey, SecretKey: c.SecretKey, Transport: s.lossy})
	must(s.t, err)
	s.t.Cleanup(routing.Close)
	s.doors, s.stockDoors, s.repeatable = maps.Clone(doors), slices.Sorted(maps.Keys(doors)), map[string][]repeatableCall{}
	s.doors[goClientDoor] = user{ctx: s.t.Context(), sdk: s3.New(s3.Options{}, routing.Configure)}
}

func (s *sequence) run(steps int) {
	s.t.Helper()
	for range steps {
		s.check(s.step())
	}
}

func (s *sequence) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatalf("%v\nin %s, after\n%s", err, s.bucket, strings.Join(s.log, "\n"))
	}
}

// lossyTransport drops the answer to the next PUT or DELETE of a file, if it is armed.
type lossyTransport struct {
	http.Transport
	armed atomic.Bool
}

func (l *lossyTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := l.Transport.RoundTrip(r)
	if err != nil || r.Method != http.MethodPut && r.Method != http.MethodDelete || !l.armed.Swap(false) {
		return answer, err
	}
	return nil, errors.Join(io.ErrUnexpectedEOF, answer.Body.Close())
}

func oneOf[T any](s *sequence, choices ...T) T { return choices[s.random.IntN(len(choices))] }

func (s *sequence) logf(format string, args ...any) {
	s.log = append(s.log, fmt.Sprintf(format, args...))
}

func (s *sequence) enter(doors ...string) {
	door := oneOf(s, doors...)
	s.user = s.doors[door]
	s.logf("at %s:", door)
}

// step makes one change, and then compares its key with the model through another door.
func (s *sequence) step() error {
	key, doors := oneOf(s, s.keys...), slices.Sorted(maps.Keys(s.doors))
	s.enter(doors...)
	changes := []func(string) error{
		s.save, s.save, s.save, s.copyFile, s.copyFile, s.uploadParts, s.deleteOne, s.deleteOne, s.deleteMany,
		s.retag, s.repeat, s.repeat, s.switchMode, s.inSession, s.inSession,
	}
	if s.locks {
		changes = append(changes, s.relock, s.relock, s.relock, s.relock, s.deleteOne, s.removeMany)
	}
	err := oneOf(s, changes...)(key)
	s.lossy.armed.Store(false)
	if err != nil {
		return err
	}
	s.enter(doors...)
	return errors.Join(s.compareListings(), s.compareFile(key, ""), s.compareFile(key, s.someID(key)))
}

// someID names the current version, one by its id, null, or one that may have been removed.
func (s *sequence) someID(key string) string {
	ids := []string{""}
	for _, v := range s.history[key] {
		ids = append(ids, v.id, v.id)
	}
	if s.mode != "" {
		ids = append(ids, nullVersion)
	}
	return oneOf(s, ids...)
}

func optional(text string) *string {
	if text == "" {
		return nil
	}
	return &text
}

// outcome returns an error unless a call has ended with one of the refusals that are due, or has succeeded with none due.
func outcome(err error, refusals ...string) error {
	refusals = slices.DeleteFunc(refusals, func(code string) bool { return code == "" })
	if err == nil && len(refusals) == 0 || err != nil && slices.Contains(refusals, errorCode(err)) {
		return nil
	}
	return errors.Join(fmt.Errorf("the model wants the refusals %q", refusals), err)
}

// refusalOfRead is the code for a read of a version, which has been named by id unless that is empty.
func refusalOfRead(v *modelVersion, id string) string {
	switch {
	case v.isFile():
		return ""
	case id == "":
		return "NoSuchKey"
	case v == nil:
		return "NoSuchVersion"
	}
	return "MethodNotAllowed"
}

func (s *sequence) compareFile(key, id string) error {
	want := s.find(key, id)
	s.logf("  get %q, version %q", key, id)
	got, err := s.sdk.GetObject(s.ctx, &s3.GetObjectInput{Bucket: &s.bucket, Key: &key, VersionId: optional(id)})
	if err != nil {
		return outcome(err, refusalOfRead(want, id))
	}
	defer got.Body.Close()
	body, err := io.ReadAll(got.Body)
	if err != nil || !want.isFile() || !slices.Equal(body, want.body) || *got.ETag != want.etag ||
		cmp.Or(aws.ToString(got.VersionId), nullVersion) != want.id {
		return errors.Join(err, fmt.Errorf("got %d bytes with the ETag %s as version %q", len(body), *got.ETag, aws.ToString(got.VersionId)))
	}
	if lock, err := s.lockOf(s.bucket, key, id); err != nil || lock != want.lock {
		return errors.Join(err, fmt.Errorf("got the lock %+v, want %+v", lock, want.lock))
	}
	tags, err := s.sdk.GetObjectTagging(s.ctx, &s3.GetObjectTaggingInput{Bucket: &s.bucket, Key: &key, VersionId: optional(id)})
	if err != nil {
		return err
	}
	var tag string
	for _, t := range tags.TagSet {
		tag += *t.Value
	}
	if tag != want.tag {
		return fmt.Errorf("got the tag %q, want %q", tag, want.tag)
	}
	return nil
}

func (s *sequence) compareEverything() {
	s.t.Helper()
	s.enter(s.stockDoors...)
	s.check(s.compareListings())
	for _, key := range s.keys {
		s.check(s.compareFile(key, ""))
		for _, v := range s.history[key] {
			s.check(s.compareFile(key, v.id))
		}
	}
}

// compareListings reads versions one to a page or many, so that pages end everywhere.
func (s *sequence) compareListings() error {
	var got, want []string
	describe := func(key, id, etag string, current bool) string {
		return fmt.Sprintf("%q %s %s %t", key, id, etag, current)
	}
	for key, history := range s.history {
		for i, v := range history {
			want = append(want, describe(key, v.id, v.etag, i == 0))
		}
		if v := s.find(key, ""); v.isFile() {
			want = append(want, describe(key, "", v.etag, true))
		}
	}
	in := &s3.ListObjectVersionsInput{Bucket: &s.bucket, MaxKeys: new(oneOf[int32](s, 1, 3, 1000, 1000))}
	for pages := s3.NewListObjectVersionsPaginator(s.sdk, in); pages.HasMorePages() && len(got) <= len(want); {
		page, err := pages.NextPage(s.ctx)
		if err != nil {
			return err
		}
		for _, v := range page.Versions {
			got = append(got, describe(*v.Key, *v.VersionId, *v.ETag, *v.IsLatest))
		}
		for _, v := range page.DeleteMarkers {
			got = append(got, describe(*v.Key, *v.VersionId, "", *v.IsLatest))
		}
	}
	files, err := s.sdk.ListObjectsV2(s.ctx, &s3.ListObjectsV2Input{Bucket: &s.bucket})
	if err != nil {
		return err
	}
	for _, v := range files.Contents {
		got = append(got, describe(*v.Key, "", *v.ETag, true))
	}
	slices.Sort(got)
	slices.Sort(want)
	if !slices.Equal(got, want) {
		return fmt.Errorf("the listings have\n%s\nwant\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
	return nil
}
