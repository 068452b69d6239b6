package config

import "encoding/binary"

// KeptHashes is how many earlier versions a config can recognise.
const KeptHashes = 1 << 14

func (h Hash) short() uint64 { return binary.BigEndian.Uint64(h[:]) }

// Contradicts reports whether a config of version v with hash h provably lies outside c's history.
// It cannot tell for a later version, or for one more than KeptHashes back.
func (c *Config) Contradicts(v Version, h Hash) bool {
	if v == c.Version {
		return h != c.Hash
	}
	known, ok := c.earlier.Get(v)
	return ok && known != h.short()
}

// succeed notes that c follows before.
func (c *Config) succeed(before *Config) {
	c.earlier = *before.earlier.Copy()
	c.earlier.Set(before.Version, before.Hash.short())
	if c.earlier.Len() > KeptHashes {
		c.earlier.PopMin()
	}
}
