package pebblefs

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ToolOptions are those of a database in a command's state.
//
// Pebble repeats a failed flush for ever, while writes wait and cannot be cancelled. So such a failure ends the process,
// as one of Pebble's log does.
func ToolOptions(files vfs.FS, log pebble.Logger) *pebble.Options {
	events := &pebble.EventListener{BackgroundError: func(err error) { log.Fatalf("%v", err) }}
	return &pebble.Options{FS: orderedFiles{files}, Logger: log, EventListener: events}
}

// orderedFiles makes a new manifest and its marker durable before Pebble removes the old marker.
type orderedFiles struct{ vfs.FS }

func (f orderedFiles) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return Created(f.FS, name, file)
}

func (f orderedFiles) Unwrap() vfs.FS { return f.FS }
