package events

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/pebblefs"
)

// knownFiles has the keys whose last event was not a delete. Servers forget a delete, so after a gap only this shows which
// of the keys that a listing lacks were there before.
//
// A row's key is a bucket, a hash and a name. Its value is the count of resyncs when the key was last seen, and its sequencer.
type knownFiles struct{ db *pebble.DB }

const (
	knownDir   = "files"
	cacheBytes = 64 << 20
	// nameAt and sequencerAt are offsets in a row's key and its value.
	nameAt, sequencerAt = 16, 8
)

func openKnown(stateDir string) (knownFiles, error) {
	path := filepath.Join(stateDir, knownDir)
	options := pebblefs.ToolOptions(vfs.Default, knownLog{pebble.DefaultLogger, stateDir})
	// Each new event looks for a row of postedEvents that is not there.
	options.Levels[0].FilterPolicy, options.CacheSize = bloom.FilterPolicy(10), cacheBytes
	db, err := pebble.Open(path, options)
	if err != nil {
		return knownFiles{}, fmt.Errorf("opening %s: %w", path, err)
	}
	return knownFiles{db}, nil
}

type knownLog struct {
	pebble.Logger
	stateDir string
}

func (knownLog) Infof(string, ...any) {}

func (l knownLog) Fatalf(format string, args ...any) {
	l.Logger.Fatalf("cannot write the --state, %s: %s", l.stateDir, fmt.Sprintf(format, args...))
}

func placeOf(bucket record.BucketID, hash uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(bucket)), hash)
}

func rowOf(c api.FileChange) []byte { return append(placeOf(c.Bucket, record.Hash(c.Key)), c.Key...) }

// add must come before the changes are posted, and remove after. So a crash can only repeat a delete.
func (k knownFiles) add(changes []api.FileChange, resyncs uint64) error {
	batch := k.db.NewBatch()
	for _, c := range changes {
		if c.State != api.FileDeleted {
			value := append(binary.BigEndian.AppendUint64(nil, resyncs), c.Sequencer...)
			_ = batch.Set(rowOf(c), value, nil) // only an indexed batch can fail
		}
	}
	return errors.Join(batch.Commit(pebble.Sync), batch.Close())
}

func (k knownFiles) remove(changes []api.FileChange) error {
	batch := k.db.NewBatch()
	for _, c := range changes {
		if c.State == api.FileDeleted {
			_ = batch.Delete(rowOf(c), nil) // as in add
		}
	}
	return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
}

// unseen calls post with a delete for each key of a range that has not been seen since a count of resyncs was reached.
func (k knownFiles) unseen(r api.KeyRange, since uint64, post func([]api.FileChange) error) (err error) {
	rows, err := k.db.NewIter(&pebble.IterOptions{LowerBound: placeOf(r.Bucket, r.From), UpperBound: placeOf(r.Bucket+1, 0)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, rows.Close()) }()
	var deletes []api.FileChange
	for ok := rows.First(); ok && binary.BigEndian.Uint64(rows.Key()[nameAt/2:]) <= r.To; ok = rows.Next() {
		if value := rows.Value(); binary.BigEndian.Uint64(value) < since {
			deletes = append(deletes, api.FileChange{
				Bucket: r.Bucket, Key: string(rows.Key()[nameAt:]), State: api.FileDeleted,
				Sequencer: api.SequencerOfDelete(string(value[sequencerAt:])), Time: time.Now(),
			})
		}
		if len(deletes) == maxBatch {
			if err := post(deletes); err != nil {
				return err
			}
			deletes = nil
		}
	}
	return post(deletes)
}
