package admin

import (
	"context"
	"errors"
	"slices"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// Config returns a config that is no older than the call. Only the changes since the last call are fetched.
func (c *Client) Config() (*config.Config, error) {
	known := c.known.Load()
	latest, err := c.plane.Call(&wire.Request{Latest: &wire.Latest{}}, attempt, patience)
	if err = refusal(latest, err); err != nil {
		return nil, err
	}
	if known == nil || known.Version > latest.Version || known.Cluster != latest.Cluster {
		known = new(config.Config)
	}
	// It watches even if the versions are equal, since the cluster may have gone back, and come as far again.
	for began := c.rt.Elapsed(); c.rt.Elapsed()-began < patience; {
		if known, err = c.extend(known, latest.Version); err != nil {
			return nil, err
		}
		if known.Version >= latest.Version {
			c.known.Store(known)
			return known, format.CheckCluster(known.Format)
		}
	}
	return nil, errors.New("the controller does not send its config")
}

// extend applies the next changes to a config. It returns the empty config if the cluster's history lacks that one.
func (c *Client) extend(known *config.Config, wanted config.Version) (*config.Config, error) {
	watch := &wire.Watch{Have: known.Version, Hash: known.Hash}
	if known.Version < wanted {
		watch.Wait = followPoll
	}
	reply, err := c.plane.Call(&wire.Request{Watch: watch}, patience, patience)
	if err == nil && reply.Status == wire.Conflict {
		return new(config.Config), nil
	}
	if err = refusal(reply, err); err != nil || reply.Watch == nil {
		return known, err
	}
	if len(reply.Watch.Snapshot) > 0 {
		return config.Decode(reply.Watch.Snapshot)
	}
	for _, delta := range reply.Watch.Deltas {
		if known, _, err = known.Apply(delta); err != nil {
			return nil, err
		}
	}
	return known, nil
}

// AwaitConfig returns the first config that it sees to be ready. It outlasts a change of controller.
func (c *Client) AwaitConfig(ctx context.Context, ready func(*config.Config) bool) (*config.Config, error) {
	for ; ; env.Sleep(c.rt, waitPoll) {
		latest, err := c.Config()
		if err == nil && ready(latest) {
			return latest, nil
		}
		if ctx.Err() != nil {
			return nil, errors.Join(ctx.Err(), err)
		}
	}
}

func give[Args any](c *Client, command string, args Args) error {
	_, err := call[struct{}](c, command, args, patience)
	return err
}

// Demote makes the cluster a standby of source, unless its role has changed since its config own.
func (c *Client) Demote(own, source *config.Config) error {
	following := config.Following{Source: source.Point(), Accepted: source.Version, SourceLed: !source.Site.Standby}
	following.SourceReign = source.Site.Reign
	if source.Site.Standby {
		following.SourceReign = max(source.Site.NextReign(), own.Site.Reign+1)
	}
	// A former primary may have the only good copy of what the source has lost since it took over.
	if own.HasTeamBuckets() && following.SourceLed {
		following.Accepted = source.Site.RoleAt
	}
	order := api.RoleOrder{RoleAt: own.Site.RoleAt, Following: following, IfEmpty: !own.HasTeamBuckets()}
	return give(c, api.CommandDemote, order)
}

// Promote makes the cluster a primary, unless its role has changed since its config own.
func (c *Client) Promote(own *config.Config) error {
	return give(c, api.CommandPromote, api.RoleOrder{RoleAt: own.Site.RoleAt})
}

// AcceptBreak has a standby trust its source's history up to the given config.
func (c *Client) AcceptBreak(own, source *config.Config) error {
	following := config.Following{Source: source.Point(), Accepted: source.Version, AcceptedAt: own.Site.AcceptedAt}
	following.SourceReign = source.Site.Reign
	return give(c, api.CommandAcceptBreak, api.RoleOrder{RoleAt: own.Site.RoleAt, Following: following})
}

// AwaitRole returns a config in which the cluster's role has settled.
func (c *Client) AwaitRole(ctx context.Context) (*config.Config, error) {
	return c.AwaitConfig(ctx, (*config.Config).RoleHasSettled)
}

// Renew gives each route of a standby's bucket a new window (rule S3). isFloor tells whether a config has those as its
// floors. Until then a copy from an earlier window could still turn up on a lone owner.
func (c *Client) Renew(id record.BucketID) (isFloor func(*config.Config) bool, _ error) {
	before, err := c.Config()
	if err != nil {
		return nil, err
	}
	if err := give(c, api.CommandRenewBucket, api.RenewBucket{Bucket: id, After: before.Version}); err != nil {
		return nil, err
	}
	version := before.Version
	isOld := func(r *config.Route) bool { return r.Windows[0].FixedAt <= version }
	return func(latest *config.Config) bool {
		return !slices.ContainsFunc(latest.RoutesIn(record.Span{Bucket: id, To: 1<<64 - 1}), isOld)
	}, nil
}

// CarryTeams has a standby apply a page of differences. Its next config shows what it has applied.
func (c *Client) CarryTeams(page *api.CarriedTeams) error {
	return give(c, api.CommandCarryTeams, page)
}

// ReportStandby tells the controller what to show in its status and metrics. It does not wait out an election.
func (c *Client) ReportStandby(report api.StandbyReport) error {
	_, err := call[struct{}](c, api.CommandReportStandby, report, attempt)
	return err
}
