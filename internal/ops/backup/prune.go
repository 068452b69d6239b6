package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/ops/remote"
)

// Prune orders the removal of old snapshots, and of what only they name.
type Prune struct {
	Keep time.Duration
	// AcceptLoss lets the last snapshot before a break expire too, and those before a restore that has not ended.
	AcceptLoss bool
	// Abandon names unfinished runs.
	Abandon []string
}

// Pruned is the result.
type Pruned struct {
	Removed []string `json:"removed"`
	Kept    []string `json:"kept"`
	// Unfinished runs are kept too, with their bases.
	Unfinished []string        `json:"unfinished"`
	Deleted    int64           `json:"deleted_objects"`
	Failed     remote.Failures `json:"failed"`
}

// Prune is the only function that deletes anything from a vault. It may be cut short at any point, and the next
// one ends its work. It may run beside any other command.
func (v *Vault) Prune(ctx context.Context, order Prune, o Options) (*Pruned, error) {
	if order.Keep < 0 {
		return nil, errors.New("--keep cannot be negative")
	}
	before, err := v.survey(ctx)
	if err != nil {
		return nil, err
	}
	for _, run := range order.Abandon {
		unfinished := slices.ContainsFunc(before.unfinished, func(p *plan) bool { return p.Name == run })
		if !unfinished && !before.isRemoved(run) {
			return nil, fmt.Errorf("the vault has no unfinished run %s: see baton backup list", run)
		}
	}
	old, stopped := order.choose(before, o.now())
	result := &Pruned{Removed: []string{}, Kept: []string{}, Unfinished: []string{}}
	tally, err := v.run(ctx, o, func(ctx context.Context, j *job) error {
		if err := j.abandon(ctx, before, order.Abandon); err != nil {
			return err
		}
		if err := v.retire(ctx, old); err != nil {
			return err
		}
		s, err := newSweep(ctx, j)
		if err != nil {
			return err
		}
		result.describe(before, s.runs)
		return s.run(ctx)
	})
	result.Deleted, result.Failed = tally.Files, tally.Failed
	return result, cmp.Or(err, stopped)
}

// choose returns the snapshots to remove. Beside an error they are those before the one at which it has stopped.
func (p Prune) choose(s *survey, now time.Time) ([]*head, error) {
	old := expired(s.snapshots, now, p.Keep)
	for i, h := range old {
		if met := restoreNeeding(s.snapshots, h); met != nil && !p.AcceptLoss {
			return old[:i], fmt.Errorf("stopped at %s, which may have the last copy of files that are not back yet, "+
				"since %s found that the bucket %s was being restored: %s", h.Name, met.Name, met.Restoring, adviceAfter(s.snapshots, met))
		}
		if later := breakAfter(s.snapshots, h); later != nil && !p.AcceptLoss {
			return old[:i], fmt.Errorf("stopped at %s, which may have the last copy of lost files, "+
				"since %s found that %s: restore what you need, and then add --accept-loss",
				h.Name, later.Name, later.Break)
		}
	}
	return old, nil
}

func (p *Pruned) describe(before, after *survey) {
	p.Removed = append(p.Removed, slices.DeleteFunc(slices.Clone(after.removed), before.isRemoved)...)
	for _, h := range after.snapshots {
		p.Kept = append(p.Kept, h.Name)
	}
	for _, run := range after.unfinished {
		p.Unfinished = append(p.Unfinished, run.Name)
	}
}

// abandon settles the named runs, and those that were closed earlier.
func (j *job) abandon(ctx context.Context, s *survey, names []string) error {
	for _, p := range s.unfinished {
		if !slices.Contains(names, p.Name) && !slices.Contains(s.closed, p.Name) {
			continue
		}
		// Rule V3: the mark is written first and the receipts are listed second. If one is missing, no process can
		// finish the run any more. If none is, one may be writing the head just now, so the run must become a snapshot.
		if err := j.vault.mark(ctx, closedFolder+p.Name); err != nil {
			return err
		}
		h, err := j.vault.draftHead(ctx, p)
		switch {
		case err != nil:
		case len(h.MissingShards) > 0:
			err = j.vault.mark(ctx, removedFolder+p.Name)
		default:
			j.say("every shard of %s has ended, so it is kept as a snapshot", p.Name)
			_, err = j.vault.publish(ctx, p, h)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// retire is the prune's half of rule V2: a snapshot is closed first, and the runs are surveyed second.
// So either the prune sees a run that builds on the snapshot, or that run sees the mark.
func (v *Vault) retire(ctx context.Context, old []*head) error {
	for _, mark := range []string{closedFolder, removedFolder} {
		s, err := v.survey(ctx)
		if err != nil {
			return err
		}
		old = slices.DeleteFunc(old, func(h *head) bool { return s.pins(h.Name) })
		for _, h := range old {
			if err := v.mark(ctx, mark+h.Name); err != nil {
				return err
			}
		}
	}
	return nil
}
