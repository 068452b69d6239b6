package mirror

import (
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/sys/pebblefs"
)

// databaseOptions are those of both databases in a state's directory.
//
// Pebble repeats a failed flush for ever, while writes wait and cannot be cancelled. So such a failure ends the process,
// as one of Pebble's log does.
func databaseOptions(stateDir string, files vfs.FS, log pebble.Logger) *pebble.Options {
	log = databaseLog{log, stateDir}
	events := &pebble.EventListener{BackgroundError: func(err error) { log.Fatalf("%v", err) }}
	return &pebble.Options{FS: orderedFiles{files}, Logger: log, EventListener: events}
}

type databaseLog struct {
	pebble.Logger
	stateDir string
}

func (databaseLog) Infof(string, ...any) {}

// Fatalf first frees the listings' room, which the next run needs to open the state.
func (l databaseLog) Fatalf(format string, args ...any) {
	_ = os.RemoveAll(listingsIn(l.stateDir)) // the next run tries again
	l.Logger.Fatalf("the mirror cannot write its --state, %s: %s", l.stateDir, fmt.Sprintf(format, args...))
}

// orderedFiles makes a new manifest and its marker durable before Pebble removes the old marker.
type orderedFiles struct{ vfs.FS }

func (f orderedFiles) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return pebblefs.Created(f.FS, name, file)
}

func (f orderedFiles) Unwrap() vfs.FS { return f.FS }
