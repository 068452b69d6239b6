package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
)

// A new file whose write has had no answer, and that Baton then lacks, was either never stored or has been deleted.
// This file asks Baton's change feed which it is.

const (
	// checkpointEvery bounds how many of its own writes the next run reads in the feed, so that the logs still have them.
	checkpointEvery = time.Minute
	// The feed gets so many passes that yield nothing, with a pause after each, to resolve a bucket.
	idlePasses, passPause = 150, 200 * time.Millisecond
)

var errNoProof = errors.New("the feed cannot show what has changed")

// isInDoubt reports whether a new file may have been written.
func (e fileEntry) isInDoubt() bool { return e.Sending.Exists() && !e.Copy.Exists() }

// doubts has, for each file of a bucket that is in doubt, the name of a checkpoint from before its write.
// Its writes are synced along with the file's entry, which follows them.
func (s *state) doubts(bucket string) table[string] {
	return table[string]{s.db, "/doubts/" + s.cluster + "/" + bucket + "/", pebble.NoSync}
}

// checkpoints are named so that they sort by age. They are all removed once no doubt needs them.
func (s *state) checkpoints(bucket string) table[[]byte] {
	return table[[]byte]{s.db, "/checkpoints/" + s.cluster + "/" + bucket + "/", pebble.NoSync}
}

// feedPlace is a job's latest checkpoint.
type feedPlace struct {
	mu sync.Mutex
	// count is the number of the last one in the state. name is empty until this run has taken one.
	count uint64
	name  string
	asked time.Time
}

// noteDoubt comes before the write of a new file. With no checkpoint the write goes ahead, and its doubt would last.
func (j *job) noteDoubt(ctx context.Context, key string) error {
	if j.state.cluster == "" {
		return nil
	}
	name, err := j.recentCheckpoint(ctx)
	if err != nil || name == "" {
		return err
	}
	return j.state.doubts(j.bucket).set(key, name)
}

func (j *job) recentCheckpoint(ctx context.Context) (string, error) {
	place := &j.place
	place.mu.Lock()
	defer place.mu.Unlock()
	if time.Since(place.asked) < checkpointEvery {
		return place.name, nil
	}
	passed, refusal := j.To.Pass(ctx, api.Pass{Follow: api.Follow{Bucket: j.bucket}, FromNow: true})
	place.asked = time.Now()
	if refusal == nil {
		name := fmt.Sprintf("%016x", place.count+1)
		if err := j.state.checkpoints(j.bucket).set(name, passed.Checkpoint); err != nil {
			return "", err
		}
		place.count, place.name = place.count+1, name
	}
	return place.name, nil
}

// settleDoubts forgets the writes of earlier runs that are sure to have had no effect. It comes before this run's.
func (j *job) settleDoubts(ctx context.Context) error {
	doubts, checkpoints := j.state.doubts(j.bucket), j.state.checkpoints(j.bucket)
	since := map[string]string{}
	err := doubts.each(func(key, checkpoint string) error {
		entry, err := j.state.files().get(pathOf(j.file(key)))
		if err == nil && !entry.isInDoubt() {
			return doubts.delete(key)
		}
		since[key] = checkpoint
		return err
	})
	if err == nil && len(since) > 0 {
		err = j.askFeed(ctx, since)
	}
	if errors.Is(err, errNoProof) { // a later run may get one
		return checkpoints.each(func(string, []byte) error {
			j.place.count++
			return nil
		})
	}
	if err != nil {
		return err
	}
	return checkpoints.each(func(name string, _ []byte) error { return checkpoints.delete(name) })
}

// askFeed ends the doubts, which it is given with their checkpoints. A file that may have been there stays as if deleted.
func (j *job) askFeed(ctx context.Context, since map[string]string) error {
	checkpoint, err := j.state.checkpoints(j.bucket).get(slices.Min(slices.Collect(maps.Values(since))))
	if err != nil {
		return err
	}
	untouched, err := j.untouchedSince(ctx, checkpoint, maps.Clone(since))
	if err != nil {
		return err
	}
	for key := range since {
		if untouched[key] != "" {
			err = j.state.files().delete(pathOf(j.file(key)))
		}
		if err := errors.Join(err, j.state.doubts(j.bucket).delete(key)); err != nil {
			return err
		}
	}
	return nil
}

// untouchedSince takes out of keys all that may have had a file since a checkpoint.
func (j *job) untouchedSince(ctx context.Context, checkpoint []byte, keys map[string]string) (map[string]string, error) {
	pass := api.Pass{Follow: api.Follow{Bucket: j.bucket}, Checkpoint: checkpoint, Sent: time.Now()}
	for idle := 0; idle < idlePasses; {
		passed, err := j.To.Pass(ctx, pass)
		switch {
		case len(checkpoint) == 0, remote.HasCode(err, "InvalidCheckpoint"), err == nil && passed.Remaining != nil:
			return nil, nil // the cluster or the bucket is no longer the same
		case err != nil:
			return nil, errNoProof
		}
		for _, c := range passed.Changes {
			if c.Sequencer != "" {
				delete(keys, c.Key)
			}
		}
		for _, missed := range passed.Resync {
			maps.DeleteFunc(keys, func(key, _ string) bool { return record.Span(missed).HasHash(record.Hash(key)) })
		}
		if passed.Resolved.Equal(pass.Sent) || len(keys) == 0 {
			return keys, nil
		}
		pass.Checkpoint = passed.Checkpoint
		if !passed.More {
			idle++
			j.To.Pause(ctx, passPause)
		}
	}
	return nil, errNoProof
}
