package pieces

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/durable"
)

// A disk that did not mount leaves an empty directory. So each disk remembers which others there are, and where they were mounted.
const (
	mountsName = "mounts.json"
	// otherDiskTimeout keeps a disk that hangs from holding up the start of another.
	otherDiskTimeout = 2 * time.Second
)

// mounts maps each directory to the mount point of its file system.
type mounts map[string]string

// knownMounts returns what the disks remember of each other.
func knownMounts(dirs []string) mounts {
	known := mounts{}
	for _, dir := range dirs {
		maps.Copy(known, promptly(func() mounts { return readMounts(dir) }))
	}
	return known
}

// checkPresent fails for a directory that was in use and is now missing or empty. The first may be so while its file system is
// still mounted, since a server cannot do without it and must be able to start on a new one.
func (known mounts) checkPresent(dir string, first bool) error {
	was, folder := known[absolute(dir)], filepath.Join(dir, piecesDir)
	switch {
	case was == "" || isPrepared(dir):
		return nil
	case mountPoint(was) != was:
		return fmt.Errorf("%s is not mounted: mount it, or create %s to use the file system that is there now", was, folder)
	case !first:
		return fmt.Errorf("it held pieces, and is now missing or empty: mount its disk, or create %s to use what is there now", folder)
	}
	return nil
}

// CheckDirs refuses a list of directories with which a server must not start. It leaves them as they are.
// records is the folder that only the first may have. A disk that hangs passes, and fails when it is opened.
func CheckDirs(dirs []string, records string) error {
	seen, known := map[string]string{}, knownMounts(dirs)
	for i, dir := range dirs {
		resolved := cmp.Or(promptly(func() string { return resolve(dir) }), absolute(dir))
		if earlier, twice := seen[resolved]; twice {
			return fmt.Errorf("%s and %s are the same directory", earlier, dir)
		}
		seen[resolved] = dir
		// One that has pieces must start, so that it can be drained.
		isNew := func() bool {
			return !exists(filepath.Join(dir, piecesDir, dataName(0))) && known.checkPresent(dir, i == 0) == nil
		}
		if promptly(func() bool { return isNew() && disk.CheckHoles(absolute(dir)) != nil }) {
			return fmt.Errorf("the file system of %s cannot punch holes, so deleted files would never give their space back: use ext4, XFS or btrfs", dir)
		}
		if i == 0 {
			continue
		}
		if promptly(func() bool { return exists(filepath.Join(dir, records)) }) {
			return fmt.Errorf("%s holds a server's records, so it must come first", dir)
		}
	}
	return known.checkPresent(dirs[0], true)
}

// PeekFile returns a small file of a folder that is not open. It returns nil if the file is missing, or its disk fails or hangs.
func PeekFile(folder, name string) []byte {
	return promptly(func() []byte {
		content, _ := os.ReadFile(filepath.Join(folder, name))
		return content
	})
}

func (d *realDisk) rememberMounts() error {
	before, now := readMounts(d.dir), mounts{}
	for _, given := range d.all.Paths {
		dir := absolute(given)
		now[dir] = before[dir]
		if given != d.dir && (before[dir] == "" || promptly(func() bool { return isPrepared(dir) })) {
			now[dir] = promptly(func() string { return mountPoint(dir) })
		}
	}
	maps.DeleteFunc(now, func(_, point string) bool { return point == "" })
	if maps.Equal(before, now) {
		return nil
	}
	content, err := json.Marshal(now)
	if err != nil {
		return err
	}
	// A full disk must open all the same. It keeps what it knew, and the next start tries again.
	if err := durable.WriteFile(filepath.Join(d.dir, piecesDir, mountsName), content); !disk.IsFull(err) {
		return err
	}
	return nil
}

// readMounts returns nothing if the file is missing or damaged. The next start writes it again.
func readMounts(dir string) (m mounts) {
	content, err := os.ReadFile(filepath.Join(dir, piecesDir, mountsName))
	if err != nil || json.Unmarshal(content, &m) != nil {
		return nil
	}
	return m
}

func isPrepared(dir string) bool { return exists(filepath.Join(dir, piecesDir)) }

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func absolute(path string) string {
	whole, _ := filepath.Abs(path) // it is empty without a working directory
	return cmp.Or(whole, path)
}

// resolve returns nothing for a directory that does not exist.
func resolve(dir string) string {
	resolved, _ := filepath.EvalSymlinks(absolute(dir))
	return resolved
}

// mountPoint returns the nearest of path and its ancestors that is on another device than its parent.
func mountPoint(path string) string {
	path = absolute(path)
	for parent := filepath.Dir(path); parent != path; path, parent = parent, filepath.Dir(parent) {
		var own, above unix.Stat_t
		if unix.Stat(path, &own) == nil && unix.Stat(parent, &above) == nil && own.Dev != above.Dev {
			break
		}
	}
	return path
}

// promptly returns the zero value if f takes too long.
func promptly[T any](f func() T) (none T) {
	result := make(chan T, 1)
	go func() { result <- f() }()
	select {
	case value := <-result:
		return value
	case <-time.After(otherDiskTimeout):
		return none
	}
}
