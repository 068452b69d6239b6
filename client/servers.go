package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/client/shared/extension"
)

const (
	maxServers = 4096
	// favouritesLead is how many more requests a key's favourite owner may have in flight than the least busy one.
	favouritesLead = 2
	// A route's owners are swamped if each has swampedTimes as many requests in flight as another server, and swamped more.
	// About reliefs servers then help out, and always the same.
	swamped, swampedTimes, reliefs = 16, 4, 10
	// quietSpan is how long a server that owes an answer may say nothing to anyone before it is probed.
	quietSpan = 50 * time.Millisecond
	// A server is suspect once its probe has taken quietSpan, and then slowerThanWitness times as long as another server's.
	slowerThanWitness = 4
	probeTimeout      = time.Second
	// A server that fails is avoided for firstPenalty, doubled for each further failure up to maxDoublings times.
	firstPenalty = 100 * time.Millisecond
	maxDoublings = 5
)

// pool is every server of its cluster that the client has heard of.
type pool struct {
	background context.Context
	transport  http.RoundTripper
	seed       *url.URL // the first endpoint
	seeds      int      // how many of all are the endpoints
	epoch      time.Time
	cluster    atomic.Pointer[cluster]
	served     atomic.Int64 // the instant at which a call on a file last succeeded
	lastGrace  cachedGrace

	mu     sync.RWMutex
	byHost map[string]*server
	all    []*server // only appended to, or replaced
}

func newPool(background context.Context, transport http.RoundTripper, endpoints []string) (*pool, error) {
	if len(endpoints) == 0 {
		return nil, errors.New("baton: at least one endpoint is required")
	}
	p := &pool{background: background, transport: transport, epoch: time.Now(), byHost: map[string]*server{}}
	for _, endpoint := range endpoints {
		if _, err := p.add(endpoint); err != nil {
			return nil, err
		}
	}
	p.seeds = len(p.all)
	return p, nil
}

// add returns the server at an endpoint. Every endpoint must have the first one's scheme, so that fetched routes cannot
// downgrade a client from TLS.
func (p *pool) add(endpoint string) (*server, error) {
	u, err := url.Parse(strings.TrimSuffix(endpoint, "/"))
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" || *u != (url.URL{Scheme: u.Scheme, Host: u.Host}) {
		return nil, fmt.Errorf("baton: endpoint %q is not of the form http://HOST:PORT or https://HOST:PORT", endpoint)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.seed == nil {
		p.seed = u
	}
	switch s := p.byHost[u.Host]; {
	case u.Scheme != p.seed.Scheme:
		return nil, fmt.Errorf("baton: endpoint %q does not use %s like the first", endpoint, p.seed.Scheme)
	case s != nil:
		return s, nil
	case len(p.all) == maxServers:
		return nil, fmt.Errorf("baton: more than %d endpoints", maxServers)
	}
	return p.enter(u), nil
}

// enter is called with the lock held.
func (p *pool) enter(u *url.URL) *server {
	s := &server{pool: p, url: u, number: len(p.all)}
	p.byHost[u.Host], p.all = s, append(p.all, s)
	return s
}

// chooseFor is choose for a call to a key. Each key has a favourite among its owners, so that one cache holds the file
// instead of three. A hot key spills over to the others.
func (p *pool) chooseFor(key string, owners []*server, ruledOut func(*server) bool) *server {
	best := p.choose(owners, ruledOut)
	if key == "" || len(owners) == 0 {
		return best
	}
	if other := p.reliefFor(best, owners, ruledOut); other != nil {
		return other
	}
	favourite := owners[extension.KeyHash(key)%uint64(len(owners))]
	if !ruledOut(favourite) && favourite.healthy() && favourite.inFlight.Load() <= best.inFlight.Load()+favouritesLead {
		return favourite
	}
	return best
}

// reliefFor returns a server that is far less busy than a route's least busy owner, or nil. Any server can take a call's bytes.
// Without this, a bucket that suddenly becomes busy would overload its owners for the seconds that its route takes to split.
func (p *pool) reliefFor(best *server, owners []*server, ruledOut func(*server) bool) *server {
	if best == nil || best.inFlight.Load() <= swamped {
		return nil
	}
	p.mu.RLock()
	all := p.all
	p.mu.RUnlock()
	other := leastBusy(all, owners[0].number+rand.IntN(reliefs), func(s *server) bool { return !ruledOut(s) && s.healthy() })
	if other == nil || best.inFlight.Load() <= swamped+swampedTimes*other.inFlight.Load() {
		return nil
	}
	return other
}

// choose returns the best server that is not ruled out: a healthy owner, else any healthy server,
// else an avoided owner, else any. It returns nil if there is none.
//
// The owners' stand-ins are always the same few. If a route has swamped its owners, and its calls went to any server,
// every server in the cluster would connect to those three and wait for them.
func (p *pool) choose(owners []*server, ruledOut func(*server) bool) *server {
	p.mu.RLock()
	all := p.all
	p.mu.RUnlock()
	anywhere := int(rand.Int32() >> 1)
	standIns := anywhere
	if len(owners) > 0 {
		standIns = owners[0].number
	}
	for _, allowUnhealthy := range [...]bool{false, true} {
		eligible := func(s *server) bool { return !ruledOut(s) && (allowUnhealthy || s.healthy()) }
		if s := leastBusy(owners, anywhere, eligible); s != nil {
			return s
		}
		if s := leastBusy(all, standIns, eligible); s != nil {
			return s
		}
	}
	return nil
}

func (p *pool) knowsOtherThan(s *server) bool {
	return p.choose(nil, func(other *server) bool { return other == s }) != nil
}

// leastBusy compares three eligible servers from a place on. Requests pile up on a slow server, so it gets fewer.
func leastBusy(group []*server, start int, eligible func(*server) bool) (best *server) {
	compared := 0
	for i := 0; i < len(group) && compared < 3; i++ {
		if s := group[(start+i)%len(group)]; eligible(s) {
			compared++
			if best == nil || s.inFlight.Load() < best.inFlight.Load() {
				best = s
			}
		}
	}
	return best
}

// instant is a monotonic time that fits in an atomic.
func (p *pool) instant() int64 { return int64(time.Since(p.epoch)) }

// server is one endpoint and what is known of its health. That is only ever a hint, so its fields need not agree.
type server struct {
	stopping atomic.Bool // it said so in its last answer to a probe
	pool     *pool
	url      *url.URL
	// number is its place in the pool.
	number int

	inFlight atomic.Int32
	heard    atomic.Int64 // the instant of its last good answer
	probed   atomic.Int64 // and of its last good probe
	failures atomic.Int32 // failures since it last served a request
	// avoidUntil is 0 for a healthy server. Once that time has passed, a probe tests the server before any request is sent to it.
	avoidUntil atomic.Int64
	silent     atomic.Bool // its last probe failed
	suspect    atomic.Bool // its probe is late, and it has answered nothing since that was sent
	probing    atomic.Bool
	unanswered atomic.Bool // its last probe timed out
	echo       echo
	alarmed    atomic.Pointer[chan struct{}]
}

// alarm returns a channel that is closed when the server next turns suspect or silent.
func (s *server) alarm() <-chan struct{} {
	for {
		if c := s.alarmed.Load(); c != nil {
			return *c
		}
		s.alarmed.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

// mark sets suspect or silent.
func (s *server) mark(flag *atomic.Bool, to bool) {
	if was := flag.Swap(to); was || !to {
		return
	}
	if c := s.alarmed.Swap(nil); c != nil {
		close(*c)
	}
}

func (s *server) healthy() bool {
	until := s.avoidUntil.Load()
	if until != 0 && until < s.pool.instant() {
		s.probe()
	}
	return until == 0 && !s.suspect.Load()
}

func (s *server) served() {
	s.heard.Store(s.pool.instant())
	s.failures.Store(0)
	s.silent.Store(false)
	s.suspect.Store(false)
}

// penalize avoids the server for a while. Failures during that time do not lengthen it, so requests that fail together count
// once.
func (s *server) penalize() {
	if now := s.pool.instant(); s.avoidUntil.Load() <= now {
		s.avoidUntil.Store(now + int64(firstPenalty<<min(s.failures.Add(1)-1, maxDoublings)))
	}
}

// shun is for a server whose answer is as good as a probe that has failed.
func (s *server) shun() {
	s.mark(&s.silent, true)
	s.penalize()
}

// gone tells a dead, paused or cut-off server from a busy one, without blocking. Whoever waits on the server asks repeatedly,
// and says for how long it has been idle. Answers to others excuse only a short wait: the server may reach only some of its peers.
func (s *server) gone(idle time.Duration) bool {
	if s.since(&s.probed) > quietSpan && max(s.since(&s.heard), idle) >= quietSpan {
		if s.echo.owed.Load() == 0 {
			s.echo.before.Store(int64(min(s.since(&s.heard), idle, maxHedgeDelay)))
		}
		s.probe()
	}
	return s.silent.Load() && (!s.unanswered.Load() || s.overdue(probeTimeout)) // the grace may have grown since
}

// doubted reports whether a transfer that has been idle for some time is worth a second server. It is if this one's probe
// is late, or if other calls have found the server wanting.
func (s *server) doubted(idle time.Duration) bool {
	return s.suspect.Load() || idle >= quietSpan+s.pool.grace() && s.avoidUntil.Load() != 0
}

func (s *server) hedgeReason() reason {
	if s.suspect.Load() {
		return serverDoubted
	}
	return answerLate
}

// nextLook returns when a call that has been idle for some time should look at its server again. Frequent looks by thousands
// of calls would take the core that has to read their answers. The alarm tells them all what one has found.
func nextLook(idle time.Duration) time.Duration { return min(max(idle/4, quietSpan), probeTimeout) }

func (s *server) since(instant *atomic.Int64) time.Duration {
	return time.Duration(s.pool.instant() - instant.Load())
}

func (s *server) probe() {
	if !s.probing.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer s.probing.Store(false)
		ready := s.watchedProbe()
		if s.pool.background.Err() != nil {
			return // closing the client says nothing about the server
		}
		// A server that is stopping closes its port and its idle connections, and still finishes its requests.
		s.mark(&s.silent, !ready && (!s.stopping.Load() || s.unanswered.Load()))
		if !ready {
			s.penalize()
			return
		}
		now := s.pool.instant()
		s.probed.Store(now)
		if until := s.avoidUntil.Load(); until < now {
			s.avoidUntil.CompareAndSwap(until, 0)
		}
	}()
}

// watchedProbe is ready, and marks the server as suspect while that is late. No fixed time can tell a silent server from
// a slow network or a busy client, so a probe of another server sets the measure.
func (s *server) watchedProbe() bool {
	began, result := s.pool.instant(), make(chan bool, 1)
	go func() { result <- s.ready() }()
	defer s.suspect.Store(false)
	patience, witnessed := time.After(quietSpan), make(chan time.Duration, 1)
	for asked := false; ; {
		select {
		case ready := <-result:
			return ready
		case took := <-witnessed:
			patience = time.After((slowerThanWitness - 1) * took)
		case <-patience:
			if asked && !s.overdue(quietSpan) {
				patience = time.After(quietSpan)
			} else if asked {
				s.mark(&s.suspect, s.heard.Load() < began)
			} else if witness := s.pool.choose(nil, func(other *server) bool { return other == s }); witness != nil {
				asked = true
				go func() {
					sent := time.Now()
					if witness.ready() {
						witnessed <- time.Since(sent)
					}
				}()
			}
		}
	}
}

func (s *server) ready() bool {
	own := s.pool.cluster.Load()
	s.echo.sent(s.pool.instant())
	response, err := s.askReady(own, http.Header{}) //nolint:bodyclose // it is closed already
	failure, failed := errors.AsType[net.Error](err)
	timedOut := failed && failure.Timeout()
	s.unanswered.Store(timedOut)
	if err == nil {
		s.echo.answered(s.pool.instant())
		s.stopping.Store(response.Header[extension.StoppingHeader] != nil)
	} else if !timedOut {
		s.echo.owed.Store(0)
	}
	return err == nil && response.StatusCode == http.StatusOK && !own.disowns(response)
}

// askReady returns the answer to a probe, with its body closed.
func (s *server) askReady(own *cluster, header http.Header) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(s.pool.background)
	defer cancel(nil)
	go s.pool.expireProbe(ctx, cancel)
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url.String()+extension.ReadyPath, nil)
	if err != nil {
		return nil, err
	}
	r.Header = header
	own.address(r.Header)
	response, err := s.pool.transport.RoundTrip(r)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	_ = response.Body.Close()
	return response, nil
}

// expireProbe ends a probe after probeTimeout and the grace. It counts those in short steps, so the time in which this process
// was paused or behind, and could not have read the answer, is not held against the server.
func (p *pool) expireProbe(ctx context.Context, cancel context.CancelCauseFunc) {
	for waited := time.Duration(0); waited < probeTimeout+p.grace(); waited += quietSpan {
		select {
		case <-ctx.Done():
			return
		case <-time.After(quietSpan):
		}
	}
	cancel(context.DeadlineExceeded)
}
