package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/remote"
)

var errOtherHistory = errors.New("it was saved while its versions were being restored: that save stays, " +
	"and the snapshot's newer versions are left out")

// restoredOf returns how many of some versions, oldest first, a restore has written. It reports false if the key has
// others.
func (l *listed) restoredOf(versions []entry) (n int, ok bool) {
	n = len(l.versions)
	if n > len(versions) || n == 0 && l.Exists() {
		return 0, false
	}
	for i := range n {
		has, want := l.versions[n-1-i].Look(), &versions[i]
		if has.Exists() == want.Marker || has.Size != want.Size || want.keepsETag() && has.ETag != want.ETag {
			return 0, false
		}
	}
	return n, true
}

// keepsETag reports whether a restore gives a file the same one.
func (e *entry) keepsETag() bool { return md5In(e.ETag) != nil || e.Parts != nil }

// lacksSomeOf reports whether a restore has yet to write some of the versions of an entry that has several.
func (l *listed) lacksSomeOf(e *entry) bool {
	n, ok := l.restoredOf(e.versions())
	return len(e.Older) > 0 && ok && n <= len(e.Older)
}

// writeHistory writes an entry's versions in their order, each on condition that the one before it is current.
// It reports whether nothing is left to do.
func (f *filling) writeHistory(ctx context.Context, e *entry, present listed, buffer *bytes.Buffer) bool {
	versions := e.versions()
	done, _ := present.restoredOf(versions)
	f.countKept(versions[:done]...)
	err := f.enableVersioning()
	for ; done < len(versions) && err == nil; done++ {
		if err = f.writeVersion(ctx, versions, done, buffer); remote.StatusOf(err) != 0 {
			err = f.judgeRefusal(ctx, versions, done, err)
		}
		if err == nil && !versions[done].Marker {
			f.count(versions[done].Size, true)
		}
	}
	if ofVault, ok := errors.AsType[vaultError](err); ok {
		return f.checkRead(ctx, f.bucket.Name, e.Key, ofVault.cause)
	}
	if errors.Is(err, errOtherHistory) {
		f.fail(ctx, f.bucket.Name, e.Key, err)
		return true
	} else if err != nil {
		f.fail(ctx, f.bucket.Name, e.Key, f.clusterFault(err))
	}
	return err == nil
}

func (f *filling) writeVersion(ctx context.Context, versions []entry, n int, buffer *bytes.Buffer) (err error) {
	v := &versions[n]
	w := remote.Write{Bucket: f.bucket.Name, Key: v.Key, Query: f.bucket.Filling()}
	w.IfAbsent = n == 0 || versions[n-1].Marker
	if !w.IfAbsent {
		current, err := f.Cluster.Head(ctx, w.Bucket, w.Key)
		if err != nil {
			return fmt.Errorf("reading from the cluster: %w", err)
		}
		if before := &versions[n-1]; !current.Exists() || before.keepsETag() && current.ETag != before.ETag {
			return errOtherHistory
		}
		w.IfETag, w.IfVersion = current.ETag, current.Header.Get(extension.VersionHeader)
	}
	if v.Marker {
		return f.Cluster.DeleteIf(ctx, w)
	}
	if w.Header, err = v.header(); err != nil {
		return err
	}
	return f.vault.putBack(ctx, f.Cluster, w, v, buffer)
}

// judgeRefusal returns nil if the cluster has a version all the same, from an attempt whose answer was lost.
func (f *filling) judgeRefusal(ctx context.Context, versions []entry, n int, refusal error) error {
	var present listed
	key := versions[n].Key
	err := listVersions(ctx, f.Cluster, remote.Listing{Bucket: f.bucket.Name, Prefix: key}, func(first listed) bool {
		if first.Key == key {
			present = first
		}
		return false
	})
	switch done, ok := present.restoredOf(versions); {
	case err == nil && !ok:
		return errOtherHistory
	case err == nil && done == n+1:
		return nil
	}
	return refusal
}
