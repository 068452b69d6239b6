package mux

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"net"
)

// A handshake is two GETs of Path on one connection, each with the header Upgrade: Protocol. The answer to the first
// has a ChallengeHeader. The second has a ProofHeader, and is answered with 101.
const (
	// Path is that of a health check, so an older server answers 200, and logs nothing.
	Path = "/-/live"
	// Protocol changes with the frames.
	Protocol = "baton-mux/1"
	// ChallengeHeader is random, and good for one proof on its connection.
	ChallengeHeader = "Baton-Challenge"
	// ProofHeader has the gateway's access key, a space, and its Proof.
	ProofHeader = "Baton-Proof"
)

// Proof shows that the maker of a connection has a key's secret, and means to reach a cluster.
// With TLS it covers the session too, so that a server which is given a proof cannot pass it on to another.
func Proof(secretKey, cluster, challenge string, conn net.Conn) string {
	var session []byte
	if secure, ok := conn.(*tls.Conn); ok {
		state := secure.ConnectionState()
		session, _ = state.ExportKeyingMaterial("EXPORTER-"+Protocol, nil, sha256.Size) // Go's two ends always can
	}
	mac := hmac.New(sha256.New, []byte(ProofHeader+secretKey))
	mac.Write(append(appendText(appendText(nil, cluster), challenge), session...))
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}
