package ledger

import (
	"cmp"
	"fmt"

	"baton.example/baton/internal/proto/config"
)

// epoch numbers the etcd clusters that have carried the config, from 1.
type epoch uint64

// firstEpochAt returns the least number for an epoch that is founded at a version when archives have been lost. Their promises
// are lost with them, and an absent member may return with one. This outranks all that were made after an earlier such founding.
func firstEpochAt(v config.Version) epoch { return epoch(v) * 1_000_000 }

// history is a config as a snapshot and the deltas that follow it. Its slices are only ever appended to.
type history struct {
	Epoch    epoch    // in which it was last written; 0 for the history of an empty directory
	Members  []string // of that epoch
	Base     config.Version
	Snapshot []byte // of Base; empty if that is 0
	Deltas   [][]byte
}

func (h history) version() config.Version { return h.Base + config.Version(len(h.Deltas)) }

// rank orders histories. A later epoch wins over a longer tail, because that tail cannot have been released.
type rank struct {
	Epoch   epoch
	Version config.Version
}

func (h history) rank() rank { return rank{h.Epoch, h.version()} }

func (r rank) compare(other rank) int {
	return cmp.Or(cmp.Compare(r.Epoch, other.Epoch), cmp.Compare(r.Version, other.Version))
}

// cluster returns zero for a history that has no id yet, or that this program cannot read.
func (h history) cluster() config.ClusterID {
	if c, _, err := h.replay(); err == nil {
		return c.Cluster
	}
	return config.ClusterID{}
}

// replay returns the config at the end of h, and the hash of each version from Base on.
func (h history) replay() (c *config.Config, hashes []config.Hash, err error) {
	c = &config.Config{}
	if h.Base > 0 {
		if c, err = config.Decode(h.Snapshot); err != nil {
			return nil, nil, err
		}
		if c.Version != h.Base {
			return nil, nil, fmt.Errorf("the snapshot of version %d holds version %d", h.Base, c.Version)
		}
	}
	hashes = append(hashes, c.Hash)
	for _, delta := range h.Deltas {
		if c, _, err = c.Apply(delta); err != nil {
			return nil, nil, err
		}
		hashes = append(hashes, c.Hash)
	}
	return c, hashes, nil
}

// advance brings c, an earlier config of h, as near to a version as h goes. It stops at what this program cannot read,
// which ends the member as soon as its service reads it.
func (h history) advance(c *config.Config, to config.Version) *config.Config {
	if c.Version < h.Base {
		base, err := config.Decode(h.Snapshot)
		if err != nil {
			return c
		}
		c = base
	}
	for c.Version < min(to, h.version()) {
		next, _, err := c.Apply(h.Deltas[c.Version-h.Base])
		if err != nil {
			break
		}
		c = next
	}
	return c
}
