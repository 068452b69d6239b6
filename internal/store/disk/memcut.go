package disk

// CutShort durably truncates one of this folder's files to a random length, and reports whether it has such a file.
func (m *Mem) CutShort(name string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.names[name]
	if n == nil || len(n.cached) == 0 {
		return false
	}
	size := m.rand.IntN(len(n.cached))
	n.cached, n.synced = n.cached[:size], n.synced[:min(size, len(n.synced))]
	n.forgetFalseHoles()
	return true
}

// Empty deletes all that this folder has. No process may have the disk.
func (m *Mem) Empty() {
	m.locked(func() { m.names, m.syncedNames, m.index = map[string]*inode{}, map[string]*inode{}, newMemIndexState() })
}
