package disk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// SortedRows yields rows in order of key. What it passes to add is valid until add returns.
type SortedRows func(add func(key, value []byte))

const (
	// An index that has grown by writes has a tenth of each level's bytes in the level above, in tables of half the size.
	// With everything at the bottom, reads would probe fewer tables, and compaction would have nothing to do for hours.
	ingestLevels     = 3
	levelRatio       = 11
	bottomTableBytes = 16 << 20
	// mostRewritten bounds the rows that an index may have before Ingest, which holds them in memory.
	mostRewritten = 256 << 20
)

// Ingest adds rows to a small, real index by writing whole tables, on all cores. No two runs may overlap, and a row that
// the index has already stays. It is for measuring a large store, and no server calls it. It passes any cache of rows by.
// If it fails, the index is lost.
func Ingest(index Index, runs []SortedRows) error {
	if cache, isCached := index.(*rowCache); isCached {
		index = cache.Index
	}
	p, isReal := index.(*pebbleIndex)
	if !isReal {
		return errors.New("only a real index can ingest tables")
	}
	// A table goes no lower than one that it overlaps, and a small index has tables that span every key.
	old, err := p.takeAll()
	if err != nil {
		return err
	}
	tables := make([][ingestLevels]tableWriter, len(runs))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, run := range runs {
		group.Go(func() error { return p.writeRun(i, run, &tables[i]) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for height := range ingestLevels {
		var paths []string
		for i := range tables {
			paths = append(paths, tables[i][height].paths...)
		}
		if err := p.db.Ingest(context.Background(), paths); err != nil {
			return err
		}
	}
	for row := range slices.Chunk(old, 2) {
		if err := p.db.Set(row[0], row[1], pebble.NoSync); err != nil {
			return err
		}
	}
	return p.Flush()
}

// takeAll empties the index, and returns its keys and values in turn.
func (p *pebbleIndex) takeAll() (rows [][]byte, _ error) {
	size := 0
	err := p.Range(nil, nil)(func(key, value []byte) bool {
		rows, size = append(rows, bytes.Clone(key), bytes.Clone(value)), size+len(key)+len(value)
		return size <= mostRewritten
	})
	if err != nil {
		return nil, err
	}
	if size > mostRewritten {
		return nil, fmt.Errorf("the index has over %d MiB of rows already", mostRewritten>>20)
	}
	first, end := []byte{0}, []byte{0xff}
	if err := errors.Join(p.db.DeleteRange(first, end, pebble.NoSync), p.Flush()); err != nil {
		return nil, err
	}
	return rows, p.db.Compact(context.Background(), first, end, false)
}

func (p *pebbleIndex) writeRun(number int, run SortedRows, levels *[ingestLevels]tableWriter) (err error) {
	for height := range levels {
		name := p.files.PathJoin(p.dir, fmt.Sprintf("ingest-%d-%d", number, height))
		levels[height] = tableWriter{index: p, name: name, size: bottomTableBytes >> height}
	}
	rows := 0
	run(func(key, value []byte) {
		rows++
		height := 0
		for n := rows; n%levelRatio == 0 && height < ingestLevels-1; n /= levelRatio {
			height++
		}
		if err == nil {
			err = levels[height].add(key, value)
		}
	})
	for height := range levels {
		err = errors.Join(err, levels[height].endTable())
	}
	return err
}

// tableWriter cuts rows into tables of a size.
type tableWriter struct {
	index *pebbleIndex
	name  string
	size  uint64
	open  *sstable.Writer
	paths []string
}

func (w *tableWriter) add(key, value []byte) error {
	if w.open == nil {
		path := fmt.Sprintf("%s-%d", w.name, len(w.paths))
		f, err := w.index.files.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		o := w.index.options.Clone()
		o.EnsureDefaults()
		w.open = sstable.NewWriter(objstorageprovider.NewFileWritable(f), o.MakeWriterOptions(len(o.Levels)-1, w.index.db.TableFormat()))
		w.paths = append(w.paths, path)
	}
	if err := w.open.Set(key, value); err != nil || w.open.Raw().EstimatedSize() < w.size {
		return err
	}
	return w.endTable()
}

func (w *tableWriter) endTable() error {
	if w.open == nil {
		return nil
	}
	defer func() { w.open = nil }()
	return w.open.Close()
}
