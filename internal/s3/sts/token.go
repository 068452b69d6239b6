// Package sts has sessions: credentials that STS's AssumeRole derives from an access key, for some hours and perhaps for
// fewer files. A session is nothing but its token, which is signed and stored nowhere.
//
// A session has no rights of its own. Each of its calls is judged as one of its parent key, as that is now, and then by its Policy.
package sts

import (
	"crypto/hmac"
	"crypto/sha512"
	"encoding/base64"
	"encoding/hex"
	"strings"

	"baton.example/baton/client/shared/sigv4"
)

//go:generate go tool codecgen -file . -d "limit arrays:1024 maps:64"
//msgp:vartuple Session

// Session is what a token says.
type Session struct {
	Name    string
	Expires int64  // a Unix time
	Nonce   uint64 // so that no two sessions share credentials
	Policy  Policy
}

// Signer is the key under which one parent's tokens are signed. Not even the parent's holder knows it.
type Signer string

// A token is its parent's access key, a dot, and then a Session and its MAC in base64. The same digest gives the credentials.
const (
	macBytes, idBytes, secretBytes = 16, 13, 20

	accessKeyPrefix = "BS"
	// maxTokenBytes is more than any token has that Sign makes of a Call.
	maxTokenBytes = 4096
)

func (s Signer) derive(parent string, content []byte) (mac []byte, _ sigv4.Credentials) {
	h := hmac.New(sha512.New, []byte(s))
	h.Write([]byte("session of " + parent + "."))
	h.Write(content)
	sum := h.Sum(nil)
	mac, id, secret := sum[:macBytes], sum[macBytes:][:idBytes], sum[macBytes+idBytes:][:secretBytes]
	return mac, sigv4.Credentials{AccessKey: accessKeyPrefix + strings.ToUpper(hex.EncodeToString(id)), SecretKey: hex.EncodeToString(secret)}
}

// Sign returns a session's token, and the credentials that go with it.
func (s Signer) Sign(parent string, session *Session) (token string, _ sigv4.Credentials) {
	content, _ := session.MarshalMsg(nil) // strings and numbers always marshal
	mac, credentials := s.derive(parent, content)
	return parent + "." + base64.RawURLEncoding.EncodeToString(append(content, mac...)), credentials
}

// Open undoes Sign. It returns a nil Session for text that s has not signed, and decodes none of that.
func (s Signer) Open(token string) (_ *Session, none sigv4.Credentials) {
	parent, encoded, _ := strings.Cut(token, ".")
	if len(token) > maxTokenBytes || strings.ContainsAny(encoded, "\r\n") { // base64 would skip those
		return nil, none
	}
	signed, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
	if err != nil || len(signed) < macBytes {
		return nil, none
	}
	content, claimed := signed[:len(signed)-macBytes], signed[len(signed)-macBytes:]
	mac, credentials := s.derive(parent, content)
	if !hmac.Equal(mac, claimed) {
		return nil, none
	}
	session := new(Session)
	if _, err := session.UnmarshalMsg(content); err != nil {
		return nil, none
	}
	return session, credentials
}

// ParentOf returns the access key that a token seems to be from. It only picks the Signer, whose Open has the last word.
func ParentOf(token string) string {
	parent, _, _ := strings.Cut(token, ".")
	return parent
}

// IsAccessKey reports whether some text has the form of a session's access key.
func IsAccessKey(text string) bool {
	return len(text) == len(accessKeyPrefix)+2*idBytes && strings.HasPrefix(text, accessKeyPrefix)
}
