package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"baton.example/baton/client/shared/congestion"
	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
)

// Options configure a Client.
type Options struct {
	// Endpoints are the URLs of some servers, such as "http://10.0.0.1:9000". The rest are learned from routes.
	Endpoints            []string
	AccessKey, SecretKey string
	// SessionToken goes with the keys of a session from STS's AssumeRole. The Client lasts only as long as the session.
	SessionToken string

	// TLS is what the default Transport uses for https endpoints. Without it, the system's authorities are trusted.
	TLS *tls.Config
	// Transport carries single attempts. The default connects directly and keeps connections open.
	// Another must neither decompress responses nor resend writes.
	Transport http.RoundTripper
	// Now is the clock that picks windows and dates signatures. The default is time.Now.
	Now func() time.Time
	// NoHedges leaves no budget for hedges: a call goes to a second server only if the first has failed.
	NoHedges bool
}

// Stats count what a Client has done since it was made.
type Stats struct {
	Requests  uint64 // calls of RoundTrip
	Routed    uint64 // those whose key's owners were known
	Hedges    uint64 // further attempts because an answer was late
	Failovers uint64 // further attempts because a server failed
	Resumes   uint64 // downloads continued from another server
	Fetches   uint64 // buckets' routes fetched
	Throttled uint64 // requests answered with SlowDown without being sent
}

// Client is safe for concurrent use. A process needs only one for each cluster.
type Client struct {
	options Options
	keyring *sigv4.Keyring
	servers *pool
	routes  routeCache
	hedging hedging
	budget  budget
	review  review

	throttles [256]throttle

	// background ends at Close, and with it all fetches and probes.
	background context.Context
	stop       func()

	requests, routed, hedges, failovers, resumes, fetches, throttled atomic.Uint64

	buffers bufferPools // for small downloads
}

// New returns a client. It contacts no server.
func New(o Options) (*Client, error) {
	if o.AccessKey == "" || o.SecretKey == "" {
		return nil, errors.New("baton: an access key and a secret key are required")
	}
	if o.Now == nil {
		o.Now = time.Now
	}
	background, cancel := context.WithCancel(context.Background())
	stop := cancel
	if o.Transport == nil {
		transport := &http.Transport{
			DialContext: congestion.Dial(Dialer()), TLSHandshakeTimeout: 5 * time.Second,
			MaxIdleConnsPerHost: 1024, IdleConnTimeout: time.Minute, ExpectContinueTimeout: time.Second,
			DisableCompression: true, TLSClientConfig: o.TLS,
		}
		o.Transport, stop = transport, func() { cancel(); transport.CloseIdleConnections() }
	}
	servers, err := newPool(background, o.Transport, o.Endpoints)
	if err != nil {
		stop()
		return nil, err
	}
	return &Client{
		options: o, keyring: sigv4.NewKeyring(sigv4.Credentials{AccessKey: o.AccessKey, SecretKey: o.SecretKey}),
		servers: servers, background: background, stop: stop,
		routes: routeCache{tables: map[string]*table{}, fetching: map[string]bool{}}, budget: budget{noHedges: o.NoHedges},
	}, nil
}

// Dialer returns the dialer of the default Transport.
func Dialer() *net.Dialer {
	// A machine that has rebooted passes the probe, but resets its old connections only when it gets a packet on them.
	// Keep-alives send that packet.
	keepAlive := net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second}
	return &net.Dialer{Timeout: 2 * time.Second, KeepAliveConfig: keepAlive}
}

// Close ends background work and closes idle connections. Requests in flight go on.
func (c *Client) Close() { c.stop() }

// Stats returns the counts so far.
func (c *Client) Stats() Stats {
	return Stats{c.requests.Load(), c.routed.Load(), c.hedges.Load(), c.failovers.Load(), c.resumes.Load(), c.fetches.Load(), c.throttled.Load()}
}

// RoundTrip sends a path-style S3 request to the cluster, whatever host its URL names, and signs it if it is unsigned.
//
// A read may be sent to several servers. So may a PUT, DELETE or copy of a file or a part, or the start or Complete of an upload,
// whose body, if any, has a GetBody: its attempts take effect once between them. Any other request is received by one server at most.
func (c *Client) RoundTrip(r *http.Request) (*http.Response, error) {
	return c.serve(r, nil)
}

// serve runs a request, which is the client's own if it has no sender.
func (c *Client) serve(r *http.Request, sender Sender) (*http.Response, error) {
	c.requests.Add(1)
	k, err := c.newCall(r, sender)
	if err != nil {
		closeBody(r)
		return nil, err
	}
	if k.owners != nil {
		c.routed.Add(1)
	}
	if k.changes() {
		return k.throttled(k.writeWithinTimeout)
	}
	return k.throttled(k.read)
}

func (k *call) read() (*http.Response, error) {
	k.repeatable = replayable(k.request)
	if k.request.Method == http.MethodGet && k.key != "" {
		return k.get()
	}
	return k.run()
}

// newCall copies r, which a RoundTripper must not change. The copy keeps one Host whichever server it goes to,
// so one signature serves every attempt.
func (c *Client) newCall(r *http.Request, sender Sender) (*call, error) {
	query, err := sigv4.ParseQuery(r.URL.RawQuery)
	if err != nil && sender == nil {
		return nil, err
	}
	// A proxy leaves the refusal to a server, which logs it.
	k := &call{client: c, request: r.Clone(r.Context()), signed: c.options.Now(), query: query, malformed: err != nil, sender: sender}
	if r.Host == "" {
		k.request.Host = r.URL.Host
	}
	if r.Header == nil {
		k.request.Header = http.Header{}
	}
	delete(k.request.Header, extension.FollowsHeader) // servers take a gateway's word for it
	if sender == nil && r.Header.Get("Authorization") == "" && !query.Has("X-Amz-Signature") {
		k.request.Host = c.servers.seed.Host // the cluster would refuse a host that it does not know
		if err := c.sign(k.request, k.signed); err != nil {
			return nil, err
		}
	}
	k.bucket, k.key, _ = strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	if sender != nil {
		k.bucket, k.key = sender.Target()
	}
	k.owners = c.routes.lookup(k.bucket).owners(k.key, k.signed)
	return k, nil
}

// sign signs a path-style request with the client's key.
func (c *Client) sign(r *http.Request, now time.Time) error {
	r.Header.Set(extension.PathStyleHeader, "true")
	if c.options.SessionToken != "" {
		r.Header.Set(sigv4.TokenHeader, c.options.SessionToken)
	}
	return c.keyring.SignIn(sigv4.Region, r, now, extension.PathStyleHeader)
}

// ownCall prepares a request of the client's own making. It has no body, and is safe to repeat.
func (c *Client) ownCall(ctx context.Context, method, path, query string, header http.Header) (*call, error) {
	r := &http.Request{Method: method, URL: &url.URL{Path: path, RawQuery: query}, Header: header}
	k, err := c.newCall(r.WithContext(ctx), nil)
	if err == nil {
		k.repeatable = true
	}
	return k, err
}

// changes reports whether the call can change anything. A preflight cannot, nor can a Go client's reservation
// or a malformed request.
func (k *call) changes() bool {
	return isWrite(k.request) && k.request.Method != http.MethodOptions && !k.query.Has(extension.ReserveParam) && !k.malformed
}

func isWrite(r *http.Request) bool { return r.Method != http.MethodGet && r.Method != http.MethodHead }

func hasBody(r *http.Request) bool { return r.Body != nil && r.Body != http.NoBody }

func replayable(r *http.Request) bool { return !hasBody(r) || r.GetBody != nil }

func closeBody(r *http.Request) {
	if hasBody(r) {
		_ = r.Body.Close()
	}
}
