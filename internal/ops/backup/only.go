package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/remote"
)

// stripeWith returns the index of the stripe that would have a key, or -1.
func stripeWith(stripes []stripe, key string) int {
	hash := extension.KeyHash(key)
	return slices.IndexFunc(stripes, func(s stripe) bool { return s.has(hash) })
}

// restoreSelected writes those of the listed files that are absent, or whose bytes the cluster has lost.
func (r *restoration) restoreSelected(ctx context.Context) error {
	// If the endpoints are of lost servers, one call says so, and not each file after all its attempts.
	existing, err := r.existingBuckets(ctx)
	if err != nil {
		return err
	}
	if r.Bucket != "" {
		if r.Only, err = r.Only.within(r.Bucket); err != nil {
			return err
		}
	}
	for _, bucket := range r.Only.buckets {
		r.fail(ctx, bucket, "", errors.New("--only lists the bucket without a key: restore it with --bucket alone"))
	}
	keys := map[string][]string{}
	for file := range r.Only.Files {
		switch {
		case !r.Shard.has(file.Key):
		case file.Version != "":
			r.fail(ctx, file.Bucket, file.Key, fmt.Errorf("its version %s cannot be put back in its place: "+
				"restore the bucket into another cluster to get it", file.Version))
		default:
			keys[file.Bucket] = append(keys[file.Bucket], file.Key)
			r.expect(Count{Files: 1})
		}
	}
	buckets := slices.Sorted(maps.Keys(keys))
	return r.sideBySide(ctx, len(buckets), func(i int) error {
		f := &filling{restoration: r, bucket: remote.Bucket{Name: buckets[i], Born: existing[buckets[i]].Born}}
		f.restoreKeys(ctx, slices.Sorted(slices.Values(keys[buckets[i]])))
		return nil
	})
}

// beginSelected refuses a bucket in which the listed files could do harm.
func (f *filling) beginSelected(ctx context.Context) error {
	if err := f.begin(ctx); err != nil {
		return err
	}
	if f.state.Restoring {
		return f.refuseOtherSnapshot()
	}
	return f.Cluster.CheckKeepsOlder(ctx, f.bucket.Name)
}

func (f *filling) restoreKeys(ctx context.Context, keys []string) {
	bucket := f.bucket.Name
	if err := f.beginSelected(ctx); err != nil {
		for _, key := range keys {
			f.fail(ctx, bucket, key, err)
		}
		return
	}
	stripes := f.snapshot.buckets[bucket]
	cursors, err := f.vault.cursorsOn(ctx, stripes)
	if !f.checkRead(ctx, bucket, "", err) {
		return
	}
	defer f.pending.Wait()
	for _, key := range keys {
		var e *entry
		if i := stripeWith(stripes, key); i >= 0 {
			if e, err = cursors[i].take(ctx, key); !f.checkRead(ctx, bucket, key, err) {
				continue
			}
		}
		f.transfer(&f.pending, func(buffer *bytes.Buffer) {
			if e != nil && e.hasHistory() && f.state.Restoring && !f.Only.Audited {
				f.writeHistory(ctx, e, listed{}, buffer) // later, nothing could be put beneath its current version
			} else if err := f.restoreKey(ctx, remote.Write{Bucket: bucket, Key: key}, e, buffer); err != nil {
				f.fail(ctx, bucket, key, err)
			}
		})
	}
}

// restoreKey takes no entry for a file that the snapshot lacks.
func (f *filling) restoreKey(ctx context.Context, w remote.Write, e *entry, buffer *bytes.Buffer) error {
	lost, lostErr := f.Cluster.LostFile(ctx, w.Bucket, w.Key)
	present, headErr := f.Cluster.Head(ctx, w.Bucket, w.Key)
	if err := errors.Join(lostErr, headErr); err != nil {
		return fmt.Errorf("reading from the cluster: %w", err)
	}
	switch {
	case f.Only.Audited && !lost.Exists(): // a user has saved or deleted it since the audit
		f.count(present.Size, false)
		return nil
	case e == nil && f.Bucket != "" && strings.HasPrefix(w.Key, f.Bucket+"/"):
		return errors.New("the snapshot lacks this file: with --bucket, list each key without its bucket")
	case e == nil, e.Marker:
		return errors.New("the snapshot lacks this file")
	case lost.Exists() && !lost.HasBytesOf(e.look()):
		return errors.New("the snapshot has another version than the one that is lost: " +
			"to get it, delete the file and list its key in --only")
	case lost.Exists():
		// The headers were not lost, and may be newer than the snapshot's.
		w.Header = lost.Headers(remote.IsStored)
		maps.Copy(w.Header, lost.Headers(remote.IsOfLock))
		saved, err := e.header()
		if err != nil {
			return err
		}
		maps.Copy(w.Header, remote.File{Header: saved}.Headers(remote.IsChecksum))
		w.IfETag, w.IfVersion = lost.ETag, lost.Header.Get(extension.VersionHeader)
	case present.Exists():
		return f.leaveSelected(ctx, e, present.Look)
	default:
		w.IfAbsent = true
	}
	w.Query = remote.ReplacingLost()
	if f.state.Restoring && w.IfAbsent {
		w.Query = f.bucket.Filling()
	}
	f.write(ctx, w, e, buffer)
	return nil
}

// leaveSelected judges a file as a comparison does. Only a listing has the date of a change of tags.
func (f *filling) leaveSelected(ctx context.Context, e *entry, look remote.Look) error {
	present := remote.Listed{Look: look}
	if look != e.look() {
		for page, err := range f.Cluster.Pages(ctx, remote.Listing{Bucket: f.bucket.Name, Prefix: e.Key}) {
			if err != nil {
				return fmt.Errorf("listing it: %w", err)
			}
			if len(page) > 0 && page[0].Key == e.Key {
				present = page[0]
			}
			break
		}
	}
	f.leave(ctx, e, present)
	return nil
}
