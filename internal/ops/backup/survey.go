package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"
)

// surveys bounds the tries at a survey beside prunes that keep removing snapshots.
const surveys = 10

var runName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.:-]{0,79}$`)

func checkName(name string) error {
	if !runName.MatchString(name) {
		return fmt.Errorf("%q is no snapshot's name: use up to 80 letters, digits and, after the first, _.:-", name)
	}
	return nil
}

// survey is the runs of a vault.
type survey struct {
	snapshots  []*head // oldest first
	unfinished []*plan // oldest first
	// closed and removed are names, in order. A removed run is in no other list.
	closed, removed []string
}

func (s *survey) isRemoved(run string) bool {
	_, found := slices.BinarySearch(s.removed, run)
	return found
}

// pins reports whether an unfinished run builds on a snapshot.
func (s *survey) pins(snapshot string) bool {
	return slices.ContainsFunc(s.unfinished, func(p *plan) bool { return p.Base == snapshot })
}

// survey returns a view during which no run was removed (rule V5).
// Otherwise it could miss both a base and the run that had just finished on it.
func (v *Vault) survey(ctx context.Context) (*survey, error) {
	for range surveys {
		s, err := v.surveyOnce(ctx)
		if err == nil {
			err = v.confirm(ctx, s)
		}
		if !errors.Is(err, errOtherPrune) {
			return s, err
		}
	}
	return nil, errOtherPrune
}

var errOtherPrune = errors.New("another prune is removing snapshots: run this again once it has ended")

// confirm fails if a run has been removed since the survey began.
func (v *Vault) confirm(ctx context.Context, s *survey) error {
	removed, err := v.names(ctx, removedFolder)
	if err == nil && !slices.Equal(removed, s.removed) {
		return errOtherPrune
	}
	return err
}

func (v *Vault) surveyOnce(ctx context.Context) (_ *survey, err error) {
	listed := map[string][]string{}
	for _, folder := range []string{removedFolder, closedFolder, runsFolder, snapshotsFolder} {
		if listed[folder], err = v.namesPast(ctx, folder, listed[removedFolder]); err != nil {
			return nil, err
		}
	}
	s := &survey{removed: listed[removedFolder]}
	s.closed = slices.DeleteFunc(listed[closedFolder], s.isRemoved)
	runs := slices.Compact(slices.Sorted(slices.Values(append(listed[runsFolder], listed[snapshotsFolder]...))))
	for _, run := range slices.DeleteFunc(runs, s.isRemoved) {
		if h, err := v.head(ctx, run); err != nil {
			return nil, err
		} else if h != nil {
			s.snapshots = append(s.snapshots, h)
			continue
		}
		if p, err := v.plan(ctx, run); err != nil {
			return nil, err
		} else if p != nil {
			s.unfinished = append(s.unfinished, p)
		}
	}
	slices.SortStableFunc(s.snapshots, byAge)
	slices.SortStableFunc(s.unfinished, func(a, b *plan) int {
		return cmp.Or(a.Number-b.Number, a.Time.Compare(b.Time))
	})
	return s, nil
}

// checkListed fails for a snapshot that no survey would find. It could be restored only by one who knows its name.
func (v *Vault) checkListed(ctx context.Context, snapshot string) error {
	removed, err := v.names(ctx, removedFolder)
	if err != nil || slices.Contains(removed, snapshot) {
		return err
	}
	for _, folder := range []string{snapshotsFolder, runsFolder} {
		if names, err := v.namesPast(ctx, folder, removed); err != nil || slices.Contains(names, snapshot) {
			return err
		}
	}
	if isRemoved, err := v.has(ctx, removedFolder+snapshot); err != nil || isRemoved {
		return err
	}
	return fmt.Errorf("the vault does not list the snapshot %s, which it has just stored", snapshot)
}

func byAge(a, b *head) int { return cmp.Or(a.Number-b.Number, a.Time.Compare(b.Time)) }

func checkFormat(run string, format int) error {
	if format != vaultFormat {
		return fmt.Errorf("the snapshot %s has format %d, and this build reads %d", run, format, vaultFormat)
	}
	return nil
}

// head returns nil for a run that has not finished.
func (v *Vault) head(ctx context.Context, run string) (*head, error) {
	h, err := find[head](ctx, v, snapshotsFolder+run)
	if errors.Is(err, errDamaged) {
		return nil, fmt.Errorf("%w; delete that object, and have prune --abandon %s write it again", err, run)
	} else if h == nil {
		return nil, err
	}
	return h, checkFormat(run, h.Format)
}

// plan returns nil for a run that has not begun.
func (v *Vault) plan(ctx context.Context, run string) (*plan, error) {
	p, err := find[plan](ctx, v, runsFolder+run)
	if p == nil {
		return nil, err
	}
	return p, checkFormat(run, p.Format)
}

// isClosed reads the two marks in this order, since a prune deletes the first once it has written the second.
func (v *Vault) isClosed(ctx context.Context, run string) (bool, error) {
	if closed, err := v.has(ctx, closedFolder+run); closed || err != nil {
		return closed, err
	}
	return v.has(ctx, removedFolder+run)
}

// contents is a snapshot, with the stripes of each bucket.
type contents struct {
	*head
	buckets map[string][]stripe
	ends    []history // of each shard
	planID  string    // empty unless every receipt has been read
}

// open reads a snapshot by its name.
func (v *Vault) open(ctx context.Context, name string) (*contents, error) {
	if err := checkName(name); err != nil {
		return nil, err
	}
	h, err := v.head(ctx, name)
	if err != nil {
		return nil, err
	}
	switch removed, err := v.has(ctx, removedFolder+name); {
	case err != nil:
		return nil, err
	case removed:
		return nil, fmt.Errorf("the snapshot %s has been pruned or abandoned", name)
	case h == nil:
		return nil, fmt.Errorf("the vault has no complete snapshot %s: see baton backup list", name)
	}
	return v.contentsOf(ctx, h)
}

// contentsOf returns what it has read so far beside an error.
func (v *Vault) contentsOf(ctx context.Context, h *head) (*contents, error) {
	c := &contents{head: h, buckets: map[string][]stripe{}}
	for i, name := range h.Receipts {
		r, err := load[receipt](ctx, v, object{Name: name})
		if err != nil {
			return c, err
		}
		if i == len(h.Receipts)-1 {
			c.planID = r.Plan
		}
		c.ends = append(c.ends, r.History)
		for _, s := range r.Stripes {
			c.buckets[s.Bucket] = append(c.buckets[s.Bucket], s)
		}
	}
	return c, nil
}

// List returns the snapshots and the unfinished runs, oldest first.
func (v *Vault) List(ctx context.Context) ([]Snapshot, error) {
	s, err := v.survey(ctx)
	if err != nil {
		return nil, err
	}
	heads := s.snapshots
	for _, p := range s.unfinished {
		h, err := v.draftHead(ctx, p)
		if err != nil {
			return nil, err
		}
		h.Time, h.Ended = p.Time, time.Time{}
		heads = append(heads, h)
	}
	slices.SortStableFunc(heads, byAge)
	list := make([]Snapshot, len(heads))
	for i, h := range heads {
		list[i] = h.Snapshot
	}
	return list, nil
}
