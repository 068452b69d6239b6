package spool

import (
	"crypto/rand"
	"slices"

	"baton.example/baton/internal/sys/seal"
)

// keys encrypt a queue, and are only in memory. Each holds from its place up to the next one's.
type keys []key

type key struct {
	from   int64
	stream seal.Stream
}

// renew draws a key for the bytes from the queue's tail on.
func (k *keys) renew(tail int64) {
	*k = slices.DeleteFunc(*k, func(old key) bool { return old.from == tail })
	*k = append(*k, key{tail, seal.NewStream(rand.Reader)})
}

// xor encrypts or decrypts src, which lies at place.
func (k keys) xor(dst, src []byte, place int64) {
	for _, key := range slices.Backward(k) {
		if start := max(key.from-place, 0); start < int64(len(src)) {
			key.stream.XOR(dst[start:], src[start:], place+start)
			src = src[:start]
		}
	}
}
