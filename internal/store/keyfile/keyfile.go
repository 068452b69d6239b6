// Package keyfile keeps a folder's key, wrapped under each of the cluster's secrets.
//
// The file "key" has two copies of the wraps. An empty file, the marker, has the key's id in its name. The marker tells
// an encrypted folder that has lost its key from a plain one, and the folder's own key from another's. A store would
// take bytes that it read under the wrong key for rot, and erase them.
package keyfile

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/seal"
)

// FileName is the file that has the wraps.
const FileName = "key"

const markerPrefix = "encrypted-"

var (
	// ErrWrongSecret means that the folder's key is sound, and that no secret opens it.
	ErrWrongSecret = errors.New("the folder is encrypted under a secret that is not in the secret file")
	// ErrKeyLost means that an encrypted folder has data, and not its key.
	ErrKeyLost = errors.New(`the folder is encrypted, and its file "key" is missing, damaged or another folder's`)
)

// Ring has a key for each of the cluster's secrets. At least one is active.
type Ring struct {
	Active, Retired []*seal.Key
	// Plain leaves a new folder unencrypted.
	Plain bool
}

// Unlock returns a folder's key, or nil if the folder is plain. It comes before the store's first write, under the
// folder's lock. used says whether the store has written anything there before.
// With ErrWrongSecret or ErrKeyLost, nothing has been changed.
func Unlock(dir disk.FS, ring Ring, used bool) (*seal.Key, error) {
	names, err := dir.List()
	if err != nil {
		return nil, err
	}
	marker := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, markerPrefix) })
	hasFile := slices.Contains(names, FileName)
	switch {
	case marker < 0 && !hasFile && (used || ring.Plain):
		return nil, nil
	case marker < 0 && !used: // any file is from a creation that a crash cut short
		return create(dir, ring)
	case !hasFile:
		return nil, ErrKeyLost
	}
	f, err := dir.Open(FileName)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	stored, err := read(f)
	if err != nil {
		return nil, err
	}
	wraps := stored.wraps()
	key := ring.unwrap(wraps)
	switch {
	case key == nil && len(wraps) > 0:
		return nil, ErrWrongSecret
	case key == nil, marker >= 0 && names[marker] != markerPrefix+key.ID():
		return nil, ErrKeyLost
	}
	// Each active secret opens the folder before a retired one ceases to.
	extended := ring.extend(wraps, key)
	kept := slices.DeleteFunc(slices.Clone(extended), ring.isRetired)
	switch err := stored.replace(f, extended); {
	case errors.Is(err, disk.ErrNoSpace) && slices.Equal(kept, wraps):
		return key, nil // a full btrfs refuses overwrites too, and only the open store can make room
	case err != nil:
		return nil, err
	}
	if len(kept) < len(extended) {
		err = stored.replace(f, kept)
	}
	// A killed process may have left the marker's name unsynced.
	return key, errors.Join(err, dir.SyncDir())
}

// Peek returns the key in a file's content, or nil if that has no sound copy. It lets a process find ErrWrongSecret
// in any of its folders before it writes to one.
func Peek(content []byte, ring Ring) (*seal.Key, error) {
	stored, _ := read(bytes.NewReader(content)) // memory does not fail
	wraps := stored.wraps()
	key := ring.unwrap(wraps)
	if key == nil && len(wraps) > 0 {
		return nil, ErrWrongSecret
	}
	return key, nil
}

// IsEncrypted reports whether a folder that is not open has a key or a marker.
func IsEncrypted(folder fs.FS) bool {
	entries, _ := fs.ReadDir(folder, ".") // one that cannot be read may be plain
	return slices.ContainsFunc(entries, func(e fs.DirEntry) bool {
		return e.Name() == FileName || strings.HasPrefix(e.Name(), markerPrefix)
	})
}

func create(dir disk.FS, ring Ring) (*seal.Key, error) {
	key := ring.Active[0].Generate()
	f, err := dir.Create(FileName)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(new(copies).replace(f, ring.extend(nil, key)), f.Close(), dir.SyncDir()); err != nil {
		return nil, err
	}
	marker, err := dir.Create(markerPrefix + key.ID())
	if err != nil {
		return nil, err
	}
	return key, errors.Join(marker.Close(), dir.SyncDir())
}

func (r Ring) unwrap(wraps []seal.Wrap) *seal.Key {
	for _, secret := range slices.Concat(r.Active, r.Retired) {
		for _, w := range wraps {
			if key := secret.Unwrap(w); key != nil {
				return key
			}
		}
	}
	return nil
}

// extend adds a wrap for each active secret that has none.
func (r Ring) extend(wraps []seal.Wrap, key *seal.Key) []seal.Wrap {
	for _, secret := range r.Active {
		if !slices.ContainsFunc(wraps, func(w seal.Wrap) bool { return secret.Unwrap(w) != nil }) {
			wraps = append(wraps, secret.Wrap(key))
		}
	}
	return wraps
}

func (r Ring) isRetired(w seal.Wrap) bool {
	return slices.ContainsFunc(r.Retired, func(secret *seal.Key) bool { return secret.Unwrap(w) != nil })
}
