package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/remote"
)

// usageWait bounds the question for a bucket's size, which is only an estimate for the shards and the progress.
const usageWait = 5 * time.Second

// errBaseClosed ends a run before it has reused anything.
var errBaseClosed = errors.New("its base is being pruned")

func randomText(letters int) string { return strings.ToLower(rand.Text()[:letters]) }

// join returns the plan of the run that the process is part of, and writes it if it is the first.
func (c *creation) join(ctx context.Context) (_ *plan, err error) {
	var p *plan
	if c.Name != "" {
		p, err = c.named(ctx)
	}
	if p == nil && err == nil {
		p, err = c.resumeOrBegin(ctx)
	}
	if err != nil {
		return nil, err
	}
	if p.Shards != c.Shard.count() {
		return nil, fmt.Errorf("the run %s began with %d shards: give --shard I/%[2]d", p.Name, p.Shards)
	}
	return p, c.checkBase(ctx, p)
}

// named returns nil if the name is new.
func (c *creation) named(ctx context.Context) (*plan, error) {
	if exists, err := c.vault.has(ctx, snapshotsFolder+c.Name); err != nil {
		return nil, err
	} else if exists {
		return nil, fmt.Errorf("the snapshot %s is complete already: a new one needs a new name", c.Name)
	}
	if closed, err := c.vault.isClosed(ctx, c.Name); err != nil {
		return nil, err
	} else if closed {
		return nil, errClosed(c.Name)
	}
	return c.vault.plan(ctx, c.Name)
}

func (c *creation) resumeOrBegin(ctx context.Context) (*plan, error) {
	s, err := c.vault.survey(ctx)
	if err != nil {
		return nil, err
	}
	p := &plan{Format: vaultFormat, ID: randomText(16), Time: c.now(), Number: 1, Shards: c.Shard.count()}
	p.Name, p.Unnamed = cmp.Or(c.Name, p.Time.Format("20060102-150405-")+randomText(4)), c.Name == ""
	for _, h := range s.snapshots {
		p.Number = h.Number + 1
		if !slices.Contains(s.closed, h.Name) {
			p.Base = h.Name
		}
	}
	for _, earlier := range slices.Backward(s.unfinished) {
		if p.Unnamed && earlier.Unnamed && earlier.Number == p.Number && !slices.Contains(s.closed, earlier.Name) {
			c.say("resuming the run %s", earlier.Name)
			return earlier, nil
		}
	}
	marked, err := markAndSight(ctx, c.Cluster, history{})
	if err != nil {
		return nil, err
	}
	p.History = marked.history
	if p.Buckets, err = c.estimate(ctx); err != nil {
		return nil, err
	}
	// The estimate takes a while, in which another shard may have begun.
	if theirs, err := c.vault.plan(ctx, p.Name); theirs != nil || err != nil {
		return theirs, err
	}
	if err := c.vault.propose(ctx, runsFolder+p.Name, p); err != nil {
		return nil, err
	}
	return load[*plan](ctx, c.vault, object{Name: runsFolder + p.Name})
}

// checkBase is the run's half of rule V2: the plan is in the vault first, and the base's mark is read second.
func (c *creation) checkBase(ctx context.Context, p *plan) error {
	if p.Base == "" {
		return nil
	}
	baseClosed, err := c.vault.isClosed(ctx, p.Base)
	if err != nil || !baseClosed {
		return err
	}
	if finished, err := c.vault.has(ctx, snapshotsFolder+p.Name); finished || err != nil {
		return cmp.Or(err, errOvertaken)
	}
	if err := c.vault.mark(ctx, closedFolder+p.Name); err != nil {
		return err
	}
	return fmt.Errorf("the run %s cannot go on, since %w: begin again under a new name", p.Name, errBaseClosed)
}

// estimate asks the cluster for the size of each bucket. One that does not tell counts as small.
func (c *creation) estimate(ctx context.Context) (map[string]Count, error) {
	sizes := make([]Count, len(c.start.buckets))
	err := c.sideBySide(ctx, len(sizes), func(i int) error {
		ctx, cancel := context.WithTimeout(ctx, usageWait)
		defer cancel()
		query := url.Values{extension.UsageParam: {""}}
		ask := remote.Call{Method: http.MethodGet, Bucket: c.start.buckets[i], Query: query}
		if answer, err := c.Cluster.Do(ctx, ask); err == nil {
			defer answer.Body.Close()
			_ = json.NewDecoder(answer.Body).Decode(&sizes[i])
		}
		return nil
	})
	byName := map[string]Count{}
	for i, name := range c.start.buckets {
		byName[name] = sizes[i]
	}
	return byName, err
}
