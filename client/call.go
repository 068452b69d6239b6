package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
)

const (
	// maxAttempts covers a route's three owners and two other servers.
	maxAttempts = 5
	// otherAttemptsWait is how long a write's refusal waits for the answers to its other attempts.
	otherAttemptsWait = 2 * time.Second
	// lastHopeWait is how long a call waits for a silent server, once other attempts have failed and no more can be made.
	lastHopeWait = 5 * time.Second
	// staleAfter is when a signature is renewed for a further attempt. Servers refuse one that is 15 minutes old.
	staleAfter = 10 * time.Minute
)

var errNoServer = errors.New("baton: no other server is known")

// call is one request on its way to an answer, through one or more attempts, each to another server.
type call struct {
	client      *Client
	request     *http.Request // signed; its URL's host is a placeholder
	signed      time.Time     // about when that was, by the client's clock
	query       sigv4.Query
	malformed   bool // the query is, so every server refuses the request
	bucket, key string
	sender      Sender   // nil unless the request is somebody else's, which the client must never sign
	cluster     *cluster // the client's, when the call was run
	owners      []*server
	first       *server // if set, the server to start with
	excluded    *server // if set, a server to leave out
	// repeatable means that any number of servers may receive the request.
	repeatable bool
	// retried means that it can safely be rewound and sent again, even if this call cannot do that.
	retried   bool
	inLine    bool      // it waits behind other writes of its key, which a second attempt would only hold up
	downloads bool      // it is the GET of a file
	budget    *Budget   // nil unless it is a proxy's download, or the rest of one
	copied    int64     // the size of a copy's source
	suggested string    // the extension.PushHeader with which first has answered the reservation
	tail      *tail     // nil unless one follows the body
	dated     time.Time // when a write with no reservation got its date

	attempts []*attempt
	pending  int
	results  chan *attempt
	winner   *attempt // the one whose outcome run returned
}

// run returns the first conclusive response, or else the last failure. It closes the request's body,
// at the latest when the response's is closed.
func (k *call) run() (*http.Response, error) {
	k.client.budget.earn(max(k.size(), k.copied))
	k.results = make(chan *attempt, maxAttempts)
	k.cluster = k.client.servers.cluster.Load()
	k.cluster.address(k.request.Header)
	if !k.launch() {
		return nil, errNoServer
	}
	k.winner = k.race()
	if k.pending > 0 && isWrite(k.request) && !k.winnerSpeaksForAll() {
		k.awaitOtherAttempts()
	}
	k.dismissLosers()
	if k.winner.unserved() && k.movedOn() && !k.changes() && !hasBody(k.request) {
		return k.runAgain()
	}
	if k.winner.err != nil {
		k.finish()
		return nil, k.winner.err
	}
	response := k.winner.response
	body := &responseBody{ReadCloser: response.Body, call: k}
	if held, ok := response.Body.(*heldBody); ok {
		response.Body = heldResponseBody{body, held}
	} else if k.bringsDocument(response) {
		response.Body = k.watched(body)
	} else {
		response.Body = body
	}
	k.client.followStamp(k.bucket, response, k.winner.server)
	return response, nil
}

// runAgain is run at the client's new cluster, for a call that changes nothing and has no body.
func (k *call) runAgain() (*http.Response, error) {
	k.winner.discard()
	k.finish()
	again := k.afresh()
	again.request.Header.Del(extension.ClusterHeader)
	again.owners = nil
	response, err := again.run()
	k.winner = again.winner
	return response, err
}

// afresh returns a copy of a call that has run, with no attempts. The first's may still be reading it.
func (k *call) afresh() *call {
	again := *k
	again.request = k.request.Clone(k.request.Context())
	again.first, again.attempts, again.pending, again.winner = nil, nil, 0, nil
	return &again
}

func (k *call) race() *attempt {
	latency := k.latency()
	delay := latency.hedgeDelay()
	servers := k.client.servers
	timer, due := time.NewTimer(delay), servers.instant()+int64(delay)
	defer timer.Stop()
	var alarm <-chan struct{} // nil until the latest attempt is late
	look := func() {
		latest := k.latest()
		alarm = latest.server.alarm()
		wait := k.onNoAnswer(latest, delay)
		timer.Reset(wait)
		due = servers.instant() + int64(wait)
		if k.latest() != latest {
			alarm = nil
		}
	}
	for {
		select {
		case <-timer.C:
			k.client.budget.woke(due, servers.instant())
			look()
		case <-alarm:
			look()
		case a := <-k.results:
			k.collect(a)
			if a.err == nil && (a.response.StatusCode < 500 || a.response.StatusCode == http.StatusNotImplemented) {
				k.measure(latency, a, delay)
				k.updateHealth(a)
				return a
			}
			if k.onFailure(a) {
				timer.Reset(delay)
				due, alarm = servers.instant()+int64(delay), nil
			} else if k.pending == 0 {
				return k.mostTelling()
			}
		}
	}
}

// measure adds a call to its kind's latency. A hedge that wins is young, so its own age would count a late call as a quick one.
// But the calls that a paused server holds must count only once between them, or they would delay the next hedges.
func (k *call) measure(l *latency, winner *attempt, delay time.Duration) {
	first := k.attempts[0]
	overtaken := !first.collected && first.server.avoidUntil.Load() == 0 && !first.server.suspect.Load()
	if (first == winner || overtaken) && !k.slowUpload(first, delay) {
		l.observe(first.age())
	}
}

// mostTelling picks among attempts that have all failed. A server's refusal says more than a dead server's silence.
// Otherwise the last attempt has the real error, since earlier ones may just have been cancelled.
func (k *call) mostTelling() *attempt {
	last := k.attempts[len(k.attempts)-1]
	for _, a := range slices.Backward(k.attempts) {
		if (last.unsent() || last.misdirected()) && a.err == nil && !a.dropped {
			return a
		}
	}
	return last
}

func (k *call) collect(a *attempt) {
	a.collected = true
	k.pending--
	if a.aside() || a.misdirected() {
		a.server.shun()
	}
}

// winnerSpeaksForAll reports whether no other attempt of a write can change what the caller is told.
func (k *call) winnerSpeaksForAll() bool {
	return k.winner.final() || k.winner.succeeded() && !k.winner.speaksForItself()
}

// awaitOtherAttempts runs after one attempt of a write has been refused. Another that has sent its whole body may still
// succeed. Cancelling it would leave the outcome unknown, so we wait a little for its answer.
func (k *call) awaitOtherAttempts() {
	for _, a := range k.attempts {
		if !a.collected {
			a.dropIfIncomplete()
		}
	}
	patience := time.After(otherAttemptsWait)
	for k.pending > 0 && !k.waitsInVain() {
		select {
		case <-time.After(minHedgeDelay):
		case a := <-k.results:
			k.collect(a)
			if a.succeeded() || a.final() {
				k.winner = a
			}
			if k.winnerSpeaksForAll() {
				return
			}
		case <-patience:
			return
		}
	}
}

// onFailure reports whether it started another attempt.
func (k *call) onFailure(a *attempt) bool {
	switch {
	case k.request.Context().Err() != nil, a.dropped, a.upload != nil && a.upload.failed.Load():
		return false // the caller or this call ended the attempt, so the server is not at fault
	case a.err != nil:
		a.server.penalize()
	case a.response.StatusCode == http.StatusInsufficientStorage, a.final(), wasLimited(a.response):
		return false // any server would write to the same owners, or apply the same limit
	}
	if !k.repeatable && !a.unsent() || !k.mayLaunch() || !k.affordAfter(a) || !k.launch() {
		return false
	}
	k.client.failovers.Add(1)
	return true
}

// affordAfter is afford for the attempt that follows a failure. One is free, since a server that dies fails all its calls at once.
func (k *call) affordAfter(failed *attempt) bool {
	if failed.err == nil && wasShed(failed.response) {
		return k.afford(answerLate) // if it is more than a few calls, the other servers are probably overloaded too
	}
	costly := func(a *attempt) bool { return a.collected && !a.unsent() && !a.server.silent.Load() }
	another := slices.ContainsFunc(k.attempts, func(a *attempt) bool { return a != failed && costly(a) })
	return !costly(failed) || !another || k.afford(attemptsFailed)
}

// latest returns the last attempt that has not come back.
func (k *call) latest() (latest *attempt) {
	for _, a := range k.attempts {
		if !a.collected {
			latest = a
		}
	}
	return latest
}

// onNoAnswer may start another attempt. It returns how long to wait before it is called again.
func (k *call) onNoAnswer(latest *attempt, delay time.Duration) time.Duration {
	switch gone := latest.server.gone(latest.idle()); {
	case gone && !k.repeatable && k.retried && k.hasLiveServerLeft():
		latest.leave()
	case gone && k.repeatable && k.pending < len(k.attempts) && latest.age() > lastHopeWait && !k.mayLaunch():
		latest.leave() // the other servers may have recovered since they failed
	case gone && k.sender != nil && latest.idle() > maxSilence:
		latest.leave() // a stock client may have no timeout
	case !k.repeatable || len(k.attempts) == maxAttempts:
	case gone && k.hasLiveServerLeft():
		if k.launch() {
			k.client.failovers.Add(1)
			latest.dropIfIncomplete()
		}
	case k.slowUpload(latest, delay):
		if !latest.streaming() && latest.server.doubted(latest.idle()) && k.afford(serverDoubted) && k.launch() {
			k.client.hedges.Add(1)
			latest.dropIfIncomplete()
		}
	// Overload makes servers look unhealthy too, so every hedge is charged. Without one, a call leaves its server once that is gone.
	case k.mayLaunch() && k.afford(latest.server.hedgeReason()) && k.launch():
		k.client.hedges.Add(1)
		return delay << (len(k.attempts) - 1)
	}
	return nextLook(latest.idle())
}

// slowUpload reports whether an attempt is slow because of its own size or its key, so that its duration says nothing about its server.
func (k *call) slowUpload(a *attempt, delay time.Duration) bool {
	deletesMany := k.changes() && k.query.Has(extension.DeleteParam) && k.size() > fewDeletes
	if k.inLine || k.completes() || deletesMany || !k.dated.IsZero() || k.copied > hugeUpload {
		return true
	}
	return a.upload != nil && (a.upload.size <= 0 || a.upload.size > hugeUpload || a.upload.trickles(delay))
}

// completes reports whether the call is a CompleteMultipartUpload. Its time grows with its parts, and its attempts get in each other's way.
func (k *call) completes() bool {
	return k.request.Method == http.MethodPost && k.query.Has(uploadIDParam) && !k.query.Has(extension.ReserveParam)
}

func (k *call) latency() *latency {
	h := &k.client.hedging
	switch {
	case k.key == "" && !k.isForm():
		return &h.listings
	case k.request.Method != http.MethodPut && k.request.Method != http.MethodDelete && !k.isForm():
		return &h.reads
	case max(k.size(), k.copied) <= smallUpload:
		return &h.smallWrites
	default:
		return &h.largeWrites
	}
}

// size returns the least that the call's body can have, or -1.
func (k *call) size() int64 { return extension.AnnouncedBytes(k.request) }

// spare returns how much of the end of the call's body a server may act without. It ignores what follows a form's file,
// and a body that the call should not have. Only the content of a PUT is sure to be needed.
func (k *call) spare() int64 {
	if k.request.Method != http.MethodPut && (k.sender != nil || k.isForm()) {
		return k.size()
	}
	if content, ok := extension.ContentBytes(k.request); ok {
		return max(k.size()-content, 0)
	}
	return 0
}

// untried returns the best server that has had no attempt, or nil.
func (k *call) untried() *server {
	return k.client.servers.chooseFor(k.key, k.owners, func(s *server) bool {
		return s == k.excluded || slices.ContainsFunc(k.attempts, func(tried *attempt) bool { return tried.server == s })
	})
}

// hasLiveServerLeft is false while the whole cluster stalls. Were each call then sent to five servers, they would wake
// to five times their load.
func (k *call) hasLiveServerLeft() bool {
	next := k.untried()
	return next != nil && !next.silent.Load()
}

func (k *call) mayLaunch() bool { return len(k.attempts) < maxAttempts && k.untried() != nil }

// launch starts an attempt on the best server not yet tried, if it can.
func (k *call) launch() bool {
	if len(k.attempts) == maxAttempts {
		return false
	}
	a := &attempt{call: k, server: k.first, started: k.client.servers.instant()}
	if a.server == nil || len(k.attempts) > 0 || a.server.silent.Load() {
		a.server = k.untried()
	}
	if a.server == nil || k.renewSignature() != nil {
		return false
	}
	if hasBody(k.request) {
		a.upload = &upload{
			source: k.request.Body, borrowed: !k.repeatable, forwarded: k.sender != nil, size: k.size(), spare: k.spare(),
		}
		if k.repeatable && len(k.attempts) > 0 {
			var err error
			if a.upload.source, err = k.request.GetBody(); err != nil {
				return false
			}
		}
	}
	ctx, cancel := context.WithCancelCause(k.request.Context())
	a.cancel = cancel
	k.attempts = append(k.attempts, a)
	k.pending++
	if k.budget != nil && len(k.attempts) == 1 {
		ctx = context.WithValue(ctx, budgetKey{}, k.budget)
	}
	if k.suggested != "" && len(k.attempts) == 1 && a.server == k.first {
		ctx = context.WithValue(ctx, suggestedKey{}, k.suggested)
	}
	r := k.request.WithContext(ctx)
	k.nameEarlier(r)
	if k.tail != nil {
		k.tail.follow(r, a.upload)
	}
	go a.send(r)
	return true
}

// nameEarlier keeps the latest attempt from being charged beside one whose server may yet serve the call.
func (k *call) nameEarlier(r *http.Request) {
	if i := slices.IndexFunc(k.attempts, func(a *attempt) bool { return !a.collected || a.dropped }); i < len(k.attempts)-1 {
		r.Header = r.Header.Clone()
		r.Header.Set(extension.FollowsHeader, k.attempts[i].server.url.Host)
	}
}

// renewSignature signs the request again if its signature is about to expire, as after a long upload. It leaves alone a request
// that the caller signed with another key.
func (k *call) renewSignature() error {
	if k.sender != nil {
		return nil
	}
	c := k.client
	now := c.options.Now()
	if now.Sub(k.signed) < staleAfter || !strings.Contains(k.request.Header.Get("Authorization"), "Credential="+c.options.AccessKey+"/") {
		return nil
	}
	k.request.Header, k.signed = k.request.Header.Clone(), now // attempts in flight are reading the old one
	return c.sign(k.request, now)
}

// updateHealth marks the winner's server healthy, and blames those it overtook, unless they served others meanwhile:
// one slow answer among many good ones says little about a server.
func (k *call) updateHealth(winner *attempt) {
	if !winner.aside() {
		winner.server.served()
	}
	if k.key != "" && winner.succeeded() {
		k.client.servers.served.Store(k.client.servers.instant())
	}
	for _, a := range k.attempts[:slices.Index(k.attempts, winner)] {
		if a.server.heard.Load() < a.started {
			a.server.penalize()
		}
	}
}

func (k *call) dismissLosers() {
	for _, a := range k.attempts {
		if a != k.winner {
			a.end()
			if a.collected {
				a.discard()
			}
		}
	}
	for range k.pending {
		go func() { (<-k.results).discard() }()
	}
}

func (k *call) finish() {
	k.winner.end()
	if !k.repeatable {
		closeBody(k.request)
	}
}

// responseBody keeps the winning attempt alive until the caller has read its response.
type responseBody struct {
	io.ReadCloser
	call   *call
	closed sync.Once
}

// heldResponseBody is a responseBody that is in memory.
type heldResponseBody struct {
	*responseBody
	io.WriterTo
}

func (b *responseBody) Close() error {
	defer b.closed.Do(b.call.finish)
	return b.ReadCloser.Close()
}
