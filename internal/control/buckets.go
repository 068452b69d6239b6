package control

import (
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// maxChainToClose keeps failed deletions, of two windows each, from growing a chain that cannot complete.
const maxChainToClose = 64

func (d *draft) changeBucket(req *wire.BucketChange) *wire.Reply {
	if req.Action == wire.CreateBucket {
		return d.createBucket(req.Name)
	}
	b := d.config.Bucket(req.ID)
	if b == nil {
		return &wire.Reply{Status: wire.Absent}
	}
	if req.Action == wire.SetCORS {
		d.delta.CORS = append(d.delta.CORS, config.CORSChange{Bucket: b.ID, Rules: req.CORS})
		return &wire.Reply{}
	}
	routes := routesOf(d.config, b)
	if !d.timed || slices.ContainsFunc(routes, func(r *config.Route) bool { _, claimed := d.claimed[r.ID]; return claimed }) {
		return nil
	}
	at := d.config.ClosedAt(b)
	switch req.Action {
	case wire.CloseBucket:
		if at != 0 {
			return &wire.Reply{Version: at}
		}
		if slices.ContainsFunc(routes, func(r *config.Route) bool { return len(r.Windows) >= maxChainToClose }) {
			return notReady("the bucket cannot be deleted until its handovers complete")
		}
	case wire.ReopenBucket, wire.DeleteBucket:
		if at == 0 || at != req.ClosedAt {
			return &wire.Reply{Status: wire.Conflict}
		}
	default:
		return wire.Fail(fmt.Errorf("unknown bucket action %d", req.Action))
	}
	if req.Action == wire.DeleteBucket {
		d.delta.DeleteBuckets = append(d.delta.DeleteBuckets, b.ID)
	}
	for _, r := range routes {
		d.claimed[r.ID] = struct{}{}
		if req.Action != wire.DeleteBucket {
			d.renewNow(r, req.Action == wire.CloseBucket)
		}
	}
	return &wire.Reply{}
}

func (d *draft) createBucket(name string) *wire.Reply {
	switch {
	case name == "":
		return wire.Fail(errors.New("a bucket needs a name"))
	case d.config.BucketNamed(name) != nil:
		return &wire.Reply{Status: wire.Exists}
	case d.created[name] || !d.informed():
		return nil
	}
	owners, ok := d.placement().ForNew()
	if !ok {
		return notReady("a new bucket needs three servers, of which two are up")
	}
	if d.writable(owners) < config.Quorum {
		return &wire.Reply{Status: wire.Full}
	}
	owners, ok = d.spareResting(owners)
	if !ok {
		return notReady("a new bucket needs three servers besides those that are being redeployed")
	}
	d.created[name] = true
	d.delta.CreateBuckets = append(d.delta.CreateBuckets, config.NewBucket{Name: name, Created: d.now, Owners: owners})
	return &wire.Reply{}
}

func routesOf(c *config.Config, b *config.Bucket) []*config.Route {
	routes := make([]*config.Route, len(b.Routes))
	for i, ref := range b.Routes {
		routes[i] = c.Route(ref.ID)
	}
	return routes
}
