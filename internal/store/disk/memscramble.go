package disk

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// ScramblingPowerLoss is PowerLoss on a used device whose file system stores lengths before data. In about half of the
// files, bytes that were never synced then hold anything at all.
func (m *Mem) ScramblingPowerLoss() {
	m.eachFolder(func(folder *Mem) {
		for _, name := range slices.Sorted(maps.Keys(folder.names)) {
			if m.rand.IntN(2) == 0 {
				folder.names[name].scramble(m.rand)
			}
		}
		folder.losePower()
	})
}

// scramble settles each sector: what is unsynced in it is stored, or else replaced by noise.
func (n *inode) scramble(r *rand.Rand) {
	syncedLen := n.syncedLen()
	n.synced, n.dirty = resized(n.synced, len(n.cached)), nil
	for from := 0; from < len(n.cached); from += sector {
		to := min(from+sector, len(n.cached))
		if to <= syncedLen && string(n.cached[from:to]) == string(n.synced[from:to]) {
			continue
		}
		if n.holes[from/PageSize] || r.IntN(2) == 0 {
			n.store(extent{from, to})
			continue
		}
		for at := from; at < to; at++ {
			if at >= syncedLen || n.synced[at] != n.cached[at] {
				n.synced[at] = byte(r.Uint32())
			}
		}
	}
}
