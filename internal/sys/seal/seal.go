// Package seal encrypts what is written to a disk. Everything that is written gets a key of its own, so no offset,
// counter, restart or restored disk can repeat a nonce.
package seal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"sync"
)

const (
	// KeySize is the size of every key.
	KeySize = 32
	// Overhead is what Seal adds.
	Overhead = saltSize + tagSize

	saltSize, tagSize, nonceSize, idSize = 24, 16, 12, 8
)

// ErrBroken means that bytes were not sealed under this key for this use, or have changed since.
var ErrBroken = errors.New("the sealed bytes do not open")

// Use names what a key is derived for, so that sealed bytes of one kind cannot pass for another.
type Use string

// Key seals small things with AES-256-GCM.
type Key struct {
	// material is a function so that no way of printing a Key can show it.
	material func() []byte
	random   io.Reader
	// macs has HMACs under the material. Making one is a third of the cost of a small seal.
	macs func() *sync.Pool
}

// NewKey takes uniformly random material. Outside a simulation, random is crypto/rand.Reader.
func NewKey(material [KeySize]byte, random io.Reader) *Key {
	macs := &sync.Pool{New: func() any { return hmac.New(sha256.New, material[:]) }}
	return &Key{func() []byte { return material[:] }, random, func() *sync.Pool { return macs }}
}

// Generate returns a new key, with the same source of randomness as k.
func (k *Key) Generate() *Key { return NewKey(NewStream(k.random), k.random) }

// ID names the key, and reveals nothing of it.
func (k *Key) ID() string { return hex.EncodeToString(k.derive(nil, "id")[:idSize]) }

// Seal returns a random salt, and plain encrypted under the key that the salt gives. It leaves plain as it is.
func (k *Key) Seal(use Use, plain []byte) []byte {
	salt := make([]byte, saltSize, len(plain)+Overhead)
	must(io.ReadFull(k.random, salt))
	return k.once(use, salt).Seal(salt, make([]byte, nonceSize), plain, nil)
}

// Open undoes Seal, or fails with ErrBroken.
func (k *Key) Open(use Use, sealed []byte) ([]byte, error) {
	if len(sealed) < Overhead {
		return nil, ErrBroken
	}
	plain, err := k.once(use, sealed[:saltSize]).Open(nil, make([]byte, nonceSize), sealed[saltSize:], nil)
	if err != nil {
		return nil, ErrBroken
	}
	return plain, nil
}

const useWrap Use = "wrap"

// Wrap is a key that has been sealed under another.
type Wrap [KeySize + Overhead]byte

// Wrap seals inner under k.
func (k *Key) Wrap(inner *Key) Wrap { return Wrap(k.Seal(useWrap, inner.material())) }

// Unwrap returns nil unless k made the wrap.
func (k *Key) Unwrap(w Wrap) *Key {
	material, err := k.Open(useWrap, w[:])
	if err != nil {
		return nil
	}
	return NewKey([KeySize]byte(material), k.random)
}

// once returns a cipher for one message, whose nonce may therefore be zero.
func (k *Key) once(use Use, salt []byte) cipher.AEAD {
	return must(cipher.NewGCM(must(aes.NewCipher(k.derive(salt, use)))))
}

// derive is HKDF-Expand for one block, whose info is the salt and the use.
func (k *Key) derive(salt []byte, use Use) []byte {
	mac := k.macs().Get().(hash.Hash)
	defer k.macs().Put(mac)
	info := append(append(make([]byte, 0, 2*KeySize), salt...), use...)
	mac.Reset()
	must(mac.Write(append(info, 1)))
	return mac.Sum(info[:0])
}

// must is for calls whose arguments are fixed by this package, so that an error is a bug.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
