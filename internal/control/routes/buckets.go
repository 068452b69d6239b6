package routes

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// maxChainToClose keeps failed deletions, of two windows each, from growing a chain that cannot complete.
const maxChainToClose = 64

// promptCall is how old a call may be and still go above whatever it finds. Its client can hardly have given up yet.
const promptCall = 100 * time.Millisecond

// ChangeBucket carries out a server's request. It returns nil if that must wait for a later draft.
func (d *Draft) ChangeBucket(req *wire.BucketChange) *wire.Reply {
	if d.IsStandby() && isTheSources(req) {
		return core.NotReady(core.ErrStandby.Error())
	}
	token := req.Token
	if req.Action == wire.CreateBucket || req.Action == wire.BeginRestore {
		return d.createBucket(req, token)
	}
	if req.Action == wire.MarkHistory {
		return d.markHistory(token)
	}
	if req.Action == wire.RenewRoutes {
		return d.renewEarly(req.Floors, req.Awaited)
	}
	b := d.Config.Bucket(req.ID)
	if b == nil {
		return &wire.Reply{Status: wire.Absent}
	}
	if req.Action == wire.SetCORS {
		return d.setOnce(b, req, d.setCORS)
	}
	if req.Action == wire.SetLifecycle {
		return d.setOnce(b, req, d.setLifecycle)
	}
	if req.Action == wire.SetOption && req.From != nil {
		return d.setOnce(b, req, d.setOption)
	}
	if req.Action == wire.SetVersioning {
		return d.setOnce(b, req, d.setVersioning)
	}
	if req.Action == wire.SetLock && req.From != nil {
		return d.setOnce(b, req, d.setLock)
	}
	if req.Action == wire.EndRestore {
		d.Delta.ChangeOptions(b, config.NotExported, func(o *config.Options) { o.Restoring = false })
		return &wire.Reply{}
	}
	routes := OfBucket(d.Config, b)
	if !d.Timed || d.claimsAny(routes) {
		return nil
	}
	at := d.Config.ClosedAt(b)
	switch req.Action {
	case wire.CloseBucket:
		if req.ClosedAt != 0 {
			return d.keepClosed(routes, at == req.ClosedAt)
		}
		if refusal := d.refusePassed(b.Name, req.Began); refusal != nil {
			return refusal
		}
		if at != 0 {
			return &wire.Reply{Version: at}
		}
		if slices.ContainsFunc(routes, func(r *config.Route) bool { return len(r.Windows) >= maxChainToClose }) {
			return core.NotReady("the bucket cannot be deleted until its handovers complete")
		}
	case wire.ReopenBucket, wire.DeleteBucket:
		if at == 0 || at != req.ClosedAt {
			return &wire.Reply{Status: wire.Conflict}
		}
	default:
		return wire.Fail(fmt.Errorf("unknown bucket action %d", req.Action))
	}
	if req.Action == wire.DeleteBucket {
		d.Delta.DeleteBuckets = append(d.Delta.DeleteBuckets, b.ID)
		d.noteCall(b.Name, d.Now)
	}
	for _, r := range routes {
		d.Claimed[r.ID] = struct{}{}
		if req.Action != wire.DeleteBucket {
			d.renewNow(r, req.Action == wire.CloseBucket)
		}
	}
	return &wire.Reply{}
}

func (d *Draft) claimsAny(routes []*config.Route) bool {
	return slices.ContainsFunc(routes, func(r *config.Route) bool { _, claimed := d.Claimed[r.ID]; return claimed })
}

// refusePassed refuses a call that was held up, here or anywhere on its way, if it would undo one that began after it.
// Its client may have given up unseen, and made that other call. It returns nil for a call that may go ahead.
func (d *Draft) refusePassed(name string, began config.Time) *wire.Reply {
	late := began != 0 && time.Duration(d.Now-began) > promptCall
	if late && d.Config.Passed(config.CallOn(name, began), d.Now+config.Time(promptCall), &d.Delta) {
		return &wire.Reply{Status: wire.Conflict, Problem: wire.CallPassed}
	}
	return nil
}

// noteCall records a call that takes effect, for refusePassed.
func (d *Draft) noteCall(name string, began config.Time) {
	d.Delta.Calls = append(d.Delta.Calls, config.CallOn(name, began))
}

// keepClosed hears that a bucket's deleter is still at work. If its closing stands, ClosedFor begins again.
func (d *Draft) keepClosed(routes []*config.Route, stands bool) *wire.Reply {
	if !stands {
		return &wire.Reply{Status: wire.Conflict}
	}
	for _, r := range routes {
		state := d.tracker.routes[r.ID]
		state.seen = d.Elapsed
		d.tracker.routes[r.ID] = state
	}
	return &wire.Reply{}
}

// markEvery keeps marks from pushing out the token of a call that may still be repeated.
const markEvery = 250 * time.Millisecond

// markHistory has the draft spend a token. Any will do, since each is random.
func (d *Draft) markHistory(token config.Token) *wire.Reply {
	if token == 0 || len(d.Delta.Spend) > 0 {
		return &wire.Reply{}
	}
	if d.Elapsed < d.tracker.nextMark {
		return nil
	}
	d.tracker.nextMark = d.Elapsed + markEvery
	d.Delta.Spend = append(d.Delta.Spend, token)
	return &wire.Reply{}
}

// setting changes one of a bucket's options, or refuses to. It returns nil if that must wait for a later draft.
type setting func(*config.Bucket, *wire.BucketChange) *wire.Reply

// setOnce skips a repeat, which could overwrite a newer setting.
func (d *Draft) setOnce(b *config.Bucket, req *wire.BucketChange, set setting) *wire.Reply {
	token := req.Token
	if d.Config.Spent(token) || slices.Contains(d.Delta.Spend, token) {
		return &wire.Reply{}
	}
	if refusal := d.refusePassed(b.Name, req.Began); refusal != nil {
		return refusal
	}
	// A deletion is dated only as it closes the bucket, so it would undo a setting that came after that.
	if d.Config.ClosedAt(b) != 0 {
		return core.NotReady("the bucket is being deleted")
	}
	if d.claimsAny(OfBucket(d.Config, b)) {
		return nil // this very draft may close it
	}
	reply := set(b, req)
	if reply == nil || reply.Status != wire.OK {
		return reply
	}
	d.noteCall(b.Name, cmp.Or(req.Began, d.Now))
	if token != 0 {
		d.Delta.Spend = append(d.Delta.Spend, token)
	}
	return reply
}

func (d *Draft) setCORS(b *config.Bucket, req *wire.BucketChange) *wire.Reply {
	if d.Config.CheckBulk(&d.Delta, config.BulkOf(req.CORS)-config.BulkOf(b.CORS)) != nil {
		return &wire.Reply{Status: wire.Full}
	}
	d.Delta.ChangeOptions(b, config.ItsCORS, func(o *config.Options) { o.CORS = req.CORS })
	return &wire.Reply{}
}

func (d *Draft) setLifecycle(b *config.Bucket, req *wire.BucketChange) *wire.Reply {
	if slices.ContainsFunc(req.Lifecycle, func(r config.LifecycleRule) bool { return !r.IsValid() }) {
		return wire.Fail(errors.New("a lifecycle rule has a number that is out of range"))
	}
	if d.Config.CheckBulk(&d.Delta, config.BulkOfLifecycle(req.Lifecycle)-config.BulkOfLifecycle(b.Lifecycle)) != nil {
		return &wire.Reply{Status: wire.Full}
	}
	if config.HasDate(req.Lifecycle) && !d.Timed {
		return nil
	}
	// Rule V18.
	if config.WithdrawsRules(b.Lifecycle, req.Lifecycle) && d.Config.HasRoomToFenceRules(b) {
		if !d.Timed {
			return nil
		}
		d.renewAll(OfBucket(d.Config, b))
	}
	d.Delta.SetLifecycle(d.Config, b, req.Lifecycle, d.Now)
	return &wire.Reply{}
}

func (d *Draft) setOption(b *config.Bucket, req *wire.BucketChange) *wire.Reply {
	switch err := d.Delta.TakeOption(d.Config, b, req.Option, req.From); {
	case errors.Is(err, config.ErrPolicyBlocked):
		return &wire.Reply{Status: wire.Conflict, Problem: wire.PolicyBlocked}
	case errors.Is(err, config.ErrTooBulky):
		return &wire.Reply{Status: wire.Full}
	case err != nil:
		return wire.Fail(err)
	}
	return &wire.Reply{}
}

// setVersioning is rule V1.
func (d *Draft) setVersioning(b *config.Bucket, req *wire.BucketChange) *wire.Reply {
	routes := OfBucket(d.Config, b)
	migrating := slices.ContainsFunc(routes, func(r *config.Route) bool { return len(d.Config.OldHolders(r)) > 0 })
	switch {
	case req.Versioning != record.Enabled && req.Versioning != record.Suspended:
		return wire.Fail(fmt.Errorf("unknown mode of versioning %d", req.Versioning))
	case migrating:
		return &wire.Reply{Status: wire.Conflict}
	case req.Versioning == b.Versioning:
		return &wire.Reply{}
	case b.Locks:
		return &wire.Reply{Status: wire.Conflict, Problem: wire.LockNeedsVersions}
	case req.Versioning == record.Suspended && b.Restoring:
		return core.NotReady("the bucket's versioning cannot be suspended until its restore has ended")
	case !d.Timed:
		return nil
	case slices.ContainsFunc(routes, func(r *config.Route) bool { return len(r.Windows) >= maxChainToClose }):
		return core.NotReady("the bucket's versioning cannot be changed until its handovers complete")
	}
	d.Delta.ChangeOptions(b, config.NotExported, func(o *config.Options) { o.Versioning = req.Versioning })
	d.renewAll(routes)
	return &wire.Reply{}
}

// setLock is rule K4. An import may have enabled versioning in the same draft, which has renewed the routes.
func (d *Draft) setLock(b *config.Bucket, req *wire.BucketChange) *wire.Reply {
	routes, next := OfBucket(d.Config, b), d.Delta.OptionsOf(b)
	next.Locks, next.Retention = true, req.From.Retention
	switch err := b.CheckLock(&next, d.Config.Format); {
	case errors.Is(err, config.ErrLockNeedsVersions):
		return &wire.Reply{Status: wire.Conflict, Problem: wire.LockNeedsVersions}
	case err != nil:
		return wire.Fail(err)
	case b.Locks && b.Retention == next.Retention:
		return &wire.Reply{}
	case !d.Timed:
		return nil
	case slices.ContainsFunc(routes, func(r *config.Route) bool { return len(r.Windows) >= maxChainToClose }):
		return core.NotReady("the bucket's object lock cannot be changed until its handovers complete")
	}
	of := config.ItsRetention
	if !b.Locks { // a restore turns locks on, and its import must still bring the default
		of = config.NotExported
	}
	d.Delta.ChangeOptions(b, of, func(o *config.Options) { *o = next })
	if next.Versioning == b.Versioning {
		d.renewAll(routes)
	}
	return &wire.Reply{}
}

// ImportLock is SetLock for a draft that may have changed the bucket already.
func (d *Draft) ImportLock(b *config.Bucket, retention config.DefaultRetention) error {
	if d.Delta.OptionsOf(b).Versioning == b.Versioning && d.claimsAny(OfBucket(d.Config, b)) {
		return errors.New("it is being changed: import again")
	}
	reply := d.setLock(b, &wire.BucketChange{From: &config.Options{Retention: retention}})
	if reply == nil {
		return core.ErrUnmeasured
	}
	return problemOf(reply)
}

// renewAll fences the writes that go by a bucket's earlier settings.
func (d *Draft) renewAll(routes []*config.Route) {
	for _, r := range routes {
		d.Claimed[r.ID] = struct{}{}
		d.renewNow(r, false)
	}
}

func (d *Draft) createBucket(req *wire.BucketChange, token config.Token) *wire.Reply {
	name, began := req.Name, req.Began
	switch {
	case name == "":
		return wire.Fail(errors.New("a bucket needs a name"))
	case req.Locks && d.Config.Format < format.Seven:
		return wire.Fail(config.ErrLockNeedsSeven)
	case d.Config.Created(name, token):
		return &wire.Reply{}
	case d.Config.BucketNamed(name) != nil:
		return &wire.Reply{Status: wire.Exists}
	case d.created[name] || !d.Informed():
		return nil
	}
	if refusal := d.refusePassed(name, began); refusal != nil {
		return refusal
	}
	if err := d.Config.CheckBulk(&d.Delta, len(req.Tags)); err != nil {
		return &wire.Reply{Status: wire.Full, Problem: err.Error()}
	}
	owners, ok := d.Placement().ForNew()
	if !ok {
		return core.NotReady("a new bucket needs three servers, of which two are up")
	}
	if d.writable(owners) < config.Quorum {
		return &wire.Reply{Status: wire.Full}
	}
	owners, ok = d.staffNewBucket(owners)
	if !ok {
		return core.NotReady("a new bucket needs three servers besides those that are being redeployed")
	}
	d.created[name] = true
	bucket := config.NewBucket{Name: name, Created: d.Now, Owners: owners, Token: token, Tags: req.Tags, Locks: req.Locks}
	bucket.Restoring = req.Action == wire.BeginRestore
	if bucket.Restoring {
		bucket.Snapshot = req.Snapshot
	}
	d.Delta.CreateBuckets = append(d.Delta.CreateBuckets, bucket)
	return &wire.Reply{}
}

// OfBucket returns a bucket's routes in order of hash.
func OfBucket(c *config.Config, b *config.Bucket) []*config.Route {
	routes := make([]*config.Route, len(b.Routes))
	for i, ref := range b.Routes {
		routes[i] = c.Route(ref.ID)
	}
	return routes
}
