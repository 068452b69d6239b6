package console

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/wire"
)

const (
	// checkAllowance is added to a call's timeout, for the console to check the token. It can then say that no controller answers.
	checkAllowance = 7 * time.Second
	teamsTimeout   = time.Minute
)

// Remote reaches a cluster through a console, with a credential. It is a wire.Network for an admin.Client.
type Remote struct {
	base      *url.URL
	token     string
	transport *http.Transport
}

// CheckURL reports whether a token may be sent to a console's URL.
func CheckURL(address string) (*url.URL, error) {
	u, err := url.Parse(address)
	switch {
	case err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https":
		return nil, fmt.Errorf("the console's address %q is not a URL like https://HOST:PORT", address)
	case u.Scheme == "http" && u.Hostname() != "localhost" && !net.ParseIP(u.Hostname()).IsLoopback():
		return nil, errors.New("beyond loopback the token would travel in the clear: the console's URL must begin with https")
	}
	return u, nil
}

// NewRemote takes nil to trust the system's authorities.
func NewRemote(address, token string, trust *tls.Config) (*Remote, error) {
	base, err := CheckURL(address)
	return &Remote{base, token, &http.Transport{TLSClientConfig: trust, MaxConnsPerHost: 32, MaxIdleConnsPerHost: 32}}, err
}

// Close hangs up.
func (r *Remote) Close() { r.transport.CloseIdleConnections() }

// Send implements wire.Network. The console finds the address.
func (r *Remote) Send(_ string, req *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	go func() { done(r.exchange(req, timeout)) }()
}

func (r *Remote) exchange(req *wire.Request, timeout time.Duration) (*wire.Reply, error) {
	message, err := req.MarshalMsg(nil)
	if err != nil {
		return nil, err
	}
	back, err := fetch[parcel](r, http.MethodPost, forwardPath, parcel{message, req.Attachment, timeout}, timeout+checkAllowance)
	if errors.As(err, new(admin.Refusal)) {
		return wire.Fail(err), nil
	} else if err != nil {
		return nil, err
	}
	reply := &wire.Reply{Attachment: back.Attachment}
	return reply, back.open(reply)
}

// CreateKey is that of admin.Teams.
func (r *Remote) CreateKey(order api.CreateKey) (*admin.NewKey, error) {
	if err := order.Check(); err != nil {
		return nil, err
	}
	return fetch[admin.NewKey](r, http.MethodPost, "/api/v1/keys", order, teamsTimeout)
}

// Export is that of admin.Teams.
func (r *Remote) Export() (*api.Export, error) {
	return fetch[api.Export](r, http.MethodGet, "/api/v1/export", struct{}{}, teamsTimeout)
}

func fetch[Result, Body any](r *Remote, method, path string, body Body, timeout time.Duration) (*Result, error) {
	encoded, err := json.Marshal(body)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(r.base.String(), "/")+path, bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+r.token)
	response, err := r.transport.RoundTrip(request) // which follows no redirect
	if err != nil {
		return nil, fmt.Errorf("the console does not answer: %w", err)
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		result := new(Result)
		return result, json.NewDecoder(response.Body).Decode(result)
	}
	problem := struct{ Error string }{"the console answered " + response.Status}
	_ = json.NewDecoder(response.Body).Decode(&problem) // a proxy's page leaves the status as all there is to say
	if response.StatusCode < http.StatusInternalServerError {
		return nil, admin.Refusal(problem.Error)
	}
	return nil, errors.New(problem.Error)
}
