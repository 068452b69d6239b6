package disk

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestOnlyALastingBadSectorIsDamage(t *testing.T) {
	const bad = 4 * PageSize
	inSector := func(op errorfs.Op) bool { return strings.HasSuffix(op.Path, ".sst") && op.Offset == bad }
	for name, test := range map[string]struct {
		fails func(errorfs.Op) bool
		lasts time.Duration
		want  error
	}{
		"a bad sector":         {inSector, time.Hour, ErrCorrupt},
		"one that reads again": {inSector, 3 * time.Second, nil},
		"a whole file":         {func(op errorfs.Op) bool { return strings.HasSuffix(op.Path, ".sst") }, time.Hour, syscall.EIO},
		"the whole device":     {func(errorfs.Op) bool { return true }, time.Hour, syscall.EIO},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				mem, began := vfs.NewMem(), time.Now()
				for _, name := range []string{"/1.sst", "/OPTIONS"} {
					f, err := mem.Create(name, vfs.WriteCategoryUnspecified)
					must(t, err)
					_, err = f.Write(make([]byte, 2*bad))
					must(t, errors.Join(err, f.Close()))
				}
				files := &indexFiles{FS: errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileReadAt && test.fails(op) && time.Since(began) < test.lasts {
						return syscall.EIO
					}
					return nil
				}))}
				f, err := files.Open("/1.sst")
				must(t, err)
				_, err = f.ReadAt(make([]byte, PageSize), bad)
				if err = classify(err); !errors.Is(err, test.want) {
					t.Errorf("got %v, want %v", err, test.want)
				}
			})
		})
	}
}
