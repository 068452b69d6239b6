package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/identity"
	"baton.example/baton/internal/store/records"
)

// neverJoined reports whether no folder has a label, and no disk has had a piece. The records' folder is the first.
func neverJoined(folders []identity.Folder) bool {
	return !slices.ContainsFunc(folders, func(f identity.Folder) bool { return len(f.Content) > 0 }) &&
		!slices.ContainsFunc(folders[1:], func(f identity.Folder) bool { return !f.Unused })
}

// holdsNothing reports whether a store is known to have no entry, and no config or other value.
func holdsNothing(st *records.Store) bool {
	values, err := st.Values("")
	empty := err == nil && len(values) == 0
	err = st.Entries(record.Key{}, func(*record.Entry) bool {
		empty = false
		return false
	})
	return empty && err == nil
}

// emptyFolders keeps the folders themselves, which may be links or mount points.
func emptyFolders(folders []identity.Folder) error {
	for _, f := range folders {
		entries, err := os.ReadDir(f.Path)
		for _, e := range entries {
			err = errors.Join(err, os.RemoveAll(filepath.Join(f.Path, e.Name())))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
