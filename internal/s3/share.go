package s3

import (
	"errors"
	"net/http"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/mux"
	"baton.example/baton/internal/s3/ext"
	"baton.example/baton/internal/s3/transport"
)

// asksToShare reports whether a request is part of a gateway's handshake (rule G1). One that a gateway only passes on
// is not, or a client could take over the gateway's connection.
func asksToShare(r *http.Request) bool {
	return r.URL.Path == mux.Path && r.Method == http.MethodGet && r.ContentLength == 0 &&
		r.Header.Get("Upgrade") == mux.Protocol && r.Header[extension.ViaHeader] == nil
}

// share answers either request of the handshake. The connection stays under the limits on strangers until the gateway
// has proved its key.
func (q *request) share() {
	cfg := q.Backend.Config()
	cluster := ext.ClusterName(cfg)
	switch {
	case cfg.Format < format.Seven || q.stopping() || q.replaced():
		q.WriteHeader(http.StatusOK) // as an older server does
	case q.R.Header[mux.ProofHeader] == nil:
		q.Set(mux.ChallengeHeader, q.NewChallenge())
		q.Set(extension.ClusterHeader, cluster)
		q.WriteHeader(http.StatusOK)
	default:
		q.shareWithGateway(cluster)
	}
}

func (q *request) shareWithGateway(cluster string) {
	accessKey, trusted := q.auth.CheckProof(&q.Exchange, cluster)
	if trusted == nil {
		q.WriteHeader(http.StatusForbidden)
		return
	}
	passes := &ext.Passes{Keys: q.keys, Cluster: cluster, Gateway: accessKey, Now: q.Now, Holder: q.Holder}
	gateway := transport.Sharer{AccessKey: accessKey, Trusted: trusted, Replaced: q.replaced, Passes: passes}
	if q.Pushes != nil {
		gateway.Push = q.Pushes.NewInlet().Receive
	}
	err := q.Share(gateway)
	if errors.Is(err, mux.ErrUntrusted) || errors.Is(err, mux.ErrMalformed) {
		q.Log.Warn("closed a gateway's shared connection", "gateway", accessKey, "from", q.R.RemoteAddr, "error", err)
	}
}

func (h *handler) replaced() bool { return h.Refusal != nil && h.Refusal() != nil }
