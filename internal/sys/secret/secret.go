// Package secret holds a cluster's one secret, and derives every credential from it.
package secret

import (
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
)

const (
	minLength   = 32
	minDistinct = 8
	maxFileSize = 4096
	// salt carries the version of the derivation. Changing it changes every credential of every cluster.
	salt = "baton secret 1"
)

// Secret is a cluster's secret. The zero Secret is not usable.
type Secret struct {
	// text is a function so that no way of printing a Secret, or a struct around it, can show it.
	text func() string
}

// Generate returns a new secret of 256 random bits.
func Generate() Secret {
	var b [32]byte
	_, _ = rand.Read(b[:]) // never fails
	return Secret{func() string { return hex.EncodeToString(b[:]) }}
}

// Parse reads a secret: one word of printable ASCII. It ignores a byte-order mark and blanks around the word.
func Parse(text string) (Secret, error) {
	text = strings.TrimSpace(strings.TrimPrefix(text, "\ufeff"))
	if strings.ContainsFunc(text, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return Secret{}, errors.New("the secret must be one word of printable ASCII, saved as ASCII or UTF-8")
	}
	if distinct := slices.Compact(slices.Sorted(slices.Values([]byte(text)))); len(text) < minLength || len(distinct) < minDistinct {
		return Secret{}, fmt.Errorf("the secret is too weak: it needs at least %d random characters, such as `openssl rand -hex 32` prints", minLength)
	}
	return Secret{func() string { return text }}, nil
}

// Load reads a secret from a file, which must be closed to other users.
func Load(path string) (Secret, error) {
	text, err := readPrivate(path)
	if err != nil {
		return Secret{}, fmt.Errorf("secret file: %w", err)
	}
	s, err := Parse(text)
	if err != nil {
		return Secret{}, fmt.Errorf("secret file %s: %w", path, err)
	}
	return s, nil
}

func readPrivate(path string) (string, error) {
	f, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer f.Close()
	b, err := io.ReadAll(io.LimitReader(f, maxFileSize+1))
	if err != nil {
		return "", err
	}
	info, err := f.Stat()
	switch {
	case err != nil:
		return "", err
	case info.Mode().Perm()&0o007 != 0:
		return "", fmt.Errorf("%s is open to every user: run chmod 600 on it", path)
	case len(b) > maxFileSize:
		return "", fmt.Errorf("%s is longer than %d bytes", path, maxFileSize)
	}
	return string(b), nil
}

// Reveal returns the secret as the text of a file that Load reads.
func (s Secret) Reveal() []byte { return []byte(s.text() + "\n") }

// Key returns 32 bytes that tell nothing about the secret, or about the key for another purpose.
func (s Secret) Key(purpose string) []byte { return s.derive("key " + purpose) }

// S3Credentials returns the root access key and secret key.
func (s Secret) S3Credentials() (access, secretKey string) {
	return "BATON" + base32.StdEncoding.EncodeToString(s.derive("s3 access key"))[:15],
		hex.EncodeToString(s.derive("s3 secret key"))[:40]
}

// ConsolePassword returns the password of the web console.
func (s Secret) ConsolePassword() string {
	return hex.EncodeToString(s.derive("console password")[:16])
}

// S3SecretKey returns the secret key of an access key other than the root's.
func (s Secret) S3SecretKey(accessKey string) string {
	return hex.EncodeToString(s.derive("s3 secret key of " + accessKey))[:40]
}

func (s Secret) derive(label string) []byte {
	return must(hkdf.Key(sha256.New, []byte(s.text()), []byte(salt), label, 32))
}

// must is for calls whose arguments are fixed by this package, so that an error is a bug.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
