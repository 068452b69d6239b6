package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/sys/pebblefs"
)

// A stamp is an empty file in the index's directory. Its name gives the newest format of a program that has opened the store.
//
// The name begins like those of Pebble's markers, for the sake of the program of format 1. That one knows no stamps,
// and its Pebble would rewrite files as it opens. This way its Pebble first fails to parse the name, and quotes it.
const stampName = "marker.needs-a-baton-that-speaks-format-%d"

// stampedLevel returns 0 if the name is not that of a stamp.
func stampedLevel(name string) format.Level {
	var level format.Level
	if _, err := fmt.Sscanf(name, stampName, &level); err != nil {
		return 0
	}
	return level
}

// checkStamps only reads. It passes a directory without a stamp, which is new or of format 1.
func checkStamps(files vfs.FS, dir string) error {
	names, err := files.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var newest format.Level
	for _, name := range names {
		newest = max(newest, stampedLevel(name))
	}
	if newest == 0 {
		return nil
	}
	return format.Check(dir, newest)
}

// writeStamp keeps older programs out of dir from now on.
func writeStamp(files vfs.FS, dir string) error {
	path := files.PathJoin(dir, fmt.Sprintf(stampName, format.Newest))
	// Create would remove the stamp first, and a crash could leave none.
	if _, err := files.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	stamp, err := files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(stamp.Sync(), stamp.Close()); err != nil {
		return err
	}
	return pebblefs.SyncDir(files, dir)
}

// withoutStamps hides the stamps from this program's Pebble.
type withoutStamps struct{ vfs.FS }

func (w withoutStamps) List(dir string) ([]string, error) {
	names, err := w.FS.List(dir)
	return slices.DeleteFunc(names, func(name string) bool { return stampedLevel(name) != 0 }), err
}

func (w withoutStamps) Unwrap() vfs.FS { return w.FS }
