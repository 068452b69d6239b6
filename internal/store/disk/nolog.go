package disk

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// withoutLog keeps Pebble's write-ahead log empty, whatever its file holds. That log is turned off and never holds a row, but Pebble
// still ends one as it closes and reads it as it opens, so a torn one would pass for damage.
// The file is still made: finding one has Pebble sync a new manifest as it opens, and the last run's may be unsynced.
type withoutLog struct{ vfs.FS }

func isLog(name string) bool { return strings.HasSuffix(name, ".log") }

func emptyLog() (vfs.File, error) { return vfs.NewMem().Create("log", vfs.WriteCategoryUnspecified) }

func (w withoutLog) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := w.FS.Create(name, category)
	if err != nil || !isLog(name) {
		return file, err
	}
	if err := file.Close(); err != nil {
		return nil, err
	}
	return emptyLog()
}

func (w withoutLog) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if isLog(name) {
		return emptyLog()
	}
	return w.FS.Open(name, options...)
}

func (w withoutLog) Unwrap() vfs.FS { return w.FS }
