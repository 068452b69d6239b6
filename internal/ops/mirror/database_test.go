package mirror

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// fullOnce has no room for the first table.
type fullOnce struct {
	vfs.FS
	failed atomic.Bool
}

func (f *fullOnce) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") && !f.failed.Swap(true) {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name, category)
}

type lastWords struct {
	pebble.Logger
	said string
}

func (l *lastWords) Fatalf(format string, args ...any) { l.said = fmt.Sprintf(format, args...) }

func TestAFailedFlushEndsTheMirrorAndNamesItsState(t *testing.T) {
	dir, log := t.TempDir(), &lastWords{Logger: pebble.DefaultLogger}
	db, err := pebble.Open("db", databaseOptions(dir, &fullOnce{FS: vfs.NewMem()}, log))
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(db.Set([]byte("key"), nil, nil), db.Flush(), db.Close()); err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(log.said, dir) {
		t.Errorf("it ends with %q", log.said)
	}
}
