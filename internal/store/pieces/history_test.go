package pieces

import (
	"errors"
	"testing"
)

func TestARebuiltIndexKeepsTheHistoryOfAWholeDiskOnly(t *testing.T) {
	first, last := piece(1, 1, 9000), piece(1, 2, 9000)
	for name, test := range map[string]struct {
		harm  func(r *rig, older []byte) error
		whole bool
	}{
		"no harm":      {func(*rig, []byte) error { return nil }, true},
		"failed start": {func(r *rig, _ []byte) error { return r.boot() }, true},
		"rot": {func(r *rig, _ []byte) error {
			r.mems[0].RotIn(first.Data.Bytes()[:32])
			return nil
		}, false},
		"cut short": {func(r *rig, _ []byte) error {
			return r.volumes[0].data.files[0].Truncate((r.firstPage(last) + 2).bytes())
		}, false},
		"gone back": {func(r *rig, older []byte) error { return r.volumes[0].data.files[0].WriteAt(0, older) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := started(t, 1)
			r.put(first)
			older := make([]byte, r.fileSize())
			_, err := r.volumes[0].data.files[0].ReadAt(older, 0)
			r.put(last)
			mark := r.Shelves()[0].Mark
			must(t, errors.Join(err, test.harm(r, older)))
			for range 2 {
				r.must(func() error { return createFile(r.volumes[0].dir, rebuildName, nil) })
				must(t, r.boot())
				if whole := r.Shelves()[0].Continues(mark); whole != test.whole {
					t.Fatalf("the disk passes for whole: %v", whole)
				}
			}
		})
	}
}
