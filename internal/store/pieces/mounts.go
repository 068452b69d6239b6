package pieces

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// A disk that did not mount leaves an empty directory, and so does one that was emptied or replaced on purpose.
// To tell them apart, each disk remembers where the others were mounted.
const (
	mountsName = "mounts.json"
	// otherDiskTimeout keeps a disk that hangs from holding up the start of another.
	otherDiskTimeout = 2 * time.Second
)

// mounts maps each directory to the mount point of its file system.
type mounts map[string]string

func (d *realDisk) checkMounted() error {
	if isPrepared(d.dir) {
		return nil
	}
	for _, other := range d.all {
		was := promptly(func() string { return readMounts(other)[d.dir] })
		if was != "" && mountPoint(was) != was {
			return fmt.Errorf("%s is not mounted: mount it, or create %s to use the file system that is there now",
				was, filepath.Join(d.dir, piecesDir))
		}
	}
	return nil
}

func (d *realDisk) rememberMounts() error {
	before, now := readMounts(d.dir), mounts{}
	for _, dir := range d.all {
		now[dir] = before[dir]
		if dir != d.dir && (before[dir] == "" || promptly(func() bool { return isPrepared(dir) })) {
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
	return createFile(d.files, mountsName, content)
}

// readMounts returns nothing if the file is missing or damaged. The next start writes it again.
func readMounts(dir string) (m mounts) {
	content, err := os.ReadFile(filepath.Join(dir, piecesDir, mountsName))
	if err != nil || json.Unmarshal(content, &m) != nil {
		return nil
	}
	return m
}

func isPrepared(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, piecesDir))
	return err == nil
}

// mountPoint returns the nearest of path and its ancestors that is on another device than its parent.
func mountPoint(path string) string {
	path, _ = filepath.Abs(path) // without a working directory, it is empty and the result is "."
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
