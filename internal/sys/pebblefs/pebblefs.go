// Package pebblefs has what every Pebble database needs of its file system in order to outlast a power cut.
package pebblefs

import (
	"errors"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Created follows the creation of each file, and closes the file if it fails. It orders the steps by which Pebble
// changes its manifest. Pebble creates that, creates a marker that names it, and removes the old marker, all before it
// syncs the directory.
func Created(files vfs.FS, name string, file vfs.File) (vfs.File, error) {
	if !strings.Contains(files.PathBase(name), "MANIFEST-") {
		return file, nil
	}
	dir, _ := filepath.Split(name)
	if err := SyncDir(files, dir); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// SyncDir makes a directory's entries durable.
func SyncDir(files vfs.FS, path string) error {
	dir, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
