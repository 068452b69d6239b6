// Package inodes holds some inodes back, as empty files, so that a server can start and go on deleting once another program has
// taken all the others of its disk.
package inodes

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
)

const (
	folder = "spare-inodes"
	spares = 64
	// deepest is how many folders may lie between a directory that has spares and a file that gets one.
	deepest = 2
)

// Keep makes the spares that a directory lacks, while its file system has plenty of inodes.
func Keep(dir string) error {
	if free, counted := freeIn(dir); !counted || free < 3*spares {
		return nil
	}
	if err := os.Mkdir(filepath.Join(dir, folder), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	for n := range spares {
		err := syscall.Mknod(filepath.Join(dir, folder, strconv.Itoa(n)), syscall.S_IFREG|0o600, 0)
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

// Create calls create, which makes a file in dir, again for as long as it lacks an inode and a spare can be given up.
func Create[T any](dir string, create func() (T, error)) (T, error) {
	for {
		file, err := create()
		if !errors.Is(err, syscall.ENOSPC) || !giveUpOne(dir) {
			return file, err
		}
	}
}

func giveUpOne(dir string) bool {
	if free, counted := freeIn(dir); !counted || free >= spares {
		return false // it lacks blocks
	}
	for range deepest + 1 {
		for n := range spares {
			if os.Remove(filepath.Join(dir, folder, strconv.Itoa(n))) == nil {
				return true
			}
		}
		dir = filepath.Dir(dir)
	}
	return false
}

// freeIn counts nothing on a file system that makes inodes as it needs them.
func freeIn(dir string) (free uint64, counted bool) {
	var s syscall.Statfs_t
	err := syscall.Statfs(dir, &s)
	return s.Ffree, err == nil && s.Files > 0
}
