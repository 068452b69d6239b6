package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"time"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/sys/certs"
)

// Client is the way in which calls reach the store.
type Client string

// The clients.
const (
	Plain   Client = "plain"   // any endpoint, and a few retries on others
	Routing Client = "routing" // Baton's own client, straight to an owner
	Both    Client = "both"    // one or the other for each call, on the same keys
)

// Validate refuses an unknown client.
func (c Client) Validate() error {
	if c != Plain && c != Routing && c != Both {
		return fmt.Errorf("the client must be %s, %s or %s", Plain, Routing, Both)
	}
	return nil
}

// Target is the store under load.
type Target struct {
	Endpoints            []string
	AccessKey, SecretKey string
	CAFile               string // for https endpoints; empty for the system's authorities
	Client               Client
	// Timeout limits one attempt. A call of the routing client gets as long as all a plain call's attempts.
	// Zero means DefaultTimeout.
	Timeout time.Duration
	// Direct says that the endpoints are Baton's servers on this machine, with no proxy. A server then knows at once when
	// a connection is closed, so a write that has timed out must not undo a later one.
	Direct bool
	// Impatient makes a SlowDown from the routing client fail its call, which would otherwise be tried again.
	Impatient bool
	// Explain has the servers say where each call's time went, for Result.Explain.
	Explain bool
	// TimeOneIn, if above 0, has them do so for a random one in so many calls, which Result.Timed keeps.
	TimeOneIn int
	// Killed, which may be nil, reports whether an endpoint's server has been killed on purpose and is not yet back.
	// A plain call may lose up to four more attempts to such servers: no store can help a client that meets one kill after another.
	Killed func(endpoint string) bool
	// PIDs, which may be nil, returns the store's processes on this machine.
	PIDs func() []int
	// Proxies are the processes of any balancer or gateways before the store.
	Proxies []int
}

// DefaultTimeout is long enough to measure a stall instead of hiding it.
const DefaultTimeout = 30 * time.Second

// LoadTarget reads a cluster.json, or the description of any other store:
// {"endpoints": [...], "access_key": "...", "secret_key": "...", "pids": [...]}.
func LoadTarget(path string) (Target, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Target{}, err
	}
	var file struct {
		AccessKey         string `json:"access_key"`
		SecretKey         string `json:"secret_key"`
		CAFile            string `json:"ca_file"`
		Endpoints         []string
		PIDs              []int
		Servers, Controls []struct {
			Endpoint string
			PID      int
		}
	}
	if err := json.Unmarshal(text, &file); err != nil {
		return Target{}, fmt.Errorf("%s: %w", path, err)
	}
	for _, p := range file.Servers {
		file.Endpoints, file.PIDs = append(file.Endpoints, p.Endpoint), append(file.PIDs, p.PID)
	}
	for _, p := range file.Controls {
		file.PIDs = append(file.PIDs, p.PID)
	}
	return Target{Endpoints: file.Endpoints, AccessKey: file.AccessKey, SecretKey: file.SecretKey, CAFile: file.CAFile,
		PIDs: func() []int { return file.PIDs }}, nil
}

// connection is a Target, ready for use.
type connection struct {
	endpoints []*endpoint
	client    Client
	timeout   time.Duration
	direct    bool
	impatient bool
	explain   bool
	timeOneIn int
	killed    func(string) bool
	pids      func() []int
	proxies   []int
	keyring   *sigv4.Keyring
	routing   *client.Client
}

func connect(t Target) (*connection, error) {
	if len(t.Endpoints) == 0 || t.AccessKey == "" || t.SecretKey == "" || t.Timeout < 0 {
		return nil, errors.New("a store needs an endpoint, an access key, a secret key and a timeout that is not negative")
	}
	if err := t.Client.Validate(); err != nil {
		return nil, err
	}
	c := &connection{
		client: t.Client, timeout: t.Timeout, direct: t.Direct, impatient: t.Impatient, explain: t.Explain,
		timeOneIn: t.TimeOneIn, killed: t.Killed, pids: t.PIDs,
	}
	if c.timeout == 0 {
		c.timeout = DefaultTimeout
	}
	c.proxies = t.Proxies
	if c.pids == nil {
		c.pids = func() []int { return nil }
	}
	trust, err := certs.Trust(t.CAFile)
	if err != nil {
		return nil, err
	}
	for _, text := range t.Endpoints {
		u, err := url.Parse(text)
		if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" || len(u.Path) > 1 {
			return nil, fmt.Errorf("endpoint %q is not of the form http://HOST:PORT or https://HOST:PORT", text)
		}
		c.endpoints = append(c.endpoints, &endpoint{url: u, trust: trust})
	}
	c.keyring = sigv4.NewKeyring(sigv4.Credentials{AccessKey: t.AccessKey, SecretKey: t.SecretKey})
	if t.Client != Plain {
		if c.routing, err = client.New(client.Options{Endpoints: t.Endpoints, AccessKey: t.AccessKey, SecretKey: t.SecretKey, TLS: trust}); err != nil {
			return nil, err
		}
	}
	return c, nil
}

func (c *connection) close() {
	for _, e := range c.endpoints {
		e.closeIdle()
	}
	if c.routing != nil {
		c.routing.Close()
	}
}
