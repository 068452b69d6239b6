package records

import "baton.example/baton/internal/store/disk"

// Folder is where OpenDir keeps the store, within the directory that it is given.
const Folder = storeDir

// Files lets the server keep a small file of its own beside the store's.
func (s *Store) Files() disk.FS { return s.disk }
