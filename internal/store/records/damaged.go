package records

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"baton.example/baton/internal/store/disk"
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
