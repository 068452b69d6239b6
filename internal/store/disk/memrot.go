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

// FailReadsOf has reads of some bytes fail with ErrIO, in each file that has them, until they are written again or mend is called.
func (m *Mem) FailReadsOf(content []byte) (mend func()) {
	var marked []*inode
	m.eachFolder(func(folder *Mem) {
		for _, n := range folder.names {
			if at := bytes.Index(n.cached, content); at >= 0 {
				n.bad, marked = append(n.bad, at), append(marked, n)
			}
		}
	})
	return func() {
		for _, n := range marked {
			n.bad = nil
		}
	}
}
