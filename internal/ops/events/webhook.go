package events

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"
)

const (
	maxBatch    = 100
	postTimeout = time.Minute
	// maxAnswer is how much of an answer is read, so that its connection can be used again.
	maxAnswer = 64 << 10
)

// Webhook is where events go.
type Webhook struct {
	// Client carries the posts. Tests replace its transport.
	Client     http.Client
	url, token string
}

// NewWebhook takes a token, which may be empty, to send as a bearer's.
func NewWebhook(address, token string) (*Webhook, error) {
	u, err := url.Parse(strings.TrimSpace(address))
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
		return nil, errors.New("the webhook is not a URL like http://127.0.0.1:8080/events")
	}
	// A redirect would turn the post into a GET, whose success says nothing.
	client := http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	// A post that times out closes its connection only under HTTP/1. Under HTTP/2 the next would take the same dead one.
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, Protocols: new(http.Protocols), IdleConnTimeout: postTimeout}
	transport.Protocols.SetHTTP1(true)
	client.Transport = transport
	return &Webhook{Client: client, url: u.String(), token: strings.TrimSpace(token)}, nil
}

func (w *Webhook) post(ctx context.Context, records []Record) error {
	body, err := json.Marshal(Message{records})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, postTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	if w.token != "" {
		request.Header.Set("Authorization", "Bearer "+w.token)
	}
	answer, err := w.Client.Do(request)
	if err != nil {
		return errors.Unwrap(err) // without the URL, which may hold a secret
	}
	defer answer.Body.Close()
	_, _ = io.CopyN(io.Discard, answer.Body, maxAnswer) // the status is enough
	if answer.StatusCode/100 != 2 {
		return statusError(answer.StatusCode)
	}
	return nil
}

type statusError int

func (e statusError) Error() string {
	return fmt.Sprintf("it answered %d %s", int(e), http.StatusText(int(e)))
}

// isOutage reports whether a post has failed for a reason that cannot be its events. An app that crashes on one
// may well close the connection, or hang.
func isOutage(err error) bool {
	switch status, _ := errors.AsType[statusError](err); status {
	case http.StatusUnauthorized, http.StatusProxyAuthRequired, http.StatusTooManyRequests, http.StatusServiceUnavailable:
		return true
	case 0:
		failed, ok := errors.AsType[*net.OpError](err)
		_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
		return untrusted || ok && (failed.Op == "dial" || failed.Op == "proxyconnect")
	default:
		return status < http.StatusBadRequest
	}
}
