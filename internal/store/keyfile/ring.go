package keyfile

import (
	"crypto/rand"
	"slices"

	"baton.example/baton/internal/sys/seal"
	"baton.example/baton/internal/sys/secret"
)

// RingOf derives a key from each line of a secret file.
func RingOf(s secret.Secret, plain bool) Ring {
	keys := func(secrets []secret.Secret) (keys []*seal.Key) {
		for _, one := range secrets {
			keys = append(keys, seal.NewKey([seal.KeySize]byte(one.Key("encryption at rest")), rand.Reader))
		}
		return keys
	}
	return Ring{Active: keys(s.Active()), Retired: keys(s.Retired()), Plain: plain}
}

// Seal is for bytes that have no folder's key. Each active secret opens the result:
//
//	count u8 | wraps of a new key | plain, sealed under that key
func (r Ring) Seal(use seal.Use, plain []byte) []byte {
	key, sealed := r.Active[0].Generate(), []byte{byte(len(r.Active))}
	for _, active := range r.Active {
		wrap := active.Wrap(key)
		sealed = append(sealed, wrap[:]...)
	}
	return append(sealed, key.Seal(use, plain)...)
}

// Open undoes Seal. It fails with ErrWrongSecret or seal.ErrBroken.
func (r Ring) Open(use seal.Use, sealed []byte) ([]byte, error) {
	wraps, rest := cutWraps(sealed)
	if len(wraps) == 0 {
		return nil, seal.ErrBroken
	}
	key := r.unwrap(wraps)
	if key == nil {
		return nil, ErrWrongSecret
	}
	return key.Open(use, rest)
}

// IsCurrent reports whether each active secret opens what Seal returned, and no other secret does.
func (r Ring) IsCurrent(sealed []byte) bool {
	wraps, _ := cutWraps(sealed)
	return slices.EqualFunc(r.Active, wraps, func(k *seal.Key, w seal.Wrap) bool { return k.Unwrap(w) != nil })
}

// cutWraps reads a count and so many wraps. It returns nothing if b is too short.
func cutWraps(b []byte) (wraps []seal.Wrap, rest []byte) {
	if len(b) == 0 || len(b) <= int(b[0])*wrapSize {
		return nil, nil
	}
	end := 1 + int(b[0])*wrapSize
	for w := range slices.Chunk(b[1:end], wrapSize) {
		wraps = append(wraps, seal.Wrap(w))
	}
	return wraps, b[end:]
}
