package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/sys/blocking"
)

// RealIndexFiles is vfs.Default, but a read that waits for the device gives up its processor meanwhile.
func RealIndexFiles() vfs.FS { return realIndexFiles{vfs.Default} }

type realIndexFiles struct{ vfs.FS }

func (f realIndexFiles) Unwrap() vfs.FS { return f.FS }

func (f realIndexFiles) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return realIndexFile{file, name}, nil
}

type realIndexFile struct {
	vfs.File
	name string
}

// ReadAt relies on Pebble's closing no file that it is reading.
func (f realIndexFile) ReadAt(b []byte, off int64) (int, error) {
	n, err := blocking.ReadAt(int(f.Fd()), b, off)
	return n, readError(f.name, err)
}
