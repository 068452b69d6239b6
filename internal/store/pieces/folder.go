package pieces

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"

	"baton.example/baton/internal/store/disk"
)

// FolderIn returns the folder to which the store keeps, in a directory.
func FolderIn(dir string) string { return filepath.Join(dir, piecesDir) }

// IsUnused reports whether a folder that is not open has a store that has never taken a piece:
// the data files have at most one blank page beyond the log.
func IsUnused(folder string) bool {
	var l label
	if unseal(labelMagic, 0, 0, PeekFile(folder, labelName), &l) == 0 {
		return false
	}
	return promptly(func() bool {
		for n, empty := 0, (logStart + l.LogPages).bytes(); ; n, empty = n+1, 0 {
			f, err := os.Open(filepath.Join(folder, dataName(n)))
			if err != nil {
				return os.IsNotExist(err)
			}
			rest, err := io.ReadAll(io.NewSectionReader(f, empty, pageSize+1))
			if errors.Join(err, f.Close()) != nil || !bytes.HasPrefix(make([]byte, pageSize), rest) {
				return false
			}
		}
	})
}

// UseFolder lets the server keep a small file of its own on the ith disk. It fails if that disk has failed, or hangs.
func UseFolder[T any](s *Store, i int, use func(disk.FS) (T, error)) (T, error) {
	v := s.volumes[i]
	return serve(v, func() (T, error) { return use(v.dir) })
}
