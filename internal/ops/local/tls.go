package local

import (
	"path/filepath"

	"baton.example/baton/internal/sys/certs"
)

// CertFiles returns the pair that the servers of a cluster with TLS in dir serve.
func CertFiles(dir string) certs.Files {
	return certs.Files{Cert: filepath.Join(dir, "cert.pem"), Key: filepath.Join(dir, "key.pem")}
}

// useTLS moves the servers' S3 ports to TLS.
func (c *Cluster) useTLS(dir string) {
	c.CAFile = filepath.Join(dir, "ca.pem")
	for i := range c.Servers {
		c.Servers[i].useTLS(CertFiles(dir))
	}
}

// issueCertificates keeps those of an earlier run, which clients may trust.
func (c *Cluster) issueCertificates(dir string) error {
	if c.CAFile == "" || exists(c.CAFile) {
		return nil
	}
	return certs.IssueLoopback(CertFiles(dir), c.CAFile)
}
