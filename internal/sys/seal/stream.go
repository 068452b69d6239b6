package seal

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"io"
)

// Stream is the key of one run of bytes, such as a piece, which is encrypted with AES-256-CTR and keeps its size.
// No offset may be encrypted with two contents. A Stream detects no change: its user checks the plain bytes.
type Stream [KeySize]byte

// NewStream draws a key.
func NewStream(random io.Reader) (s Stream) {
	must(io.ReadFull(random, s[:]))
	return s
}

// NewStream draws a key from the same source of randomness as k.
func (k *Key) NewStream() Stream { return NewStream(k.random) }

// XOR encrypts or decrypts src, which lies at an offset of the run. dst may be src itself.
func (s Stream) XOR(dst, src []byte, offset int64) {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	ctr := cipher.NewCTR(must(aes.NewCipher(s[:])), counter[:])
	ctr.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	ctr.XORKeyStream(dst, src)
}
