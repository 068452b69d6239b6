// Package secret holds a cluster's secret, and derives every credential from it.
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
	salt        = "baton secret 1"
	retiredMark = "retired"
)

var errWeak = fmt.Errorf("the secret is too weak: it needs at least %d random characters, such as `openssl rand -hex 32` prints", minLength)

// Secret is the content of a cluster's secret file: one secret, or several once it has been rotated.
// What it derives comes from the oldest that is not retired, which every process knows throughout a rotation.
// The zero Secret is not usable.
type Secret struct {
	lines []line // oldest first
}

type line struct {
	// text is a function so that no way of printing a Secret, or a struct around it, can show it.
	text func() string
	// A retired secret gives no membership and no root credentials. It is kept for the access keys that derive from it.
	retired bool
}

// Generate returns a new secret of 256 random bits.
func Generate() Secret {
	var b [32]byte
	_, _ = rand.Read(b[:]) // never fails
	return Secret{[]line{{text: func() string { return hex.EncodeToString(b[:]) }}}}
}

// Parse reads a secret from each line: one word of printable ASCII, which the word "retired" may follow.
// It ignores a byte-order mark, blank lines and blanks around the words.
func Parse(content string) (s Secret, _ error) {
	for text := range strings.Lines(strings.TrimPrefix(content, "\ufeff")) {
		words := strings.Fields(text)
		if len(words) == 0 {
			continue
		}
		word, retired := words[0], len(words) == 2 && strings.EqualFold(words[1], retiredMark)
		switch distinct := slices.Compact(slices.Sorted(slices.Values([]byte(word)))); {
		case len(words) > 1 && !retired, strings.ContainsFunc(word, func(r rune) bool { return r <= ' ' || r > '~' }):
			return Secret{}, errors.New("the secret must be one word of printable ASCII, saved as ASCII or UTF-8")
		case len(word) < minLength || len(distinct) < minDistinct:
			return Secret{}, errWeak
		case slices.ContainsFunc(s.lines, func(l line) bool { return l.text() == word }):
			return Secret{}, errors.New("one word is there twice")
		}
		s.lines = append(s.lines, line{func() string { return word }, retired})
	}
	if len(s.lines) == 0 {
		return Secret{}, errWeak
	}
	if active := len(s.Active()); active < 1 || active > 2 {
		return Secret{}, fmt.Errorf("it has %d secrets that are not retired, and needs one, or two during a rotation", active)
	}
	return s, nil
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
func (s Secret) Reveal() (content []byte) {
	for _, l := range s.lines {
		content = append(content, l.text()...)
		if l.retired {
			content = append(content, " "+retiredMark...)
		}
		content = append(content, '\n')
	}
	return content
}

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
	oldest := s.lines[slices.IndexFunc(s.lines, func(l line) bool { return !l.retired })]
	return must(hkdf.Key(sha256.New, []byte(oldest.text()), []byte(salt), label, 32))
}

// must is for calls whose arguments are fixed by this package, so that an error is a bug.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
