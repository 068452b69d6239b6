package disk

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A file system may keep any of a directory's unsynced names.
func TestAnIndexOpensAfterAPowerCutAsItsManifestChanges(t *testing.T) {
	files, random := soundIndex(t), rand.New(rand.NewPCG(1, 1))
	var crashed []vfs.FS
	cutting := errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		for op.Kind == errorfs.OpRemove && strings.Contains(op.Path, "marker.manifest") && len(crashed) < 64 {
			crashed = append(crashed, files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	}))
	index, err := OpenPebble(cutting, "index", 1<<28, slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	must(t, err)
	must(t, index.Close())
	if len(crashed) == 0 {
		t.Fatal("the index has kept its manifest")
	}
	for _, after := range crashed {
		must(t, useIndex(after, make(failures, 1)))
	}
}
