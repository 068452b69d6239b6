package reclaim

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

const (
	// pageKeys is how many keys one scan of the index sees. Nothing may block during a scan, so the work follows each page.
	pageKeys = 256
	// walkShare is the least ratio of the pause between two walks over the uploads to the time spent reading the index.
	walkShare = 100
	// bucketPause is added to that pause for each bucket, since most have no upload, and each costs a search of the index.
	bucketPause = 10 * time.Millisecond
)

// forgetPass drops the tombstones and promises from before each route's floor (rule 7). It acts on the config as it stood
// a grace period ago, which lets slow requests end undisturbed. That adds no safety: the marks refuse whatever is slower still.
func (r *Reclaimer) forgetPass() func() error {
	aged, agedAt := r.Feed.Current(), r.Owner.NoteClock()
	return func() (err error) {
		if r.Owner.NoteClock()-agedAt < r.Feed.Current().Settings.GracePeriod() {
			return nil
		}
		for from, seen := (record.Key{}), pageKeys; seen == pageKeys && err == nil && !r.Tasks.Stopped(); {
			var keys []record.Key
			seen = 0
			err = r.Owner.Tombstones(from, func(k record.Key, needed record.WindowNum) bool {
				if route := aged.RouteOf(k); route != nil && needed <= route.Floor() {
					keys = append(keys, k)
				}
				from, seen = k.Next(), seen+1
				return seen < pageKeys
			})
			if err == nil {
				err = r.Owner.Forget(keys, aged)
			}
		}
		if err == nil {
			r.forgotten.Store(int64(agedAt))
		}
		aged, agedAt = r.Feed.Current(), r.Owner.NoteClock()
		return err
	}
}

// tidyPass looks through this server's own records for multipart uploads that have expired, and for parts that
// nothing seems to need. It only suspects: Tidy decides, on confirmed reads.
func (r *Reclaimer) tidyPass() func() error {
	ended, rest := r.Owner.NoteClock(), time.Duration(0)
	return func() error {
		began, cfg := r.Owner.NoteClock(), r.Feed.Current()
		if began-ended < max(rest, min(cfg.Settings.GracePeriod(), r.garbageWait(cfg))) {
			return nil
		}
		var buckets []record.BucketID
		for _, id := range r.Owner.Held() {
			if route := cfg.Route(id); route != nil {
				buckets = append(buckets, route.Span.Bucket)
			}
		}
		slices.Sort(buckets)
		whole, pause := true, time.Duration(0)
		for _, bucket := range slices.Compact(buckets) {
			w := &uploadWalk{Reclaimer: r}
			if err := w.walk(bucket); err != nil {
				r.Log.Debug("uploads kept for now", "bucket", bucket, "error", err)
				whole = false
			}
			pause += walkShare*w.reading + bucketPause
		}
		if whole {
			r.tidied.Store(int64(began))
		}
		ended, rest = r.Owner.NoteClock(), min(pause, cfg.Settings.LongestGrace())
		return nil
	}
}

// uploadWalk goes through the uploads of one bucket.
type uploadWalk struct {
	*Reclaimer
	reading time.Duration

	// The upload last looked at, and what this server has of it.
	upload record.Upload
	state  record.Entry
	files  []record.Entry // the key's head, and its rows that name the upload
	done   bool
}

func (w *uploadWalk) walk(bucket record.BucketID) (err error) {
	for from, seen := (record.Key{Bucket: bucket, Name: record.FirstInternal}), pageKeys; seen == pageKeys && err == nil; {
		var keys []record.Key
		began, cfg := w.Runtime.Elapsed(), w.Feed.Current()
		seen = 0
		err = w.Owner.LocalEntries(from, func(e *record.Entry) bool {
			if record.IsRow(e.Key.Name) {
				from.Name, seen = record.PastFolder(record.RowsPrefix("")), pageKeys
				return false
			}
			if e.Record.Live && record.KindOf(e.Key.Name) != record.MetersName && cfg.InCharge(e.Key) == w.Self {
				keys = append(keys, e.Key)
			}
			from, seen = e.Key.Next(), seen+1
			return seen < pageKeys && !w.Tasks.Stopped()
		})
		w.reading += w.Runtime.Elapsed() - began
		for ; len(keys) > 0 && err == nil && !w.Tasks.Stopped(); keys = keys[1:] {
			err = w.visit(keys[0])
		}
	}
	return err
}

func (w *uploadWalk) visit(k record.Key) (err error) {
	name := record.ParseName(k.Name)
	u, part := name.Upload, name.Part
	if u != w.upload {
		if w.state, err = w.Owner.LocalEntry(record.Key{Bucket: k.Bucket, Name: u.Name()}, false); err != nil {
			return err
		}
		if w.files, err = w.filesOf(record.Key{Bucket: k.Bucket, Name: u.File}, u.ID); err != nil {
			return err
		}
		w.upload, w.done = u, false
	}
	needed := slices.ContainsFunc(w.files, func(f record.Entry) bool { return f.Record.Manifest.Names(u.ID, part) })
	if w.state.Record.Live {
		needed = !w.Expired(u.ID, &w.state.Record)
	}
	if needed || w.done {
		return nil
	}
	w.done = true
	// Tidy may wait long for a quorum, and may be broken off anywhere. It must not hold up a server that is stopping.
	outcome := env.NewMailbox[error](w.Runtime)
	w.Runtime.Go(func() { outcome.Put(w.Tidy(k.Bucket, u)) })
	for {
		if err, ended := outcome.Take(tick); ended || w.Tasks.Stopped() {
			return err
		}
	}
}

func (w *uploadWalk) filesOf(k record.Key, id record.UploadID) ([]record.Entry, error) {
	head, err := w.Owner.LocalEntry(k, false)
	if err != nil || head.Record.History == nil {
		return []record.Entry{head}, err
	}
	rows, err := w.Owner.LocalRowsNaming(k, id)
	return append(rows, head), err
}
