package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
)

// beginnings bounds how often a command begins again because of what other processes did to its run.
const beginnings = 3

// errOvertaken is for a process whose run has been finished by one that had begun earlier.
var errOvertaken = errors.New("another process has finished the run")

// Create orders a snapshot, or one shard of it.
type Create struct {
	Cluster *remote.Store
	// Name may be empty if there is one shard. The run then gets a name, or resumes one that got its name so.
	Name string
	// Again has files of which nothing is reused, since the vault has spoilt them.
	Again map[api.File]bool
}

// Created is the result. Its Tally is of this shard alone.
type Created struct {
	Snapshot string `json:"snapshot"`
	Tally
	Complete      bool     `json:"complete"`
	MissingShards []string `json:"missing_shards,omitempty"`
	Break         string   `json:"break,omitempty"`
}

// creation is one process's part in a run.
type creation struct {
	Create
	*job
	result   *Created
	start    sighting
	plan     *plan
	base     *contents
	writer   writer
	suspects suspects
}

// Create adds a snapshot. A file that cannot be read is in the result's Failed, and the snapshot is made all the same.
// After an error the run is unfinished, and the same order resumes it.
func (v *Vault) Create(ctx context.Context, order Create, o Options) (result *Created, err error) {
	if order.Name == "" && o.Shard.count() > 1 {
		return nil, errors.New("--shard needs --snapshot, with the same name for all shards")
	}
	if err := checkName(cmp.Or(order.Name, "unnamed")); err != nil {
		return nil, err
	}
	for range beginnings {
		result = new(Created)
		result.Tally, err = v.run(ctx, o, func(ctx context.Context, j *job) error {
			return (&creation{Create: order, job: j, result: result}).run(ctx)
		})
		mayRename := order.Name == "" && (errors.Is(err, errBaseClosed) || errors.Is(err, errOvertaken))
		if !mayRename && !errors.Is(err, errOtherPlan) {
			break
		}
	}
	if result.Snapshot == "" {
		return nil, err
	}
	return result, err
}

func (c *creation) run(ctx context.Context) (err error) {
	r := &receipt{Shard: c.Shard.Index, Began: c.now()}
	if c.start, err = sight(ctx, c.Cluster, history{}); err != nil {
		return err
	}
	export, err := fetchExport(ctx, c.Cluster) // this also proves that the key sees every bucket
	if err != nil {
		return err
	}
	if err := c.prepareVault(ctx); err != nil {
		return err
	}
	if c.plan, err = c.join(ctx); err != nil {
		return err
	}
	r.Plan, c.result.Snapshot = c.plan.ID, c.plan.Name
	c.writer = writer(c.shardPrefix() + randomText(12))
	if err := c.openBase(ctx); err != nil {
		return err
	}
	sinceBase, err := c.breakSinceBase(ctx)
	if err != nil {
		return err
	}
	if c.Shard.Index == 0 {
		if r.Export, err = c.saveExport(ctx, export); err != nil {
			return err
		}
	}
	if err := c.loadSuspects(ctx); err != nil {
		return err
	}
	if r.Stripes, err = c.copyStripes(ctx); err != nil {
		return err
	}
	if err := c.saveSuspects(ctx); err != nil {
		return err
	}
	sinceStart, err := markAndSight(ctx, c.Cluster, c.start.history)
	if err != nil {
		return err
	}
	sincePlan, err := breakSince(ctx, c.Cluster, c.plan.History) // other shards, or an earlier process, have copied since
	if err != nil {
		return err
	}
	r.Ended, r.Failed = c.now(), c.tally.Failures
	r.History, r.Break = sinceStart.history, cmp.Or(sinceBase, sinceStart.broke, sincePlan)
	r.SpansBreak = sinceStart.broke != "" || sincePlan != ""
	return c.end(ctx, r)
}

// shardPrefix begins the writer of each process that this shard has had.
func (c *creation) shardPrefix() string { return fmt.Sprintf("%s/%d-", c.plan.Name, c.Shard.Index) }

// prepareVault creates the vault's bucket if there is none, and refuses one that is in the cluster itself.
func (c *creation) prepareVault(ctx context.Context) error {
	_, err := c.vault.names(ctx, closedFolder)
	absent := remote.HasCode(err, "NoSuchBucket")
	if absent || slices.Contains(c.start.buckets, c.vault.bucket) {
		if its, err := sight(ctx, c.vault.store, history{}); err == nil && its.cluster() == c.start.cluster() {
			return errors.New("the vault is in the cluster that it would back up, and would be lost with it")
		}
	}
	if !absent {
		return err
	}
	c.say("creating the vault's bucket %s", c.vault.bucket)
	err = c.vault.store.CreateBucket(ctx, c.vault.bucket)
	if err != nil && !remote.HasCode(err, "BucketAlreadyExists") {
		return fmt.Errorf("creating the vault's bucket %s: %w", c.vault.bucket, err)
	}
	return nil
}

func (c *creation) openBase(ctx context.Context) error {
	c.base = &contents{head: new(head)}
	if c.plan.Base == "" {
		return nil
	}
	h, err := load[*head](ctx, c.vault, object{Name: snapshotsFolder + c.plan.Base})
	if err == nil {
		c.base, err = c.vault.contentsOf(ctx, h)
	}
	return c.doWithout(err)
}

// doWithout passes over damage to what earlier runs wrote. The files that it concerns are copied again.
func (c *creation) doWithout(err error) error {
	if !errors.Is(err, errDamaged) {
		return err
	}
	c.say("%v; this run does without it", err)
	return nil
}

// saveExport carries the base's revocations on, so that they outlast both its pruning and a rollback of the cluster.
func (c *creation) saveExport(ctx context.Context, export *api.Export) (object, error) {
	if c.base.Export != (object{}) {
		earlier, err := load[api.Export](ctx, c.vault, c.base.Export)
		if err := c.doWithout(err); err != nil {
			return object{}, err
		}
		for _, key := range export.Revoke(earlier.Revoked) {
			c.say("the key %s (%q) was revoked, and the cluster has it again: revoke it", key.AccessKey, key.Name)
		}
	}
	return c.vault.save(ctx, exportsFolder+string(c.writer), export, nil)
}

// copyStripes begins with the largest, which take longest to list. It leaves out the buckets that have been deleted.
func (c *creation) copyStripes(ctx context.Context) ([]stripe, error) {
	stripes := c.plan.stripesOf(c.Shard, c.start.buckets)
	slices.SortStableFunc(stripes, func(a, b stripe) int { return cmp.Compare(b.Files, a.Files) })
	c.expect(countOf(stripes))
	open := make(chan struct{}, segmentsAtOnce)
	err := c.sideBySide(ctx, len(stripes), func(i int) (err error) {
		stripes[i], err = (&walk{creation: c, bucket: stripes[i].Bucket, span: stripes[i].span}).run(ctx, open)
		return err
	})
	return slices.DeleteFunc(stripes, func(s stripe) bool { return s == stripe{} }), err
}

func (c *creation) end(ctx context.Context, r *receipt) error {
	saved, err := c.vault.save(ctx, endsFolder+string(c.writer), r, nil)
	if err != nil {
		return err
	}
	h, err := c.vault.finish(ctx, c.plan)
	if err != nil {
		return err
	}
	if slices.Contains(h.MissingShards, c.Shard.String()) {
		return fmt.Errorf("the vault does not list %s, which it has just stored", saved.Name)
	}
	// The other process may have passed a file before this command began, so this command owes a snapshot of its own.
	if c.Name == "" && !slices.Contains(h.Receipts, saved.Name) {
		return errOvertaken
	}
	if h.Complete {
		if err := c.vault.checkListed(ctx, h.Name); err != nil {
			return err
		}
	}
	c.result.Complete, c.result.MissingShards, c.result.Break = h.Complete, h.MissingShards, h.Break
	return nil
}
