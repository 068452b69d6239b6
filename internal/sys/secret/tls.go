package secret

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"math/big"
	"time"
)

// PeerName is the name in every process's certificate. Knowing the secret makes a peer; its address does not matter.
const PeerName = "peer.baton.invalid"

// TLS returns a config for both ends of a mutual TLS 1.3 connection, which only holders of the secret can complete.
func (s Secret) TLS() *tls.Config {
	ca, peer, key := s.certificates()
	roots := x509.NewCertPool()
	roots.AddCert(ca)
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{peer.Raw}, PrivateKey: key, Leaf: peer}},
		ServerName:                  PeerName,
		RootCAs:                     roots,
		ClientCAs:                   roots,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// PEM returns what TLS uses, for a library that takes it from files.
func (s Secret) PEM() (caCert, peerCert, peerKey []byte) {
	ca, peer, key := s.certificates()
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: ca.Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: peer.Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))})
}

func (s Secret) certificates() (ca, peer *x509.Certificate, peerKey ed25519.PrivateKey) {
	caKey, peerKey := ed25519.NewKeyFromSeed(s.derive("tls ca")), ed25519.NewKeyFromSeed(s.derive("tls peer"))
	sign := func(c, issuer *x509.Certificate, key ed25519.PrivateKey) *x509.Certificate {
		// Valid at any time that a clock can show, so that skew never stops a connection.
		c.NotBefore, c.NotAfter = time.Date(1950, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
		return must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, c, issuer, key.Public(), caKey))))
	}
	ca = &x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: "Baton cluster"},
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	ca = sign(ca, ca, caKey)
	peer = sign(&x509.Certificate{
		SerialNumber: big.NewInt(2), Subject: pkix.Name{CommonName: PeerName}, DNSNames: []string{PeerName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, ca, peerKey)
	return ca, peer, peerKey
}
