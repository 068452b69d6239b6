package disk

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// reportingFS tells fatal of a directory's failed sync. After a new manifest Pebble answers that with a panic of its own,
// and not through its logger, which would end a server for any one of its disks.
type reportingFS struct {
	vfs.FS
	fatal func(error)
}

func (r reportingFS) Unwrap() vfs.FS { return r.FS }

func (r reportingFS) OpenDir(name string) (vfs.File, error) {
	dir, err := r.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return reportingDir{dir, r.fatal}, nil
}

type reportingDir struct {
	vfs.File
	fatal func(error)
}

func (d reportingDir) Sync() error {
	err := d.File.Sync()
	if err != nil {
		d.fatal(fmt.Errorf("syncing the index's directory: %w", err))
	}
	return err
}
