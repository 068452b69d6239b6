package local

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strconv"

	"baton.example/baton/internal/sys/certs"
	"baton.example/baton/internal/sys/durable"
	"baton.example/baton/internal/sys/secret"
)

const secretName = "secret"

func clusterPath(dir string) string { return filepath.Join(dir, "cluster.json") }

// Init writes the secret and the cluster file for a cluster that runs elsewhere, and returns their paths.
// It keeps a secret that dir already has, and the authority if caFile is empty. The two files can be moved together.
func Init(dir string, controls, endpoints []string, caFile string) (secretFile, clusterFile string, err error) {
	c := &Cluster{Format: format, SecretFile: secretName}
	for i, address := range controls {
		c.Controls = append(c.Controls, Process{Name: "c" + strconv.Itoa(i+1), Address: address})
	}
	for _, endpoint := range endpoints {
		if u, err := url.Parse(endpoint); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return "", "", fmt.Errorf("--endpoints: %q is not a URL like http://HOST:PORT", endpoint)
		}
		c.Servers = append(c.Servers, Process{Endpoint: endpoint})
	}
	if dir, err = filepath.Abs(dir); err != nil {
		return "", "", err
	}
	if exists(layoutPath(dir)) {
		return "", "", fmt.Errorf("%s belongs to baton up", dir)
	}
	if err := c.takeAuthority(caFile, clusterPath(dir)); err != nil {
		return "", "", fmt.Errorf("--ca-file: %w", err)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", "", err
	}
	secretFile, clusterFile = filepath.Join(dir, secretName), clusterPath(dir)
	if err := c.takeSecret(secretFile, !exists(clusterFile)); err != nil {
		return "", "", err
	}
	return secretFile, clusterFile, writeJSON(clusterFile, c)
}

func (c *Cluster) takeAuthority(caFile, clusterFile string) (err error) {
	if caFile == "" {
		var earlier Cluster
		_ = readJSON(clusterFile, &earlier) // Init also replaces a file that is missing or broken
		c.CAFile = earlier.CAFile
		return nil
	}
	if _, err := certs.Trust(caFile); err != nil {
		return err
	}
	c.CAFile, err = filepath.Abs(caFile)
	return err
}

// takeSecret sets the credentials. Only a new cluster gets a new secret: one that has lost its own must say so.
func (c *Cluster) takeSecret(path string, newCluster bool) error {
	if newCluster && !exists(path) {
		if err := durable.WriteFile(path, secret.Generate().Reveal()); err != nil {
			return err
		}
	}
	s, err := secret.Load(path)
	if err == nil {
		c.AccessKey, c.SecretKey = s.S3Credentials()
		c.ConsolePassword = s.ConsolePassword()
	}
	return err
}

// exists also reports true if the file cannot be examined, so that such a file is never overwritten.
func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
