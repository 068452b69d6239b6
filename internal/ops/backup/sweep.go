package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
)

// sweep deletes the objects of removed runs that no other run names (rule V4).
type sweep struct {
	*job
	runs *survey
	// roots has, for each bucket's folder, the indexes that any receipt of a kept run names.
	// The value says whether a head names that receipt.
	roots map[string]map[object]bool
}

func newSweep(ctx context.Context, j *job) (s *sweep, err error) {
	for range surveys {
		s = &sweep{job: j, roots: map[string]map[object]bool{}}
		if s.runs, err = j.vault.survey(ctx); err != nil {
			return nil, err
		}
		rootsErr := s.findRoots(ctx)
		if err = j.vault.confirm(ctx, s.runs); !errors.Is(err, errOtherPrune) {
			return s, errors.Join(rootsErr, err)
		}
	}
	return nil, err
}

func (s *sweep) findRoots(ctx context.Context) error {
	inHead := map[string]bool{}
	for _, prefix := range s.runs.receiptFolders() {
		err := s.vault.each(ctx, prefix, func(name string) {
			if !s.runs.isRemoved(runIn(name, 1)) {
				inHead[name] = false
			}
		})
		if err != nil {
			return err
		}
	}
	for _, h := range s.runs.snapshots {
		for _, name := range h.Receipts {
			inHead[name] = true
		}
	}
	for name, named := range inHead {
		r, err := load[receipt](ctx, s.vault, object{Name: name})
		if err != nil && (named || !errors.Is(err, errDamaged)) {
			return err
		}
		for _, stripe := range r.Stripes {
			s.addRoot(folderOf(stripe.Bucket), stripe.Index, named)
		}
	}
	return nil
}

func (s *sweep) addRoot(folder string, index object, named bool) {
	if !s.Shard.has(folder) {
		return
	}
	if s.roots[folder] == nil {
		s.roots[folder] = map[object]bool{}
	}
	s.roots[folder][index] = s.roots[folder][index] || named
}

// runIn returns the run that a name has after so many slashes.
func runIn(name string, slashes int) string { return strings.SplitN(name, "/", slashes+2)[slashes] }

func (s *sweep) run(ctx context.Context) error {
	ofRemovedRun := func(name string) bool { return s.runs.isRemoved(runIn(name, 1)) }
	for _, folder := range []string{snapshotsFolder, runsFolder, endsFolder, exportsFolder, closedFolder} {
		if err := s.deleteIn(ctx, folder, ofRemovedRun); err != nil {
			return err
		}
	}
	withData, dataErr := s.vault.folders(ctx, dataFolder)
	withLists, listsErr := s.vault.folders(ctx, listsFolder)
	if err := errors.Join(dataErr, listsErr); err != nil {
		return err
	}
	folders := slices.Compact(slices.Sorted(slices.Values(append(withData, withLists...))))
	folders = slices.DeleteFunc(folders, func(folder string) bool { return !s.Shard.has(folder) })
	return s.sideBySide(ctx, len(folders), func(i int) error { return s.sweepBucket(ctx, folders[i]) })
}

func (s *sweep) sweepBucket(ctx context.Context, folder string) error {
	var prefixes []string
	for _, top := range []string{dataFolder, listsFolder} {
		runs, err := s.vault.folders(ctx, top+folder+"/")
		if err != nil {
			return err
		}
		for _, run := range runs {
			if s.runs.isRemoved(run) {
				prefixes = append(prefixes, top+folder+"/"+run+"/")
			}
		}
	}
	if len(prefixes) == 0 {
		return nil
	}
	live, err := s.liveIn(ctx, folder)
	if errors.Is(err, errDamaged) {
		s.fail(ctx, folder, "", fmt.Errorf("%w; nothing of this bucket is deleted until that snapshot expires", err))
		return nil
	}
	for i := 0; i < len(prefixes) && err == nil; i++ {
		err = s.deleteIn(ctx, prefixes[i], live.isGarbage)
	}
	return err
}

func (s *sweep) liveIn(ctx context.Context, folder string) (*liveSet, error) {
	live := &liveSet{lists: map[string]bool{}, chunks: chunkSet{}}
	for index, named := range s.roots[folder] {
		err := live.addIndex(ctx, s.vault, index)
		if errors.Is(err, errDamaged) {
			if err := s.vault.confirm(ctx, s.runs); err != nil {
				return nil, err
			}
			// A receipt that came after its run's head may name what was pruned before. No head will name it.
			if !named {
				continue
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return live, nil
}

func (s *sweep) deleteIn(ctx context.Context, prefix string, garbage func(name string) bool) error {
	var pending sync.WaitGroup
	defer pending.Wait()
	return s.vault.each(ctx, prefix, func(name string) {
		if !strings.HasPrefix(name, prefix) || !garbage(name) {
			return
		}
		s.transfer(&pending, func(*bytes.Buffer) {
			if err := s.vault.store.Delete(ctx, s.vault.bucket, name); err != nil {
				s.stop(fmt.Errorf("deleting %s from the vault: %w", name, err))
				return
			}
			s.count(0, false)
		})
	})
}

// liveSet is what the kept runs name of one bucket.
type liveSet struct {
	lists  map[string]bool
	chunks chunkSet
}

func (l *liveSet) addIndex(ctx context.Context, v *Vault, index object) error {
	l.lists[index.Name] = true
	segments, err := v.segmentsOf(ctx, index)
	if err != nil {
		return err
	}
	for _, segment := range segments {
		if l.lists[segment.Name] {
			continue
		}
		entries, err := load[[]entry](ctx, v, segment.object)
		if err != nil {
			return err
		}
		l.lists[segment.Name] = true
		for _, e := range entries {
			for c := range e.allChunks() {
				l.chunks.add(c)
			}
		}
	}
	return nil
}

// isGarbage spares a name that no run can have written.
func (l *liveSet) isGarbage(name string) bool {
	if strings.HasPrefix(name, listsFolder) {
		return !l.lists[name]
	}
	c, isChunk := chunkNamed(name)
	return isChunk && !l.chunks.has(c)
}
