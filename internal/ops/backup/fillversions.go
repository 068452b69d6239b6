package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
)

var (
	errOtherHistory = errors.New("it has a save that is not the snapshot's, beneath which no version can be put: " +
		"to keep that save and do without the snapshot's versions, use --bucket and --accept-loss")
	errOlderIsCurrent = errors.New("its current version is one that the snapshot has as replaced or deleted: " +
		"delete the file, and unless it is to stay deleted list its key in --only")
	errRestoredTwice = errors.New("it has an old version again, which 0.5.0 may have restored twice: " +
		"unless a user has saved that, remove the later copies by their ids")
)

// hasHistory reports whether an entry needs a bucket with versioning. Without that it would become the null version.
func (e *entry) hasHistory() bool { return len(e.Older) > 0 || e.Version != "" || e.hasLock() }

func (e *entry) hasLock() bool { return e.Lock != record.Lock{} }

// keepsETag reports whether a restore gives a file the same one.
func (e *entry) keepsETag() bool { return md5In(e.ETag) != nil || e.Parts != nil }

func (e *entry) isRestoredAs(has remote.Look) bool {
	return has.Exists() != e.Marker && has.Size == e.Size && (!e.keepsETag() || has.ETag == e.ETag)
}

// restoredOf returns how many of some versions, oldest first, a restore has dealt with. It may have passed over
// damaged ones, and put a delete marker in place of the last. ok is false if the key has any other version,
// except for new files above them all, which 0.5.0 let teams save.
func (l *listed) restoredOf(versions []entry) (n int, ok bool) {
	if len(l.versions) == 0 && l.Exists() {
		return 0, false
	}
	possible := append(slices.Clip(versions), entry{Marker: true})
	for _, v := range slices.Backward(l.versions) {
		isIt := func(want entry) bool { return want.isRestoredAs(v.Look()) }
		if n >= len(versions) && !slices.ContainsFunc(possible, isIt) {
			continue
		}
		i := slices.IndexFunc(possible[n:], isIt)
		// A null version is from before versioning shut the teams out.
		if i < 0 || v.ID == remote.NullVersion && len(versions) > 1 {
			return 0, false
		}
		n += i + 1
	}
	return min(n, len(versions)), true
}

// split parts the files among some versions into those that the key has, in that order, and the rest.
func (l *listed) split(versions []entry) (had, lacked []entry) {
	looks := []remote.Look{l.Look}
	for i := 1; i < len(l.versions); i++ {
		looks = append(looks, l.versions[i].Look())
	}
	slices.Reverse(looks)
	for _, want := range versions {
		switch i := slices.IndexFunc(looks, want.isRestoredAs); {
		case want.Marker:
		case i < 0:
			lacked = append(lacked, want)
		default:
			had, looks = append(had, want), looks[i+1:]
		}
	}
	return had, lacked
}

// lacksSomeOf reports whether a key has anything but exactly the versions of an entry with a history.
func (l *listed) lacksSomeOf(e *entry) bool {
	if !e.hasHistory() {
		return false
	}
	versions := e.versions()
	n, ok := l.restoredOf(versions)
	_, lacked := l.split(versions)
	return !ok || n < len(versions) || len(lacked) > 0
}

// stopsShortOf reports whether a key has an entry's oldest versions and no more, and so serves an outdated file.
func (l *listed) stopsShortOf(e *entry) bool {
	n, ok := l.restoredOf(e.versions())
	return ok && l.Exists() && n == len(l.versions) && n <= len(e.Older) && !e.isRestoredAs(l.Look)
}

// repeatsOlderOf reports whether a key has one of an entry's noncurrent files more often than the entry does.
func (l *listed) repeatsOlderOf(e *entry) bool {
	surplus := map[string]int{}
	for _, v := range l.versions {
		surplus[v.ETag]++
	}
	for _, v := range e.versions() {
		surplus[v.ETag]--
	}
	return slices.ContainsFunc(e.Older, func(v entry) bool { return !v.Marker && surplus[v.ETag] > 0 })
}

// servesOneOf reports whether the key's current file has the id of one of some versions.
func (l *listed) servesOneOf(versions []entry) bool {
	return l.Exists() && l.versions != nil &&
		slices.ContainsFunc(versions, func(v entry) bool { return v.Version == l.versions[0].ID })
}

// tip is a key's current version, as the condition of the next write names it.
type tip struct {
	source string
	isFile bool
}

func (l *listed) tip() tip {
	if len(l.versions) == 0 {
		return tip{source: extension.NoVersion}
	}
	return tip{l.versions[0].BatonSource, l.Exists()}
}

// listKey returns the zero listed for a key that has no version.
func listKey(ctx context.Context, cluster *remote.Store, bucket, key string) (present listed, _ error) {
	err := listVersions(ctx, cluster, remote.Listing{Bucket: bucket, Prefix: key}, func(first listed) bool {
		if first.Key == key {
			present = first
		}
		return false
	})
	if err != nil {
		return present, fmt.Errorf("listing its versions: %w", err)
	}
	return present, nil
}

// replay writes one key's versions in their order, each on exactly the one before it. So of any number of processes,
// and of any number of attempts, only one adds each version.
type replay struct {
	*filling
	key      string
	versions []entry
	buffer   *bytes.Buffer
	done     int
	on       tip
}

func (f *filling) writeHistory(ctx context.Context, e *entry, present listed, buffer *bytes.Buffer) {
	r := &replay{filling: f, key: e.Key, versions: e.versions(), buffer: buffer, on: present.tip()}
	err := f.enableVersioning()
	if err == nil && slices.ContainsFunc(r.versions, func(v entry) bool { return v.hasLock() }) {
		err = f.enableLocks()
	}
	if err == nil && present.Key != "" { // it may have been listed before the bucket had versioning
		err = r.catchUp(ctx)
	}
	for err == nil && r.done < len(r.versions) {
		if err = r.step(ctx); f.AcceptLoss && isTheVersionsFault(err) {
			f.failWrite(ctx, f.bucket.Name, e.Key, err)
			f.lacking.Store(true)
			r.passOver()
			err = context.Cause(ctx)
		}
	}
	switch {
	case err == nil:
		return
	case errors.Is(err, errOtherHistory):
		f.fail(ctx, f.bucket.Name, e.Key, err)
	default:
		f.failWrite(ctx, f.bucket.Name, e.Key, err)
		f.unfinished.Store(true)
	}
	f.lacking.Store(true)
}

// isTheVersionsFault reports whether the vault does not give a version, or the cluster will never take it.
func isTheVersionsFault(err error) bool {
	_, ofVault := errors.AsType[vaultError](err)
	return ofVault || remote.StatusOf(err) == http.StatusBadRequest
}

// passOver does without the next version. A delete marker takes the current one's place, or an older one would.
func (r *replay) passOver() {
	if v := &r.versions[r.done]; r.done == len(r.versions)-1 && !v.Marker {
		*v = entry{Marker: true}
	} else {
		r.done++
	}
}

// step writes the next version, or learns that another process or an attempt whose answer was lost has done so.
func (r *replay) step(ctx context.Context) error {
	v, before := &r.versions[r.done], r.on
	if v.Marker && !r.on.isFile {
		r.done++
		return nil
	}
	made, err := r.writeVersion(ctx, v)
	if err != nil && remote.StatusOf(err) == 0 {
		return err
	}
	if err == nil && made != "" {
		if !v.Marker {
			r.count(v.Size, true)
		}
		r.done, r.on = r.done+1, tip{made, !v.Marker}
		return nil
	}
	if err := r.catchUp(ctx); err != nil || r.on != before {
		return err
	}
	if err == nil {
		return errors.New("the cluster does not list the version that it has just stored")
	}
	return err
}

// writeVersion returns the id of the new version, if the answer has it.
func (r *replay) writeVersion(ctx context.Context, v *entry) (made string, err error) {
	w := remote.Write{Bucket: r.bucket.Name, Key: r.key, Query: r.bucket.Filling(), Made: &made}
	w.Query.Set(extension.KeepParam, extension.KeepAll)
	w.IfVersion, w.IfAbsent = r.on.source, !r.on.isFile
	if r.on.isFile {
		w.IfETag = remote.AnyETag
	}
	if v.Marker {
		err = r.Cluster.DeleteIf(ctx, w)
	} else if w.Header, err = v.header(); err == nil {
		err = r.vault.putBack(ctx, r.Cluster, w, v, r.buffer)
	}
	return made, err
}

// catchUp goes on from the versions that the cluster lists.
func (r *replay) catchUp(ctx context.Context) error {
	present, err := listKey(ctx, r.Cluster, r.bucket.Name, r.key)
	if err != nil {
		return err
	}
	n, ok := present.restoredOf(r.versions)
	if !ok {
		return errOtherHistory
	}
	if n > r.done && !r.countOrName(ctx, present, r.versions[r.done:n]) {
		r.lacking.Store(true)
	}
	r.done, r.on = max(r.done, n), present.tip()
	return nil
}

// countOrName accounts for versions that a restore has dealt with, and reports whether the key has them all.
func (f *filling) countOrName(ctx context.Context, present listed, versions []entry) bool {
	had, lacked := present.split(versions)
	f.countKept(had...)
	f.nameLacked(ctx, lacked)
	return len(lacked) == 0
}

func (f *filling) nameLacked(ctx context.Context, versions []entry) {
	for _, v := range versions {
		file := api.File{Bucket: f.bucket.Name, Key: v.Key, Version: cmp.Or(v.Version, remote.NullVersion)}
		f.failFile(ctx, file, fmt.Errorf("it lacks the snapshot's version %s, which cannot be put beneath newer ones: "+
			"unless that was removed or has expired, restore the bucket into another cluster to get it", file.Version))
	}
}

// mostSkew is how far the clock that has dated a snapshot can be from the cluster's, which has taken its signatures.
const mostSkew = 15 * time.Minute

// hasLostTags reports whether a listed file has the entry's bytes and date, and lacks a change of tags that the entry has.
// An entry of 0.5.0 has no date for that. The file's tags must then be its first, or be from before the snapshot.
func (f *filling) hasLostTags(e *entry, has remote.Look, changed int64) bool {
	want, at := e.look(), time.Unix(0, changed)
	switch {
	case !has.HasBytesOf(want) || has.Modified != want.Modified || has.Tags == want.Tags || changed <= 0:
		return false
	case e.Changed != 0:
		return changed <= e.Changed
	default:
		return !e.Unripe && at.Unix() <= has.Modified || at.Before(f.snapshot.Time.Add(-mostSkew))
	}
}

// nameLostChanges names each version whose lock has gone back, and each noncurrent one whose tags have.
func (f *filling) nameLostChanges(ctx context.Context, e *entry, present listed) {
	if present.versions == nil {
		return
	}
	saved := byVersion([]*entry{e})
	saved[remote.NullVersion] = saved[""]
	for i, v := range present.versions {
		if i > 0 && slices.ContainsFunc(saved[v.ID], func(want *entry) bool { return f.hasLostTags(want, v.Look(), v.BatonChanged) }) {
			f.failFile(ctx, api.File{Bucket: f.bucket.Name, Key: e.Key, Version: v.ID},
				fmt.Errorf("its version %s has older tags than the snapshot's: put them again", v.ID))
		}
		if slices.ContainsFunc(saved[v.ID], func(want *entry) bool { return want.Lock != v.BatonLock && v.BatonChanged < want.Changed }) {
			f.failFile(ctx, api.File{Bucket: f.bucket.Name, Key: e.Key, Version: v.ID},
				fmt.Errorf("its version %s has an older lock than the snapshot's: set that again", v.ID))
		}
	}
}
