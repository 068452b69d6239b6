package disk

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// ErrInterrupted means that Purge was told not to go on.
var ErrInterrupted = errors.New("interrupted")

// Purge has two steps, since Pebble keeps keys in two kinds of file: tables hold rows, and manifests hold the first and
// last key of every table that there has been.
func (p *pebbleIndex) Purge(goOn func() bool) error {
	if err := p.Flush(); err != nil {
		return err
	}
	return p.whileOpen(func() error {
		if err := p.compactOldTables(goOn); err != nil {
			return err
		}
		return p.replaceManifest(goOn)
	})
}

// compactOldTables takes all that has been flushed down to the bottom level, where a deletion and the row that it
// hides both vanish. It goes a table at a time, so it needs little room, and it leaves alone the bottom tables that
// nothing overlaps.
func (p *pebbleIndex) compactOldTables(goOn func() bool) error {
	levels, err := p.db.SSTables()
	if err != nil {
		return err
	}
	var newest pebble.SeqNum
	for _, table := range slices.Concat(levels...) {
		newest = max(newest, table.LargestSeqNum)
	}
	for {
		tables, atBottom, err := p.topmostUnpurged(newest)
		if err != nil || len(tables) == 0 {
			return err
		}
		for _, table := range tables {
			if !goOn() {
				return ErrInterrupted
			}
			if err := p.compactAt(table.Smallest.UserKey, atBottom); err != nil {
				return err
			}
		}
	}
}

// topmostUnpurged returns, from the highest level that has any, the tables that may still hold a row or a deletion
// that is no later than newest and should have vanished.
func (p *pebbleIndex) topmostUnpurged(newest pebble.SeqNum) (tables []pebble.SSTableInfo, atBottom bool, err error) {
	levels, err := p.db.SSTables(pebble.WithProperties())
	if err != nil {
		return nil, false, err
	}
	for i, level := range levels {
		atBottom = i == len(levels)-1
		for _, table := range level {
			// A table that overlaps nothing is moved to the bottom as it is, deletions and all.
			old := table.SmallestSeqNum <= newest && (!atBottom || table.Properties.NumDeletions > 0)
			if old || table.Properties.NumRangeKeyDels > 0 {
				tables = append(tables, table)
			}
		}
		if len(tables) > 0 {
			break
		}
	}
	return tables, atBottom, nil
}

// compactAt compacts the tables that span a key. Pebble rewrites a bottom table only if something comes down on it.
func (p *pebbleIndex) compactAt(key []byte, atBottom bool) error {
	if atBottom {
		if err := p.touch(key); err != nil {
			return err
		}
	}
	return p.db.Compact(context.Background(), key, keyAfter(key), false)
}

// touch writes at a key and changes no row: range keys are apart from rows, and the index has none to delete.
func (p *pebbleIndex) touch(key []byte) error {
	return p.db.RangeKeyDelete(key, keyAfter(key), pebble.NoSync)
}

func keyAfter(key []byte) []byte { return append(slices.Clip(key), 0) }

// replaceManifest leaves no manifest that names a table which is gone by now. Pebble has no call for that. But it
// begins a new manifest once the old one lists more changes than there are tables, and each flush is a change.
func (p *pebbleIndex) replaceManifest(goOn func() bool) error {
	old := p.manifest.Load()
	for p.manifest.Load() == old {
		if !goOn() {
			return ErrInterrupted
		}
		if err := errors.Join(p.touch([]byte{0}), p.db.Flush()); err != nil {
			return err
		}
	}
	// Pebble keeps the manifest before its current one for debugging, and never reads it.
	names, err := p.files.List(p.dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		digits, isManifest := strings.CutPrefix(name, "MANIFEST-")
		number, err := strconv.ParseUint(digits, 10, 64)
		if !isManifest || err != nil || number > old {
			continue
		}
		if err := p.files.Remove(p.files.PathJoin(p.dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
