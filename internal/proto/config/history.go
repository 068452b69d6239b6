package config

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tinylib/msgp/msgp"
)

// KeptHashes is how many earlier versions a config can recognise.
const KeptHashes = 1 << 14

func (h Hash) short() uint64 { return binary.BigEndian.Uint64(h[:]) }

// Contradicts reports whether a config of version v with hash h provably lies outside c's history.
// It cannot tell for a later version, or for one more than KeptHashes back.
func (c *Config) Contradicts(v Version, h Hash) bool {
	if v == c.Version {
		return h != c.Hash
	}
	known, ok := c.recall(v)
	return ok && known != h.short()
}

// hashList has the short hashes of the versions just before a config's, oldest first. Its keys only keep that order.
type hashList struct{ tree[int, uint64] }

func (l *hashList) Msgsize() int { return msgp.ArrayHeaderSize + l.Len()*msgp.Uint64Size }

func (l *hashList) MarshalMsg(b []byte) ([]byte, error) { return appendNumbers(b, l.Values()), nil }

func (l *hashList) UnmarshalMsg(b []byte) ([]byte, error) {
	return readNumbers(b, func(short uint64) { l.items.Set(l.Len(), short) })
}

// recall returns the short hash of an earlier version, if the config still has it.
func (c *Config) recall(v Version) (short uint64, ok bool) {
	if v < c.Version && c.Version-v <= Version(c.earlier.Len()) {
		_, short, ok = c.earlier.items.GetAt(c.earlier.Len() - int(c.Version-v))
	}
	return short, ok
}

// succeed turns a copy of a config into the version that follows it by an encoded delta.
func (c *Config) succeed(delta []byte) {
	before := c.Hash
	c.Version, c.Hash = c.Version+1, sha256.Sum256(slices.Concat(before[:], delta))
	hashes := c.earlier.edit(c)
	last, _, _ := hashes.Max()
	hashes.Set(last+1, before.short())
	if hashes.Len() > KeptHashes {
		hashes.PopMin()
	}
}

// MayFollow reports whether c can be a later version of earlier. It looks further back than Contradicts, at what never changes.
func (c *Config) MayFollow(earlier *Config) bool {
	for b := range earlier.Buckets() {
		if now := c.Bucket(b.ID); now != nil && now.Created != b.Created {
			return false
		}
	}
	return !c.Contradicts(earlier.Version, earlier.Hash) && (earlier.Cluster.IsZero() || earlier.Cluster == c.Cluster)
}
