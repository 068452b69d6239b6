package sealed

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"slices"

	"baton.example/baton/internal/sys/assert"
)

// A checkpoint holds the names of files, so it is encrypted. While the cluster's secret is being rotated, some servers
// have only one of the two keys. So the content has a key of its own, which is wrapped once for each:
//
//	count u8 | salt | count wrapped keys | content
const (
	saltBytes       = 16
	contentKeyBytes = 32
	wrappedBytes    = contentKeyBytes + 28 // with GCM's nonce and tag
)

// Encrypt returns what only a holder of one of the keys can read, and only for the same scope.
func (k Keys) Encrypt(scope, content []byte) []byte {
	random := make([]byte, saltBytes+contentKeyBytes)
	_, _ = rand.Read(random) // it never fails
	salt, own := random[:saltBytes], random[saltBytes:]
	text := append([]byte{byte(len(k))}, salt...)
	for _, key := range k {
		text = cipherOf(key, salt).Seal(text, nil, own, nil)
	}
	return cipherOf(own, salt).Seal(text, nil, content, scope)
}

// Decrypt undoes Encrypt.
func (k Keys) Decrypt(scope, text []byte) ([]byte, bool) {
	if len(text) == 0 || len(text) < 1+saltBytes+int(text[0])*wrappedBytes {
		return nil, false
	}
	salt, rest, split := text[1:1+saltBytes], text[1+saltBytes:], int(text[0])*wrappedBytes
	for wrapped := range slices.Chunk(rest[:split], wrappedBytes) {
		for _, key := range k {
			if own, err := cipherOf(key, salt).Open(nil, nil, wrapped, nil); err == nil {
				content, err := cipherOf(own, salt).Open(nil, nil, rest[split:], scope)
				return content, err == nil
			}
		}
	}
	return nil, false
}

func cipherOf(secret, salt []byte) cipher.AEAD {
	key, err := hkdf.Key(sha256.New, secret, salt, "baton checkpoint", contentKeyBytes)
	assert.True(err == nil, "HKDF gives 32 bytes")
	block, err := aes.NewCipher(key)
	assert.True(err == nil, "AES takes 32 bytes")
	gcm, err := cipher.NewGCMWithRandomNonce(block)
	assert.True(err == nil, "GCM takes AES")
	return gcm
}
