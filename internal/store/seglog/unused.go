package seglog

import (
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/store/disk"
)

// RemoveUnused removes a segment that a crash left before any frame was written to it, if there is such a file.
// It may never have been synced, and so may hold any bytes at all. Only a frame of its own, or a later segment, proves that
// it was used. That is corruption: the caller knows of nothing that leads to it.
func RemoveUnused(files disk.FS, log string, segment uint32) error {
	name := FileName(log, segment)
	names, err := files.List()
	if err != nil {
		return err
	}
	used := slices.ContainsFunc(names, func(other string) bool {
		otherLog, number, ok := ParseFileName(other)
		return ok && otherLog == log && number > segment
	})
	if !used {
		used, err = hasFrame(files, log, segment)
	}
	switch {
	case used:
		return fmt.Errorf("%w: nothing leads to %s", disk.ErrCorrupt, name)
	case err != nil || !slices.Contains(names, name):
		return err
	}
	return files.Remove(name)
}

// hasFrame reports whether a segment has a sound header, and anywhere a frame's header under that salt.
func hasFrame(files disk.FS, log string, segment uint32) (bool, error) {
	r, err := OpenReader(files, log, segment)
	if errors.Is(err, disk.ErrCorrupt) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	found, err := r.wasSynced(HeaderSize - 1)
	return found, errors.Join(err, r.Close())
}
