package pieces

import (
	"path/filepath"

	"baton.example/baton/internal/store/disk"
)

// FolderIn returns the folder to which the store keeps, in a directory.
func FolderIn(dir string) string { return filepath.Join(dir, piecesDir) }

// UseFolder lets the server keep a small file of its own on the ith disk. It fails if that disk has failed, or hangs.
func UseFolder[T any](s *Store, i int, use func(disk.FS) (T, error)) (T, error) {
	v := s.volumes[i]
	return serve(v, func() (T, error) { return use(v.dir) })
}
