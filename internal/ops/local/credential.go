package local

import (
	"errors"
	"path/filepath"

	"baton.example/baton/internal/sys/durable"
	"baton.example/baton/internal/sys/secret"
)

// Credential is a cluster file that has a token in place of the cluster's secret.
type Credential struct {
	Format  int    `json:"format"`
	Console string `json:"console"`
	Token   string `json:"token"`
	CAFile  string `json:"ca_file,omitempty"`
}

// NewCredential describes one.
func NewCredential(console, token, caFile string) *Credential {
	return &Credential{format, console, token, caFile}
}

// beside resolves a path that a cluster file holds.
func beside(clusterFile, path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(clusterFile), path)
}

// ReplaceSecret rewrites the secret file that a cluster file names, and then the credentials in the cluster file.
func ReplaceSecret(clusterFile string, next secret.Secret) error {
	var c Cluster
	if err := readJSON(clusterFile, &c); err != nil {
		return err
	}
	if c.SecretFile == "" {
		return errors.New("the cluster file names no secret_file")
	}
	secretFile := beside(clusterFile, c.SecretFile)
	if err := durable.WriteFile(secretFile, next.Reveal()); err != nil {
		return err
	}
	if err := c.takeSecret(secretFile, false); err != nil {
		return err
	}
	return writeJSON(clusterFile, &c)
}
