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

// MayFollow reports whether c can be a later version of earlier. It looks further back than Contradicts, at what never changes.
func (c *Config) MayFollow(earlier *Config) bool {
	for b := range earlier.Buckets() {
		if now := c.Bucket(b.ID); now != nil && now.Created != b.Created {
			return false
		}
	}
	return !c.Contradicts(earlier.Version, earlier.Hash) && (earlier.Cluster.IsZero() || earlier.Cluster == c.Cluster)
}
