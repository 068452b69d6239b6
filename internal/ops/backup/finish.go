package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
)

var errOtherPlan = errors.New("another process has replaced the run's plan: run this again")

// draftHead sums up the receipts that a run has so far. Of several for one shard it takes the latest.
func (v *Vault) draftHead(ctx context.Context, p *plan) (*head, error) {
	prefix := endsFolder + p.Name + "/"
	processes, err := v.names(ctx, prefix)
	if err != nil {
		return nil, err
	}
	h := &head{Format: vaultFormat, Snapshot: Snapshot{Name: p.Name}, Number: p.Number, Base: p.Base}
	h.Receipts = make([]string, p.Shards)
	latest := make([]*receipt, p.Shards)
	for _, process := range processes {
		r, err := load[*receipt](ctx, v, object{Name: prefix + process})
		switch {
		case errors.Is(err, errDamaged): // its shard must run again
		case err != nil:
			return nil, err
		case r.Plan == p.ID && (latest[r.Shard] == nil || r.Began.After(latest[r.Shard].Began)):
			latest[r.Shard], h.Receipts[r.Shard] = r, prefix+process
		}
	}
	for i, r := range latest {
		if r == nil {
			h.MissingShards = append(h.MissingShards, Shard{i, p.Shards}.String())
		} else {
			h.add(r)
		}
	}
	return h, nil
}

func (h *head) add(r *receipt) {
	if h.Time.IsZero() || r.Began.Before(h.Time) {
		h.Time = r.Began
	}
	if r.Ended.After(h.Ended) {
		h.Ended, h.History = r.Ended, r.History
	}
	h.Failed += r.Failed
	h.Break, h.SpansBreak = cmp.Or(h.Break, r.Break), h.SpansBreak || r.SpansBreak
	h.Export = cmp.Or(h.Export, r.Export)
	h.Count = h.plus(countOf(r.Stripes))
	for _, s := range r.Stripes {
		h.noteRestore(s)
	}
}

func countOf(stripes []stripe) (total Count) {
	for _, s := range stripes {
		total = total.plus(s.Count)
	}
	return total
}

// finish makes the run a snapshot if all its shards have ended. It returns the head that the vault then has,
// or else a draft. The caller has written its own receipt.
func (v *Vault) finish(ctx context.Context, p *plan) (*head, error) {
	h, err := v.draftHead(ctx, p)
	if err != nil {
		return nil, err
	}
	// Rule V3: the receipts are listed first and the mark is read second. Whoever abandons a run does the reverse.
	if abandoned, err := v.isClosed(ctx, p.Name); err != nil {
		return nil, err
	} else if abandoned {
		return nil, errClosed(p.Name)
	}
	return v.publish(ctx, p, h)
}

func errClosed(run string) error {
	return fmt.Errorf("the run %s has been abandoned or pruned, and its name cannot be used again", run)
}

// publish writes a draft that lacks no shard.
func (v *Vault) publish(ctx context.Context, p *plan, draft *head) (*head, error) {
	// A plan keeps its base from being pruned only while it is in the vault.
	if stored, err := v.plan(ctx, p.Name); err != nil {
		return nil, err
	} else if stored == nil || stored.ID != p.ID {
		return nil, errOtherPlan
	}
	if len(draft.MissingShards) > 0 {
		return draft, nil
	}
	// Rule V4: a receipt that came after the first head may name what has been pruned since.
	if first, err := v.head(ctx, p.Name); first != nil || err != nil {
		return first, err
	}
	draft.Complete = true
	if err := v.propose(ctx, snapshotsFolder+p.Name, draft); err != nil {
		return nil, err
	}
	return load[*head](ctx, v, object{Name: snapshotsFolder + p.Name})
}
