package mirror

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"

	"baton.example/baton/internal/ops/remote"
)

// This file tries out what another store than Baton does, before a run relies on it.

// probeKey is the file on which conditions are tried.
const probeKey = ".baton-mirror-probe"

var (
	errUnheeded = kept("the destination does not heed conditions, so the mirror could undo a save there: " +
		"if nothing else writes to it, add --accept-loss")
	errHiddenTags = errors.New("the source's key may not read tags, so the copies lack any: " +
		"give it s3:GetObjectTagging, or do without them by --accept-loss")
)

// tagRight is whether the source's key may read a bucket's tags.
type tagRight struct {
	mu      sync.Mutex
	known   bool
	granted atomic.Bool
}

// askForTags fails the bucket, once, if its tags are hidden. Its files are still copied, and a later run adds the tags.
func (j *job) askForTags(ctx context.Context, key string) (err error) {
	j.tags.mu.Lock()
	defer j.tags.mu.Unlock()
	if j.tags.known {
		return nil
	}
	var hidden bool
	if !j.fromBaton {
		hidden, err = j.From.HidesTags(ctx, j.bucket, key)
	}
	switch {
	case remote.StatusOf(err) == http.StatusNotFound: // the next file will tell
		return nil
	case err != nil:
		return fmt.Errorf("reading its tags: %w", err)
	case hidden && !j.AcceptLoss:
		j.count(ctx, "", uncounted, errHiddenTags)
	}
	j.tags.known = true
	j.tags.granted.Store(!hidden)
	return nil
}

// commit is a kind of call that changes a file.
type commit uint8

const (
	byPut commit = iota
	byComplete
	byDelete
)

// condition is If-Match or If-None-Match on one kind of call. Stores heed some, and not others.
type condition struct {
	on     commit
	ofETag bool
}

// probes has the verdict on each condition that the run has tried.
type probes struct {
	mu     sync.Mutex
	heeded map[condition]bool
}

// checkHeeded fails unless the destination refuses a call whose condition does not hold.
func (j *job) checkHeeded(ctx context.Context, c condition) (err error) {
	if j.state.cluster != "" || j.AcceptLoss {
		return nil
	}
	j.probes.mu.Lock()
	defer j.probes.mu.Unlock()
	heeded, tried := j.probes.heeded[c]
	if !tried {
		if heeded, err = j.probe(ctx, c); err != nil {
			return fmt.Errorf("trying a condition on %s: %s", probeKey, err.Error()) // no verdict on the caller's file
		}
		j.probes.heeded[c] = heeded
	}
	if !heeded {
		return errUnheeded
	}
	return nil
}

func (j *job) probe(ctx context.Context, c condition) (heeded bool, err error) {
	var first, second string
	const text = "baton mirror has tried a condition on this file, which may be deleted"
	p, err := new(spool).next(strings.NewReader(text), int64(len(text)))
	if err != nil {
		return false, err
	}
	w := remote.Write{Bucket: j.bucket, Key: probeKey, Made: &first}
	if _, err := j.To.Put(ctx, w, p.body, p.digests()); err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, j.removeProbe(ctx, first, second)) }()
	w.Made, w.IfAbsent = &second, !c.ofETag
	if c.ofETag {
		w.IfETag = strings.Repeat("f", 32)
	}
	switch c.on {
	case byPut:
		_, err = j.To.Put(ctx, w, p.body, p.digests())
	case byComplete:
		err = j.putOnePart(ctx, w, p)
	case byDelete:
		err = j.To.DeleteIf(ctx, w)
	}
	if err == nil || isOvertaken(err) || remote.StatusOf(err) == http.StatusNotImplemented {
		return isOvertaken(err), nil
	}
	return false, err
}

func (j *job) putOnePart(ctx context.Context, w remote.Write, p part) error {
	upload, err := j.To.Begin(ctx, w)
	if err != nil {
		return err
	}
	if err = upload.Send(ctx, p.body, p.digests()); err == nil {
		_, err = upload.Complete(ctx)
	}
	if err != nil {
		upload.Abort(ctx)
	}
	return err
}

// removeProbe takes the ids of the probe's versions, if the bucket gives any. A key that may not delete leaves them.
func (j *job) removeProbe(ctx context.Context, first, second string) error {
	remove := func(version string) error {
		w := writeOf(j.file(probeKey))
		if version != "" {
			w.Query = url.Values{"versionId": {version}}
		}
		if err := j.To.DeleteIf(ctx, w); !remote.IsDeclined(err) {
			return err
		}
		return nil
	}
	if second == "" {
		return remove(first)
	}
	return errors.Join(remove(first), remove(second))
}
