package events

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAPostThatGetsNoAnswerGivesUpItsConnection(t *testing.T) {
	first, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	callers := make(chan string, 2)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		callers <- r.RemoteAddr
		if first.Err() == nil {
			giveUp()
			<-r.Context().Done()
		}
	}))
	server.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	hook, err := NewWebhook(server.URL, "")
	if err != nil {
		t.Fatal(err)
	}
	transport := cmp.Or(hook.Client.Transport, http.DefaultTransport).(*http.Transport).Clone()
	defer transport.CloseIdleConnections()
	transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	transport.TLSClientConfig.RootCAs.AddCert(server.Certificate())
	hook.Client.Transport = transport
	if hook.post(first, nil) == nil {
		t.Fatal("the first post has succeeded")
	}
	if err := hook.post(t.Context(), nil); err != nil {
		t.Fatal(err)
	}
	if silent, next := <-callers, <-callers; silent == next {
		t.Error("the second post has taken the connection that gave no answer")
	}
}
