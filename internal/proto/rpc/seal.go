package rpc

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"

	"baton.example/baton/internal/sys/assert"
)

// This file is the one exception to leaving encryption to TLS, whose records cost two copies of every byte.
// journal/sealed-frames.md has what it gains.

const (
	// sealedProtocol is offered through ALPN, so the handshake authenticates the choice.
	sealedProtocol = "baton-sealed/1"
	// Each direction has a secret of its own, so a frame that is reflected does not open.
	fromClient = "EXPORTER-baton-sealed/1 client"
	fromServer = "EXPORTER-baton-sealed/1 server"

	keyBytes, nonceBytes, tagBytes = 16, 12, 16

	// A key is renewed once it has sealed keyLife bytes, where each part counts partWear more than its length.
	// That is at most 2^22 parts and about 2^26 blocks. TLS 1.3 allows 2^24.5 records and 2^34.5 blocks.
	keyLife, partWear = 1 << 30, 1 << 8
)

var errForged = errors.New("a frame was altered, repeated or lost on its way")

// sealer protects one direction of one connection with AES-128-GCM. The sender and the receiver each have one, and
// they stay in step: the nonce counts the parts and is never sent. So a part opens only in its own place in the stream.
//
// A nil sealer passes bytes unchanged, for frames that travel inside TLS.
type sealer struct {
	secret []byte // from which the next key comes
	aead   cipher.AEAD
	parts  uint64 // it goes on across keys
	wear   int
	nonce  [nonceBytes]byte
}

// exportSealer derives a sealer from a finished handshake, whose secrets no other connection has.
func exportSealer(state *tls.ConnectionState, direction string) (*sealer, error) {
	secret, err := state.ExportKeyingMaterial(direction, nil, sha256.Size)
	if err != nil {
		return nil, err
	}
	return newSealer(secret), nil
}

func newSealer(secret []byte) *sealer {
	s := &sealer{secret: secret}
	s.renew()
	return s
}

// renew takes the next key, and forgets the secret that led to the earlier ones, as TLS's KeyUpdate does.
func (s *sealer) renew() {
	derived, err := hkdf.Expand(sha256.New, s.secret, "key and next secret", keyBytes+sha256.Size)
	assert.True(err == nil, "HKDF yields 48 bytes")
	block, err := aes.NewCipher(derived[:keyBytes])
	assert.True(err == nil, "AES takes a key of 16 bytes")
	s.aead, err = cipher.NewGCM(block)
	assert.True(err == nil, "GCM takes AES")
	clear(s.secret)
	s.secret, s.wear = derived[keyBytes:], 0
}

// advance readies the key and the nonce for the next part, which has n bytes.
func (s *sealer) advance(n int) {
	if s.wear >= keyLife {
		s.renew()
	}
	s.wear += n + partWear
	s.parts++
	binary.BigEndian.PutUint64(s.nonce[nonceBytes-8:], s.parts)
}

// sealedLen returns how long a part of n bytes is on the wire.
func (s *sealer) sealedLen(n int) int {
	if s == nil || n == 0 {
		return n
	}
	return n + tagBytes
}

// seal appends a part to b. The part lies apart from b's spare capacity, or at its very start.
func (s *sealer) seal(b, part []byte) []byte {
	if s == nil || len(part) == 0 {
		return append(b, part...)
	}
	s.advance(len(part))
	return s.aead.Seal(b, s.nonce[:], part, nil)
}

// open decrypts a part that is not empty, in place. After an error the connection must end.
func (s *sealer) open(sealed []byte) error {
	if s == nil {
		return nil
	}
	s.advance(len(sealed) - tagBytes)
	if _, err := s.aead.Open(sealed[:0], s.nonce[:], sealed, nil); err != nil {
		return errForged
	}
	return nil
}
