package records

import (
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"path/filepath"
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/keyfile"
)

// preloadRuns is how many parts of the index are written apart. Each ends in tables that are not full.
const preloadRuns = 16

// Preload puts files into empty buckets of a stopped store, as if they had been written long ago: the change log does not
// show them, so every owner must be given the same. files yields those of a bucket in order of name, and may be called for
// several at once. Their bytes must be in blobs, and they must not be versions.
// It is for measuring a large store, and no server calls it. A store that it fails to fill must be thrown away.
func Preload(dir string, ring keyfile.Ring, buckets []record.BucketID, files func(record.BucketID) iter.Seq[*record.Entry], log *slog.Logger) (err error) {
	folder, err := disk.OpenTimedDir(filepath.Join(dir, storeDir), nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, folder.Close()) }()
	key, err := Unlock(folder, ring)
	if err != nil {
		return err
	}
	indexFiles := disk.Encrypting(disk.RealIndexFiles(), key)
	index, err := disk.OpenPebble(indexFiles, filepath.Join(dir, storeDir, indexDir), 256<<20, log, func(err error) { panic(err) })
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, index.Close()) }()
	var st stateRow
	if found, err := getRow(index, state.start(), &st); err != nil || !found {
		return errors.Join(fmt.Errorf("no server has run in %s", dir), err)
	}
	buckets = slices.Sorted(slices.Values(buckets))
	for _, b := range buckets {
		if found, err := getRow(index, sizes.number(uint64(b)), new(sizeRow)); err != nil || found {
			return errors.Join(fmt.Errorf("bucket %d is not empty in %s", b, dir), err)
		}
	}
	sums := bucketSizes{rows: map[record.BucketID]sizeRow{}}
	var runs []disk.SortedRows
	for some := range slices.Chunk(buckets, len(buckets)/preloadRuns+1) {
		runs = append(runs, func(add func(key, value []byte)) {
			for _, b := range some {
				sums.add(b, preloadBucket(files(b), st.Head, add))
			}
		})
	}
	if err := disk.Ingest(index, runs); err != nil {
		return err
	}
	rows, err := index.Begin()
	if err != nil {
		return err
	}
	for b, sum := range sums.rows {
		value, _ := sum.MarshalMsg(nil) // its type has nothing that can fail
		rows.Set(sizes.number(uint64(b)), value)
	}
	return errors.Join(rows.Commit(), index.Flush())
}

func preloadBucket(files iter.Seq[*record.Entry], seq record.Seq, add func(key, value []byte)) (sum sizeRow) {
	var value []byte
	for e := range files {
		row, size := entryRow{Record: e.Record, Seq: seq}, sizeOf(e.Key, &e.Record)
		value, _ = row.MarshalMsg(value[:0]) // its type has nothing that can fail
		add(entries.key(e.Key), value)
		sum = sizeRow{Files: sum.Files + size.Files, Bytes: sum.Bytes + size.Bytes, Records: sum.Records + size.Records}
	}
	return sum
}
