package disk

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// ErrCutShort means that a file in use has become shorter than its user made it.
var ErrCutShort = errors.New("the file has been cut short")

// CheckFile fails if an open file has been cut to less than a size, removed, replaced or unmounted.
// Writes to it would still succeed, and be gone at the next start.
func CheckFile(f File, size int64) error { return checkSize(f.SizeInPlace, size) }

// CheckSize fails if an open file has been cut to less than a size.
func CheckSize(f File, size int64) error { return checkSize(f.Size, size) }

func checkSize(measure func() (int64, error), size int64) error {
	have, err := measure()
	if err == nil && have < size {
		return fmt.Errorf("%w, from %d bytes to %d", ErrCutShort, size, have)
	}
	return err
}

func (p *pebbleIndex) CheckFiles() error {
	return p.whileOpen(func() error {
		for _, table := range p.tables() {
			info, err := p.files.Stat(p.files.PathJoin(p.dir, table.BackingSSTNum.String()+".sst"))
			if err == nil && uint64(info.Size()) < table.Size {
				err = fmt.Errorf("%s: %w", info.Name(), ErrCutShort)
			}
			// A compaction may have replaced it meanwhile.
			if err != nil && slices.ContainsFunc(p.tables(), func(t pebble.SSTableInfo) bool { return t.FileNum == table.FileNum }) {
				return fmt.Errorf("the index: %w", err)
			}
		}
		return nil
	})
}

func (p *pebbleIndex) tables() []pebble.SSTableInfo {
	levels, _ := p.db.SSTables() // only its options can fail
	return slices.Concat(levels...)
}
