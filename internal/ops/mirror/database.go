package mirror

import (
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/sys/pebblefs"
)

// databaseOptions are those of both databases in a state's directory.
func databaseOptions(stateDir string, files vfs.FS, log pebble.Logger) *pebble.Options {
	return pebblefs.ToolOptions(files, databaseLog{log, stateDir})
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
