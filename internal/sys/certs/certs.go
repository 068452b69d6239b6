// Package certs provides the certificates of the S3 port: it serves a pair of files and follows their renewal,
// makes a pair for loopback, and reads the authorities that a client trusts.
package certs

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"
)

const checkEvery = time.Second

// Files is a certificate chain and its private key, both in PEM.
type Files struct{ Cert, Key string }

type contents struct{ cert, key []byte }

func (f Files) read() (c contents, err error) {
	var keyErr error
	c.cert, err = readText(f.Cert)
	c.key, keyErr = readText(f.Key)
	return c, errors.Join(err, keyErr)
}

func readText(path string) ([]byte, error) {
	b, err := os.ReadFile(path)
	return bytes.TrimPrefix(b, []byte("\ufeff")), err
}

// Served is the newest usable pair that its files have held.
type Served struct {
	files   Files
	seen    contents // what the files held when they were last looked at
	current atomic.Pointer[tls.Certificate]
}

// Load reads the files once.
func Load(f Files) (*Served, error) {
	s := &Served{files: f}
	var err error
	if s.seen, err = f.read(); err != nil {
		return nil, err
	}
	return s, s.adopt()
}

func (s *Served) adopt() error {
	pair, err := tls.X509KeyPair(s.seen.cert, s.seen.key)
	if err != nil {
		return fmt.Errorf("%s and %s are not a certificate and its key in PEM: %w", s.files.Cert, s.files.Key, err)
	}
	s.current.Store(&pair)
	return nil
}

// Follow takes up renewed files until ctx ends. It compares contents, since tools renew by writing in place, renaming
// or swapping a link, and may keep the times. Files that are missing or half renewed leave the last pair in service.
func (s *Served) Follow(ctx context.Context, log *slog.Logger) {
	for tick := time.Tick(checkEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		now, err := s.files.read()
		if bytes.Equal(now.cert, s.seen.cert) && bytes.Equal(now.key, s.seen.key) {
			continue
		}
		s.seen = now
		if err == nil {
			err = s.adopt()
		}
		if err != nil {
			log.Warn("keeping the old certificate", "error", err)
		} else {
			log.Info("serving a new certificate", "expires", s.current.Load().Leaf.NotAfter)
		}
	}
}

// TLS returns a server's config. Connections that are open keep the certificate that they began with.
func (s *Served) TLS() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS12, NextProtos: []string{"http/1.1"},
		// Small first records help a page to render. For files they only add system calls.
		DynamicRecordSizingDisabled: true,
		GetCertificate:              func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return s.current.Load(), nil },
	}
}

// Trust returns a client's config that trusts only the authorities in a PEM file. For no file it returns nil,
// which stands for the system's authorities.
func Trust(caFile string) (*tls.Config, error) {
	if caFile == "" {
		return nil, nil
	}
	text, err := readText(caFile)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no certificate in PEM", caFile)
	}
	return &tls.Config{RootCAs: roots, DynamicRecordSizingDisabled: true}, nil
}
