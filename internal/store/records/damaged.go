package records

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"

	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/keyfile"
)

// damagedDir holds the first store that was set aside. Later ones add ".2", ".3" and so on.
const damagedDir = "store.damaged"

var damagedName = regexp.MustCompile(`^store\.damaged(\.[0-9]+)?$`)

// SetAside moves a store that failed with ErrCorrupt out of the way, so that OpenDir starts an empty one.
// It deletes only the ballast: the same fault may have struck the other copies.
func SetAside(dir string) (err error) {
	from := filepath.Join(dir, storeDir)
	files, err := disk.OpenDir(from)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, files.Close()) }()
	if err := files.Remove(ballastName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	to := filepath.Join(dir, damagedDir)
	for n := 2; ; n++ {
		if err := os.Rename(from, to); !errors.Is(err, fs.ErrExist) {
			return err
		}
		to = filepath.Join(dir, fmt.Sprint(damagedDir, ".", n))
	}
}

// Damaged returns the paths of the stores that have been set aside in dir.
func Damaged(dir string) (paths []string, err error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if entry.IsDir() && damagedName.MatchString(entry.Name()) {
			paths = append(paths, filepath.Join(dir, entry.Name()))
		}
	}
	return paths, err
}

// rewrapDamaged takes the stores that were set aside through a rotation of the secret. Their damage must not stop a start.
func rewrapDamaged(dir string, ring keyfile.Ring, log *slog.Logger) {
	paths, err := Damaged(dir)
	for _, path := range paths {
		if failure := rewrap(path, ring); failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", path, failure))
		}
	}
	if err != nil {
		log.Warn("cannot wrap the key of a store that was set aside under the present secrets", "error", err)
	}
}

func rewrap(path string, ring keyfile.Ring) error {
	files, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	_, err = keyfile.Unlock(files, ring, true)
	return errors.Join(err, files.Close())
}
