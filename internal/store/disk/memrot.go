package disk

import "bytes"

// RotIn is Rot for a bit in each file that has some synced bytes. It reports whether any file has them.
func (m *Mem) RotIn(content []byte) (found bool) {
	m.eachFolder(func(folder *Mem) {
		for _, n := range folder.names {
			if at := bytes.Index(n.synced[:n.syncedLen()], content); at >= 0 {
				n.synced[at] ^= 1
				n.cached[at] ^= 1
				found = true
			}
		}
	})
	return found
}
