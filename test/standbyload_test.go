package test

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/ops/remote"
)

const (
	scribeCount = 6
	scribePause = 40 * time.Millisecond
	// scribeKeys is how many keys a scribe works on at a time.
	scribeKeys = 8
	// draftsBucket keeps versions.
	draftsBucket = "drafts"
)

func scribeBuckets() []string { return []string{"ink", "paper", draftsBucket} }

// scribes are a checked load on two sites. A key has one writer, which reads it before each write, and leaves it for
// good after a few writes or after one in doubt. So a key's writes have one order, and no later write hides a miss.
type scribes struct {
	t     *testing.T
	users map[*site][]user
	hands [scribeCount]scribe

	acknowledged atomic.Int64

	mu    sync.Mutex
	files map[history.Key]*scribed
}

type scribe struct {
	rng  *rand.Rand
	open [scribeKeys]*scribed
}

// scribed is the history of a key. Its first entry is the state in which the key began.
type scribed struct {
	history.Key
	entries []scribedWrite
	// shown is the latest entry that each site has been seen to hold.
	shown map[*site]int
}

type scribedWrite struct {
	etag    string // empty for a delete
	version string
	at      *site
	// acknowledged is zero while the write is under way, and for good if it is in doubt.
	began, acknowledged time.Time
}

func (w scribedWrite) isAcknowledgedBefore(t time.Time) bool {
	return !w.acknowledged.IsZero() && w.acknowledged.Before(t)
}

// newScribes makes buckets and a team's key at the primary only.
func newScribes(primary, standby *site) *scribes {
	t := primary.t
	l := &scribes{t: t, users: map[*site][]user{}, files: map[history.Key]*scribed{}}
	create := []string{"key", "create", "scribes"}
	for _, bucket := range scribeBuckets() {
		must(t, primary.user("s1").createBucket(bucket))
		create = append(create, "--write", bucket)
	}
	must(t, primary.user("s1").enableVersioning(draftsBucket))
	key := ask[keyPair](primary.cluster, create...)
	for _, s := range []*site{primary, standby} {
		for _, server := range s.serversBut() {
			l.users[s] = append(l.users[s], s.as(key).user(server))
		}
	}
	for i := range l.hands {
		l.hands[i].rng = rand.New(rand.NewPCG(1, uint64(i)))
	}
	return l
}

// start sends each call to any server of any of the sites, whatever their roles.
func (l *scribes) start(sites ...*site) (stop func()) {
	ctx, cancel := context.WithCancel(l.t.Context())
	var group sync.WaitGroup
	for i := range l.hands {
		group.Go(func() {
			for bench.Sleep(ctx, scribePause) {
				l.step(&l.hands[i], sites)
			}
		})
	}
	l.t.Cleanup(group.Wait)
	return func() {
		cancel()
		group.Wait()
	}
}

// await returns once so many more writes have been acknowledged.
func (l *scribes) await(writes int64) {
	l.t.Helper()
	goal := l.acknowledged.Load() + writes
	(&cluster{t: l.t}).eventually(func() error {
		if left := goal - l.acknowledged.Load(); left > 0 {
			return fmt.Errorf("%d of %d writes have not been acknowledged", left, writes)
		}
		return nil
	})
}

func (l *scribes) step(h *scribe, sites []*site) {
	slot := h.rng.IntN(scribeKeys)
	if h.open[slot] == nil {
		h.open[slot] = l.newKey(scribeBuckets()[slot%len(scribeBuckets())])
	}
	f, at := h.open[slot], sites[h.rng.IntN(len(sites))]
	u := l.users[at][h.rng.IntN(len(l.users[at]))]
	var cancel func()
	u.ctx, cancel = context.WithTimeout(u.ctx, singleFaultLimit)
	defer cancel()

	got, err := u.digestOf(f.Key)
	if err != nil {
		return
	}
	if want := f.entries[len(f.entries)-1].etag; got != want {
		l.t.Errorf("%s gives a client %q for %s", at.name, got, f.story())
	}
	var body []byte
	if h.rng.IntN(5) > 0 {
		sizes := []int{1, 30, 300, 3000}
		body = bytes.Repeat(fmt.Appendf(nil, "%016x", h.rng.Uint64()), sizes[h.rng.IntN(len(sizes))])
	}
	if l.write(u, at, f, body) != nil || h.rng.IntN(4) == 0 {
		h.open[slot] = nil
	}
}

// digestOf returns the MD5 of a file's bytes, or nothing if there is no such file.
func (u user) digestOf(k history.Key) (string, error) {
	out, err := u.sdk.GetObject(u.ctx, &s3.GetObjectInput{Bucket: &k.Bucket, Key: &k.Name})
	if errorCode(err) == "NoSuchKey" {
		return "", nil
	}
	if err != nil {
		return "", err
	}
	defer out.Body.Close()
	body, err := io.ReadAll(out.Body)
	return fmt.Sprintf("%x", md5.Sum(body)), err
}

func (l *scribes) newKey(bucket string) *scribed {
	l.mu.Lock()
	defer l.mu.Unlock()
	f := &scribed{Key: history.Key{Bucket: bucket, Name: fmt.Sprint("a b+é/", len(l.files))}}
	f.beginWith("")
	l.files[f.Key] = f
	return f
}

func (f *scribed) beginWith(etag string) {
	f.entries = []scribedWrite{{etag: etag, acknowledged: time.Now()}}
	f.shown = map[*site]int{}
}

// write deletes the file if body is nil.
func (l *scribes) write(u user, at *site, f *scribed, body []byte) (err error) {
	w := scribedWrite{at: at, began: time.Now()}
	if body != nil {
		w.etag = etagOfText(string(body))
	}
	l.mu.Lock()
	f.entries = append(f.entries, w)
	l.mu.Unlock()
	if body == nil {
		var out *s3.DeleteObjectOutput
		if out, err = u.sdk.DeleteObject(u.ctx, &s3.DeleteObjectInput{Bucket: &f.Bucket, Key: &f.Name}); err == nil {
			w.version = aws.ToString(out.VersionId)
		}
	} else {
		w.version, err = u.putVersion(f.Bucket, f.Name, body)
	}
	if err != nil {
		return err
	}
	w.acknowledged = time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	f.entries[len(f.entries)-1] = w
	l.acknowledged.Add(1)
	return nil
}

func (f *scribed) story() string {
	const clock = "15:04:05.000"
	text := f.String() + ", whose writes were:"
	for i, w := range f.entries {
		text += fmt.Sprintf("\n  %d. %q %s from %s to %s",
			i, w.etag, w.version, w.began.UTC().Format(clock), w.acknowledged.UTC().Format(clock))
	}
	return text
}

// holdings are what a site's listings have shown.
type holdings struct {
	etags    map[history.Key]string
	versions map[history.Key][]string // newest first, with the delete markers
}

func (s *site) holdings() (holdings, error) {
	ctx := s.t.Context()
	h := holdings{map[history.Key]string{}, map[history.Key][]string{}}
	for _, bucket := range scribeBuckets() {
		for page, err := range s.inside.Pages(ctx, remote.Listing{Bucket: bucket}) {
			if err != nil {
				return h, err
			}
			for _, f := range page {
				h.etags[history.Key{Bucket: bucket, Name: f.Key}] = f.ETag
			}
		}
	}
	for v, err := range s.inside.Versions(ctx, remote.Listing{Bucket: draftsBucket}) {
		if err != nil {
			return h, err
		}
		key := history.Key{Bucket: draftsBucket, Name: v.Key}
		h.versions[key] = append(h.versions[key], v.ID)
	}
	return h, nil
}

// judge takes holdings that were listed after the site had claimed a resolved time. Each key must hold the last write
// that was acknowledged before then, or a later one, and none older than the site has held before.
func (l *scribes) judge(s *site, h holdings, resolved time.Time) error {
	const mostShown = 5
	l.mu.Lock()
	defer l.mu.Unlock()
	var wrong []error
	for _, f := range l.files {
		if err := f.judge(s, h, resolved); err != nil {
			wrong = append(wrong, fmt.Errorf("%w of %s", err, f.story()))
		}
	}
	if len(wrong) == 0 {
		return nil
	}
	return fmt.Errorf("%s has resolved %s, and %d keys are wrong:\n%w", s.name, resolved.UTC().Format("15:04:05.000"),
		len(wrong), errors.Join(wrong[:min(len(wrong), mostShown)]...))
}

func (f *scribed) judge(s *site, h holdings, resolved time.Time) error {
	due := 0
	for i, w := range f.entries {
		if !w.isAcknowledgedBefore(resolved) {
			break
		}
		due = i
		if f.Bucket == draftsBucket && i > 0 && !slices.Contains(h.versions[f.Key], w.version) {
			return fmt.Errorf("the versions %v lack write %d", h.versions[f.Key], i)
		}
	}
	for i := max(due, f.shown[s]); i < len(f.entries); i++ {
		if f.entries[i].etag == h.etags[f.Key] {
			f.shown[s] = i
			return nil
		}
	}
	return fmt.Errorf("it holds %q, but has held write %d and owes write %d", h.etags[f.Key], f.shown[s], due)
}

// expectAt checks a site against a time.
func (l *scribes) expectAt(s *site, resolved time.Time) holdings {
	l.t.Helper()
	h, err := s.holdings()
	must(l.t, err)
	must(l.t, l.judge(s, h, resolved))
	return h
}

// watch judges each resolved time that a standby reports. The function that it returns waits until one that is later
// than its call has been judged, and ends the watch.
func (l *scribes) watch(standby *site) (finish func()) {
	ctx, cancel := context.WithCancel(l.t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		var last time.Time
		claims := 0
		for bench.Sleep(ctx, 100*time.Millisecond) {
			state, err := standby.state()
			if err != nil || state.Resolved.IsZero() || state.Resolved.Equal(last) {
				continue // a standby under faults may fail to answer
			}
			if state.Resolved.After(time.Now()) {
				l.t.Errorf("%s has resolved %v, which is yet to come", standby.name, state.Resolved)
			}
			h, err := standby.holdings()
			if err != nil && !remote.HasCode(err, "NoSuchBucket") {
				continue
			}
			if err := errors.Join(err, l.judge(standby, h, state.Resolved)); err != nil {
				l.t.Error(err)
				return
			}
			last = state.Resolved
			claims++
		}
		standby.logf("%d resolved times held, with %d writes acknowledged so far", claims, l.acknowledged.Load())
	})
	l.t.Cleanup(group.Wait)
	return func() {
		l.t.Helper()
		now := time.Now()
		standby.awaitCurrent()
		cancel()
		group.Wait()
		l.expectAt(standby, now)
	}
}

// expectEqual compares two sites at rest: their versions' order, ids, dates, bytes, tags and headers.
func expectEqual(primary, standby *site) {
	t := primary.t
	t.Helper()
	// A write in doubt may yet take effect, and a listing that shows it makes it certain.
	primary.eventually(func() error {
		want := primary.inventory()
		standby.awaitCurrent()
		got := standby.inventory()
		if !slices.Equal(want, primary.inventory()) {
			return errors.New("the primary is not at rest")
		}
		for i := range min(len(got), len(want)) {
			if got[i] != want[i] {
				t.Fatalf("%s has %s where %s has %s", standby.name, got[i], primary.name, want[i])
			}
		}
		if len(got) != len(want) || len(want) == 0 {
			t.Fatalf("%s has %d versions, and %s has %d", standby.name, len(got), primary.name, len(want))
		}
		return nil
	})
}

func (s *site) inventory() (all []string) {
	for _, bucket := range scribeBuckets() {
		for v, err := range s.inside.Versions(s.t.Context(), remote.Listing{Bucket: bucket}) {
			must(s.t, err)
			all = append(all, fmt.Sprintf("%s/%s %s %v %s", bucket, v.Key, v.ID, v.LastModified, s.describe(bucket, v)))
		}
	}
	return all
}

func (s *site) describe(bucket string, v remote.Version) string {
	if !v.IsFile() {
		return "(a delete marker)"
	}
	file, err := s.inside.Get(s.t.Context(), remote.Read{Bucket: bucket, Key: v.Key, Version: v.ID, Checksum: true})
	must(s.t, err)
	body, err := io.ReadAll(file)
	must(s.t, errors.Join(err, file.Close()))
	return fmt.Sprintf("%s %x %q %v %v",
		v.ETag, md5.Sum(body), v.BatonTags, file.Headers(remote.IsStored), file.Headers(remote.IsChecksum))
}
