package reclaim

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

// walkShare is the least ratio of the pause between two walks over the uploads to the time spent reading the index.
const walkShare = 100

// uploadWalk looks through this server's own records for multipart uploads that have expired, and for parts that
// nothing seems to need. It only suspects: Tidy decides, on confirmed reads.
type uploadWalk struct {
	Options
	reading time.Duration

	// The upload last looked at, and what this server has of it.
	bucket   record.BucketID
	upload   record.Upload
	state    record.Record
	manifest *record.Manifest
	tidied   bool
}

func (r *Reclaimer) walkUploads() {
	for least := time.Duration(0); r.sleepGrace(least); {
		w, began, whole := &uploadWalk{Options: r.Options}, r.Owner.NoteClock(), true
		for _, bucket := range w.buckets() {
			if err := w.walk(bucket); err != nil {
				r.Log.Debug("uploads kept for now", "bucket", bucket, "error", err)
				whole = false
			}
		}
		if whole {
			r.progress.tidied.Store(int64(began))
		}
		least = min(walkShare*w.reading, r.Feed.Current().Settings.LongestGrace())
	}
}

func (w *uploadWalk) buckets() (ids []record.BucketID) {
	cfg := w.Feed.Current()
	for _, id := range w.Owner.Held() {
		if r := cfg.Route(id); r != nil {
			ids = append(ids, r.Span.Bucket)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (w *uploadWalk) walk(bucket record.BucketID) error {
	for from, seen := (record.Key{Bucket: bucket, Name: record.FirstInternal}), pageSize; seen == pageSize && !w.Tasks.Stopped(); {
		var keys []record.Key
		began := w.Runtime.Elapsed()
		seen = 0
		if err := w.Owner.LocalEntries(from, func(e *record.Entry) bool {
			if e.Record.Live && w.inCharge(e.Key) {
				keys = append(keys, e.Key)
			}
			from, seen = e.Key.Next(), seen+1
			return seen < pageSize
		}); err != nil {
			return err
		}
		w.reading += w.Runtime.Elapsed() - began
		for _, k := range keys {
			if err := w.visit(k); err != nil || w.Tasks.Stopped() {
				return err
			}
		}
	}
	return nil
}

// inCharge picks one of the floor's owners for each file, so that the three do not repeat each other's work.
func (w *uploadWalk) inCharge(k record.Key) bool {
	r := w.Feed.Current().RouteOf(k)
	return r != nil && r.Windows[0].Owners[record.Hash(k.Name)%uint64(len(r.Windows[0].Owners))] == w.Self
}

func (w *uploadWalk) visit(k record.Key) error {
	u, part := record.ParseInternal(k.Name)
	if k.Bucket != w.bucket || u != w.upload {
		state, err := w.Owner.LocalEntry(record.Key{Bucket: k.Bucket, Name: u.Name()}, false)
		if err != nil {
			return err
		}
		file, err := w.Owner.LocalEntry(record.Key{Bucket: k.Bucket, Name: u.File}, false)
		if err != nil {
			return err
		}
		w.bucket, w.upload, w.state, w.manifest, w.tidied = k.Bucket, u, state.Record, file.Record.Manifest, false
	}
	needed := w.manifest.Names(u.ID, part)
	if w.state.Live {
		needed = !w.Expired(u.ID, &w.state)
	}
	if needed || w.tidied {
		return nil
	}
	w.tidied = true
	// Tidy may wait long for a quorum, and may be broken off anywhere. It must not hold up a server that is stopping.
	outcome := env.NewMailbox[error](w.Runtime)
	w.Runtime.Go(func() { outcome.Put(w.Tidy(k.Bucket, u)) })
	for {
		if err, ended := outcome.Take(tick); ended || w.Tasks.Stopped() {
			return err
		}
	}
}
