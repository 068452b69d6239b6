package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"time"

	"baton.example/baton/internal/sys/durable"
)

const (
	// LoopbackDomain has buckets under it in a loopback certificate. Clients refuse a wildcard straight under localhost.
	LoopbackDomain = "s3.localhost"
	loopbackYears  = 10
)

// IssueLoopback writes a pair for this machine's loopback names, and the authority that signed it. The authority's own
// key is thrown away, so whoever trusts it trusts nothing else.
func IssueLoopback(f Files, caFile string) error {
	caKey, caErr := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err := errors.Join(caErr, err); err != nil {
		return err
	}
	from, until := time.Now().AddDate(0, 0, -1), time.Now().AddDate(loopbackYears, 0, 0)
	caDER, err := selfSign(caKey, from, until)
	if err != nil {
		return err
	}
	ca, err := x509.ParseCertificate(caDER)
	if err != nil {
		return err
	}
	certDER, certErr := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject: pkix.Name{CommonName: "localhost"}, NotBefore: from, NotAfter: until,
		DNSNames: []string{"localhost", LoopbackDomain, "*." + LoopbackDomain}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}, ca, key.Public(), caKey)
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(certErr, err); err != nil {
		return err
	}
	// The authority comes last: where it exists, the pair does too.
	if err := errors.Join(writePEM(f.Key, "PRIVATE KEY", keyDER), writePEM(f.Cert, "CERTIFICATE", certDER)); err != nil {
		return err
	}
	return writePEM(caFile, "CERTIFICATE", caDER)
}

func selfSign(key *ecdsa.PrivateKey, from, until time.Time) ([]byte, error) {
	ca := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Baton on loopback"}, NotBefore: from, NotAfter: until,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	return x509.CreateCertificate(rand.Reader, ca, ca, key.Public(), key)
}

func writePEM(path, kind string, der []byte) error {
	return durable.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}
