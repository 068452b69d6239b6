package secret

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"math/big"
	"slices"
	"time"
)

// PeerName is the name in every process's certificate. Knowing the secret makes a peer; its address does not matter.
const PeerName = "peer.baton.invalid"

// TLS returns a config for both ends of a mutual TLS 1.3 connection, which only those can complete who share an active secret.
func (s Secret) TLS() *tls.Config {
	authorities, chain, key := s.certificates()
	roots := x509.NewCertPool()
	for _, ca := range authorities {
		roots.AddCert(ca)
	}
	// A peer with the same newest secret shows this very certificate, whose signature then needs no check.
	roots.AddCert(chain[0])
	own := tls.Certificate{PrivateKey: key, Leaf: chain[0]}
	for _, c := range chain {
		own.Certificate = append(own.Certificate, c.Raw)
	}
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{own},
		ServerName:                  PeerName,
		RootCAs:                     roots,
		ClientCAs:                   roots,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// StrictTLS is TLS for a client that also refuses a peer which has a newer secret. Such a peer's chain has a further link.
func (s Secret) StrictTLS() *tls.Config {
	config := s.TLS()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if !slices.ContainsFunc(state.VerifiedChains, func(chain []*x509.Certificate) bool { return len(chain) <= 2 }) {
			return errors.New("the peer has a newer secret")
		}
		return nil
	}
	return config
}

// PEM returns what TLS uses, for a library that takes it from files.
func (s Secret) PEM() (caCerts, peerChain, peerKey []byte) {
	authorities, chain, key := s.certificates()
	encode := func(certificates []*x509.Certificate) (text []byte) {
		for _, c := range certificates {
			text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.Raw})...)
		}
		return text
	}
	return encode(authorities), encode(chain), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))})
}

// certificates returns an authority for each active secret, and a chain that leads to every one of them: the newest
// signs the peer, and each older one signs the newest. So a process with two secrets can talk to one that has either.
func (s Secret) certificates() (authorities, chain []*x509.Certificate, peerKey ed25519.PrivateKey) {
	authority := &x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: "Baton cluster"},
		IsCA: true, BasicConstraintsValid: true, MaxPathLen: 1, KeyUsage: x509.KeyUsageCertSign,
	}
	sign := func(c *x509.Certificate, key, issuer ed25519.PrivateKey) *x509.Certificate {
		// Valid at any time that a clock can show, so that skew never stops a connection.
		c.NotBefore, c.NotAfter = time.Date(1950, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
		return must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, c, authority, key.Public(), issuer))))
	}
	newest, peerKey := ed25519.NewKeyFromSeed(s.Newest().derive("tls ca")), ed25519.NewKeyFromSeed(s.Newest().derive("tls peer"))
	chain = append(chain, sign(&x509.Certificate{
		SerialNumber: big.NewInt(2), Subject: pkix.Name{CommonName: PeerName}, DNSNames: []string{PeerName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, peerKey, newest))
	for _, active := range s.Active() {
		key := ed25519.NewKeyFromSeed(active.derive("tls ca"))
		authorities = append(authorities, sign(authority, key, key))
		if !key.Equal(newest) {
			chain = append(chain, sign(authority, newest, key))
		}
	}
	return authorities, chain, peerKey
}
