// Package remote is the S3 client of the commands that copy between stores: baton backup and baton mirror.
//
// It speaks plain HTTP, since the AWS SDK costs more CPU than a small file's copy does, respells stored headers,
// and reads an empty answer as the end of a listing. Here an answer that lacks a part is an error, and is retried.
package remote

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/sys/certs"
)

const (
	// attempts of one call, which together outlast the restart of a server.
	attempts     = 10
	firstPause   = 100 * time.Millisecond
	longestPause = 5 * time.Second
	// mostHeldBack bounds the further attempts of a call that a store's rate limit holds back, at about ten minutes.
	mostHeldBack = 150
)

// Store is an S3 store, and the key with which it is used.
type Store struct {
	// Transport carries the calls, and Pause waits between attempts. Tests replace them.
	Transport http.RoundTripper
	Pause     func(context.Context, time.Duration)
	// Worker makes every call that of a standby's worker. It needs the root's key.
	Worker bool

	keys      *sigv4.Keyring
	region    string
	endpoints []*endpoint
	turn      atomic.Uint64
	// reads and writes count the calls that have succeeded. Stores limit their rates separately.
	reads, writes atomic.Uint64
}

type endpoint struct {
	url *url.URL
	// waiting counts the calls that the endpoint has not answered yet.
	waiting atomic.Int64
	// stalled is when it last left a worker's call unanswered, unless it has answered one since.
	stalled atomic.Pointer[time.Time]
}

// A worker has few calls under way, and the slowest sets its lag. So an endpoint that has kept one waiting in vain for
// stallAfter counts for a while as if it had stallWeight more.
const (
	stallAfter, stallCounts = time.Second, 30 * time.Second
	stallWeight             = 64
)

func (e *endpoint) load() int64 {
	if at := e.stalled.Load(); at != nil && time.Since(*at) < stallCounts {
		return e.waiting.Load() + stallWeight
	}
	return e.waiting.Load()
}

// New returns a client that spreads its calls over the file's endpoints.
func New(c *local.Cluster) (*Store, error) {
	trust, err := certs.Trust(c.CAFile)
	if err != nil {
		return nil, err
	}
	key := sigv4.Credentials{AccessKey: strings.TrimSpace(c.AccessKey), SecretKey: strings.TrimSpace(c.SecretKey)}
	s := &Store{
		Transport: newTransport(trust), Pause: sleep,
		keys: sigv4.NewKeyring(key), region: cmp.Or(strings.TrimSpace(c.Region), sigv4.Region),
	}
	for _, text := range c.Endpoints() {
		u, err := url.Parse(strings.TrimRight(strings.TrimSpace(text), "/"))
		if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
			return nil, fmt.Errorf("the endpoint %q is not like https://s3.example.com", text)
		}
		s.endpoints = append(s.endpoints, &endpoint{url: u})
	}
	if len(s.endpoints) == 0 {
		return nil, errors.New("the cluster file names no S3 endpoint")
	}
	return s, nil
}

// Payload is a body that each attempt reads from its start. *bytes.Reader and *io.SectionReader are payloads.
type Payload interface {
	io.ReaderAt
	Size() int64
}

// Call is one request. Bucket, Key, Query, Header and Body may be empty.
type Call struct {
	Method      string
	Bucket, Key string
	Query       url.Values
	// Header has its names in canonical form, and is sent as it is.
	Header http.Header
	Body   Payload
}

// Do sends a call until it succeeds, or fails in a way that no retry mends. The caller closes the answer's body.
func (s *Store) Do(ctx context.Context, c Call) (*http.Response, error) {
	var answer *http.Response
	err := s.retry(ctx, c, func(a *http.Response) error {
		answer = a
		return nil
	})
	return answer, err
}

// Ask is Do for a call of whose answer only the headers matter.
func (s *Store) Ask(ctx context.Context, c Call) (http.Header, error) {
	answer, err := s.Do(ctx, c)
	if err != nil {
		return nil, err
	}
	return answer.Header, answer.Body.Close()
}

// retry gives take each successful answer, whose body take must close. An error of take fails that attempt.
//
// A refusal for the rate is no failure while the store takes other such calls. The refused ones wait ever longer, which
// brings the command down to that rate. A worker has its own debts, and waits for no call.
func (s *Store) retry(ctx context.Context, c Call, take func(*http.Response) error) error {
	first, taken := s.leastBusy(), &s.writes
	if c.Method == http.MethodGet || c.Method == http.MethodHead {
		taken = &s.reads
	}
	takenBefore, failures := taken.Load(), 0
	for attempt := 0; ; attempt++ {
		err := s.attempt(ctx, s.endpoints[(first+attempt)%len(s.endpoints)], c, take)
		if err == nil {
			taken.Add(1)
			return nil
		}
		takenNow := taken.Load()
		if isHeldBack := isOverRate(err) && takenNow > takenBefore; !isHeldBack || s.Worker || attempt >= mostHeldBack {
			failures++
		}
		if failures == attempts || !mayPass(err) || isSpent(c.Body) || ctx.Err() != nil {
			return err
		}
		takenBefore = takenNow
		s.backOff(ctx, min(attempt, attempts))
	}
}

// backOff does not wait after a first failure, so one dead server among several costs next to nothing.
func (s *Store) backOff(ctx context.Context, attempt int) {
	if attempt > 0 {
		most := min(firstPause<<attempt, longestPause)
		s.Pause(ctx, most/2+rand.N(most/2))
	}
}

// leastBusy chooses where a call begins. Plain turns would soon have every transfer wait for one stalled server.
func (s *Store) leastBusy() int {
	start := int(s.turn.Add(1) % uint64(len(s.endpoints)))
	best := start
	for step := 1; step < len(s.endpoints); step++ {
		if i := (start + step) % len(s.endpoints); s.endpoints[i].load() < s.endpoints[best].load() {
			best = i
		}
	}
	return best
}

func (s *Store) attempt(ctx context.Context, to *endpoint, c Call, take func(*http.Response) error) error {
	request := c.request(ctx, to.url)
	if s.Worker {
		request.Header.Set(extension.WorkerHeader, "true")
	}
	request.Header.Set(extension.UpkeepHeader, "true")
	signed := []string{"Content-Md5", extension.TagsHeader, extension.WorkerHeader, extension.UpkeepHeader}
	if err := s.keys.SignIn(s.region, request, time.Now(), signed...); err != nil {
		return err
	}
	sent := time.Now()
	to.waiting.Add(1)
	answer, err := s.Transport.RoundTrip(request)
	to.waiting.Add(-1)
	if err != nil {
		if s.Worker && time.Since(sent) >= stallAfter {
			to.stalled.Store(new(time.Now()))
		}
		return fmt.Errorf("%s: %w", to.url.Host, err)
	}
	to.stalled.Store(nil)
	if answer.StatusCode/100 != 2 {
		defer answer.Body.Close()
		return refusalIn(answer)
	}
	return take(answer)
}

func (c Call) request(ctx context.Context, base *url.URL) *http.Request {
	path := base.Path + "/" + c.Bucket
	if c.Key != "" {
		path += "/" + c.Key
	}
	// Some stores take a plus in a query for itself.
	query := strings.ReplaceAll(c.Query.Encode(), "+", "%20")
	r := http.Request{
		Method: c.Method, Header: make(http.Header, len(c.Header)+4),
		URL: &url.URL{Scheme: base.Scheme, Host: base.Host, Path: path, RawPath: sigv4.EscapePath(path), RawQuery: query},
	}
	r.Header.Set("Accept-Encoding", "identity") // or a proxy may pack a plain file
	maps.Copy(r.Header, c.Header)
	if c.Body != nil && c.Body.Size() > 0 {
		r.Body, r.ContentLength = io.NopCloser(fromStart(c.Body)), c.Body.Size()
	}
	return r.WithContext(ctx)
}

// fromStart keeps a payload in memory recognisable, so that it is sent with its headers and is not copied on the way.
func fromStart(p Payload) io.Reader {
	if inMemory, ok := p.(*bytes.Reader); ok {
		again := *inMemory
		_, _ = again.Seek(0, io.SeekStart) // the start is a valid position
		return &again
	}
	return io.NewSectionReader(p, 0, p.Size())
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
