package gateway

import (
	"net/http"
	"net/url"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/mux"
)

// upgrade asks the server of a new link to share it. If that fails, the link is kept for other requests, or closed.
func (l *link) upgrade(to *url.URL, accessKey, secretKey, cluster string) bool {
	_ = l.conn.SetDeadline(time.Now().Add(handshakeWait)) // if this fails, so does the write
	r := &http.Request{
		Method: http.MethodGet, URL: &url.URL{Host: to.Host, Path: mux.Path},
		Header: http.Header{"Connection": {"Upgrade"}, "Upgrade": {mux.Protocol}},
	}
	response := l.ask(r) //nolint:bodyclose // it has none
	if response != nil {
		challenge, named := response.Header.Get(mux.ChallengeHeader), response.Header.Get(extension.ClusterHeader)
		if challenge != "" && (cluster == "" || cluster == named) { // a server of another cluster gets no proof
			r.Header.Set(mux.ProofHeader, accessKey+" "+mux.Proof(secretKey, named, challenge, l.conn))
			response = l.ask(r) //nolint:bodyclose // it has none
		}
	}
	_ = l.conn.SetDeadline(time.Time{})
	switch {
	case response == nil:
		l.close()
	case response.StatusCode >= http.StatusOK:
		l.transport.putBack(l)
	case response.StatusCode == http.StatusSwitchingProtocols && r.Header[mux.ProofHeader] != nil:
		return true
	default:
		l.close()
	}
	return false
}

// ask returns nil unless a response has come, with no body, after which the link can go on.
func (l *link) ask(r *http.Request) *http.Response {
	if l.sendHead(r) != nil {
		return nil
	}
	response, err := http.ReadResponse(l.reader, r)
	if err != nil || response.ContentLength != 0 || response.Close || l.reader.Buffered() > 0 {
		return nil
	}
	return response
}
