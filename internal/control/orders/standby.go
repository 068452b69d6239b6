package orders

import (
	"errors"
	"fmt"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

var errRoleChanged = errors.New("the cluster's role has been changed meanwhile")

// Demote makes the cluster a standby (rule S8).
func (d *Draft) Demote(order *api.RoleOrder) (*struct{}, error) {
	site, source := d.Config.Site, order.Following.Source.Cluster
	switch {
	case source == 0 || source == d.Config.Cluster.Random:
		return nil, errors.New("a standby must follow another cluster")
	case site.Standby && site.Source.Cluster != source:
		return nil, errors.New("the cluster is the standby of another")
	case !site.Standby && order.IfEmpty && d.Config.HasTeamBuckets():
		return nil, errors.New("the cluster has been given a bucket meanwhile, so it is not new")
	}
	following := order.Following
	following.SourceReign = d.sourceReign(following.SourceReign)
	return &struct{}{}, d.setRole(order.RoleAt, config.SiteChange{Standby: true, Following: following})
}

// sourceReign returns what the site is to know of its source's reign, once it has been told of one (rule S10).
func (d *Draft) sourceReign(told uint32) uint32 {
	return max(d.Config.Site.SourceReign, told)
}

// Promote makes the cluster a primary.
func (d *Draft) Promote(order *api.RoleOrder) (*struct{}, error) {
	change := config.SiteChange{Following: d.Config.Site.Following, Now: d.Now}
	return &struct{}{}, d.setRole(order.RoleAt, change)
}

// setRole is rule S1: every route gets a window in the new role, in the same change of the config.
func (d *Draft) setRole(seen config.Version, change config.SiteChange) error {
	switch site := d.Config.Site; {
	case site.Standby == change.Standby:
		return nil
	case site.RoleAt != seen:
		return errRoleChanged
	case !d.Timed || d.changesSite():
		return core.ErrUnmeasured
	}
	d.Delta.Site = &change
	for r := range d.Config.Routes() {
		d.Routes.Renew(r)
	}
	return nil
}

// changesSite reports whether the draft already changes what an order for a standby is judged by.
func (d *Draft) changesSite() bool { return d.Delta.Site != nil || d.Delta.ChangesTeams() }

// AcceptBreak has a standby take its source's history as it now is (rule S4).
func (d *Draft) AcceptBreak(order *api.RoleOrder) (*struct{}, error) {
	site, following := d.Config.Site, order.Following
	switch {
	case !site.Standby || site.Source.Cluster != following.Source.Cluster:
		return nil, errors.New("the cluster is not a standby of that source")
	case site.RoleAt != order.RoleAt:
		return nil, errRoleChanged
	case site.AcceptedAt != following.AcceptedAt: // a repeat
		return &struct{}{}, nil
	case d.changesSite():
		return nil, core.ErrUnmeasured
	}
	following.AcceptedAt, following.SourceLed = d.Config.Version+1, site.SourceLed
	following.SourceReign = d.sourceReign(following.SourceReign)
	d.Delta.Site = &config.SiteChange{Standby: true, Following: following}
	return &struct{}{}, nil
}

// RenewBucket ends every reservation that a worker has made in a bucket of a standby (rule S3).
func (d *Draft) RenewBucket(order *api.RenewBucket) (*struct{}, error) {
	b := d.Config.Bucket(order.Bucket)
	switch {
	case !d.Config.Site.Standby:
		return nil, errRoleChanged
	case b == nil:
		return nil, fmt.Errorf("bucket %d has been deleted", order.Bucket)
	case !d.Timed:
		return nil, core.ErrUnmeasured
	}
	return &struct{}{}, d.Routes.RenewAfter(b, order.After)
}

// CarryTeams is rule S6. It passes over what cannot be done yet, which the worker finds as a difference again.
func (d *Draft) CarryTeams(order *api.CarriedTeams) (*struct{}, error) {
	site := d.Config.Site
	switch {
	case !site.Standby || site.Source.Cluster != order.Source.Cluster:
		return nil, errRoleChanged
	case site != order.Base:
		return &struct{}{}, nil
	case !d.Timed || d.changesSite():
		return nil, core.ErrUnmeasured
	}
	if order.Broken {
		site.SawBreak = true
	} else {
		site.Source, site.SourceLed, site.Accepted = order.Source, true, max(site.Accepted, order.Cleared)
	}
	site.SourceReign = d.sourceReign(order.Reign)
	d.Delta.Site = &config.SiteChange{Standby: true, Following: site.Following}
	if c := order.Calendar; c != nil && len(c.Stretches) > 0 && d.Config.KeepsSourcesCalendar() {
		d.Delta.Site.Calendar = c
	}
	for _, id := range order.Drop {
		if k := d.Config.Key(id); k != nil && k.Role == config.NoRole {
			d.Delta.DropKeys = append(d.Delta.DropKeys, id)
		}
	}
	for _, token := range order.Revoke {
		if k := d.Config.KeyWithToken(token); k != nil && k.Role == config.NoRole {
			d.removeKey(k.ID)
		} else {
			d.Delta.RevokeTokens = append(d.Delta.RevokeTokens, token)
		}
	}
	var problem error
	for _, b := range order.Buckets {
		if err := d.Routes.CarryBucket(b); err != nil {
			problem = fmt.Errorf("bucket %s: %w", b.Name, err)
		}
	}
	for _, k := range order.Keys {
		k.Imported = true
		if d.Config.Key(k.ID) != nil {
			d.Delta.Regrant = append(d.Delta.Regrant, k)
		} else if err := d.addKey(k); err != nil {
			problem = fmt.Errorf("key %s: %w", k.ID, err)
		}
	}
	return &struct{}{}, problem
}
