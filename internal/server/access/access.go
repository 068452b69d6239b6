package access

import (
	"errors"
	"fmt"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/env"
)

// With each of these errors, the request has changed nothing.
var (
	// ErrDenied means that the access key has been revoked, or has no right on the bucket that now has the name.
	ErrDenied = errors.New("the access key does not allow this")
	// ErrRevoked is the ErrDenied of a key that has been revoked.
	ErrRevoked = fmt.Errorf("%w: it has been revoked", ErrDenied)
	// ErrExpired is the ErrDenied of a key whose time has run out.
	ErrExpired = fmt.Errorf("%w: it has expired", ErrDenied)
	// ErrOutsidePrefix is the ErrDenied of a key that has the bucket, but not all of it.
	ErrOutsidePrefix = fmt.Errorf("%w: it reaches only the files under its prefix", ErrDenied)
	// ErrNoDestroy is the ErrDenied of a key that may only add versions.
	ErrNoDestroy = fmt.Errorf("%w: it may write only where versioning is enabled, and may remove no version", ErrDenied)
)

// Caller is what a front end knows of one request. The zero Caller is the root, who has just called and is waiting.
type Caller struct {
	Key *config.Key // nil for the root. A stranger has the zero Key.
	// Bucket is the name that the request was let in for, and Found is the bucket that had it then, or zero.
	Bucket string
	Found  record.BucketID
	// Age says how long ago the request's first bytes reached this machine, and Waited how long ago its last did.
	Age, Waited func() time.Duration
	// Dated says that Waited counts from a date that the request has come with.
	Dated bool
	// AwaitsClient, when set, reports whether it is the client that keeps the request's body waiting.
	AwaitsClient func() bool
	// Outlasted, when set, answers for the field of a coord.Write.
	Outlasted func() bool
	// InDoubt is as in a coord.Write.
	InDoubt bool
	// Unmetered exempts the request from quotas. It is for restores and copies, of files that have had their room before.
	Unmetered bool
	// Worker is set for the root as a standby's worker, and for the server's own tidying. A standby serves nobody else (rule S1).
	Worker bool
	// Fills is set for a restore's write, which only a bucket that is being restored takes.
	Fills bool
	// Keeps is what the caller's write must not destroy.
	Keeps Keeping
	// Born, when set, is when the bucket that a restore means was created, in milliseconds since 1970.
	Born int64
	// Snapshot is the one for whose restore the caller creates a bucket.
	Snapshot string
	// Tags are those of the bucket that the caller creates.
	Tags record.Tags
	// Locks says that the bucket which it creates has object lock.
	Locks bool
	// Bypass says which locks yield to it.
	Bypass record.Bypass
	// Abandoned is as in a coord.Write, and InLine as in a coord.Coordinator.
	Abandoned func() bool
	InLine    func()
	// Call, when set, is the same in all requests that reserve one write.
	Call string
	// Listing, when set, charges the caller for the pages that it lists.
	Listing coord.Listing
	// Warrant, when set, must accept each config under which the request goes on. It is for the work of lifecycle rules.
	Warrant func(*config.Config) error
}

// Gate lets requests in. Its methods block, and are safe for concurrent use.
type Gate struct {
	records *coord.Coordinator
	rt      env.Runtime
	peers   *peers.Peers
	recency recency
}

// New returns a Gate.
func New(records *coord.Coordinator) *Gate {
	return &Gate{records: records, rt: records.Runtime, peers: records.Peers}
}

// Pass is one request's way to the records.
type Pass struct {
	Caller Caller
	// Records reaches only the buckets of the caller's key, only while the key exists, and no bucket that has taken
	// its bucket's name since.
	Records *coord.Coordinator
	gate    *Gate
	name    string // as in an Ask
}

// Pass returns the Pass of a request that is about a bucket itself.
func (g *Gate) Pass(c Caller) *Pass { return g.PassTo(c, Find, "") }

// PassTo returns the Pass of a request that is about a record's file, or the files under a prefix.
func (g *Gate) PassTo(c Caller, action Action, name string) *Pass {
	p := &Pass{Caller: c, gate: g, name: record.ParseName(name).File}
	guard := func(cfg *config.Config, b *config.Bucket) error { return p.check(cfg, b, action) }
	p.Records = g.records.Guarded(guard, !c.Worker).Metered(c.Listing)
	p.Records.InLine = c.InLine
	return p
}

// check says why the caller may not use a bucket, which is nil if it does not exist.
func (p *Pass) check(cfg *config.Config, b *config.Bucket, action Action) error {
	if key := p.Caller.Key; key != nil {
		if stranger := key.ID == (config.KeyID{}); !stranger && cfg.Key(key.ID) == nil {
			return ErrRevoked
		}
		if err := Decide(key, config.TimeOf(p.Records.Now()), Ask{action, b, p.name}); err != nil {
			return err
		}
	}
	if p.Caller.Warrant != nil {
		if err := p.Caller.Warrant(cfg); err != nil {
			return err
		}
	}
	return p.checkSame(b)
}

// checkSame refuses a bucket that was made while the request was under way. To a prompt request that is only a race.
func (p *Pass) checkSame(b *config.Bucket) error {
	c := &p.Caller
	if b == nil || b.Name != c.Bucket {
		return nil
	}
	age := c.Age()
	if !coord.Late(age) {
		return nil
	}
	switch remade, younger := c.Found != 0 && c.Found != b.ID, p.Records.Within(age-coord.ClockError, b.Created); {
	case remade && younger:
		return coord.ErrNoSuchBucket
	case remade, younger:
		// This server's config may have been behind, or its clock.
		return fmt.Errorf("%w: the bucket has been made meanwhile", coord.ErrLate)
	}
	return nil
}

// Allows is the last check before a change to a bucket or its files. The bucket is zero if it has yet to be made.
// The request may have begun hours ago, and this server may have been paused or cut off since.
func (p *Pass) Allows(bucket record.BucketID, action Action) (err error) {
	cfg := p.Records.Config()
	if p.Caller.Key != nil || p.Caller.Warrant != nil {
		if cfg, err = p.gate.Recent(); err != nil {
			return err
		}
	}
	return p.check(cfg, cfg.Bucket(bucket), action)
}

// AllowsWaiting is Allows, and then makes sure that the client still waits.
func (p *Pass) AllowsWaiting(bucket record.BucketID, action Action) error {
	if err := p.Allows(bucket, action); err != nil {
		return err
	}
	if p.Caller.Abandoned != nil && p.Caller.Abandoned() {
		return coord.ErrAbandoned
	}
	return nil
}

// Gated makes a write one of the caller's, which has to pass the gate.
// The clearing up after a call does not.
func (p *Pass) Gated(w coord.Write) coord.Write {
	w.Allowed = func(bucket record.BucketID) error {
		if err := p.checkFill(bucket); err != nil {
			return err
		}
		return p.Allows(bucket, Write)
	}
	p.Caller.Keeps.guard(&w)
	w.Bypass = p.Bypass()
	w.OthersFirst, w.Restores = p.Caller.Warrant != nil, p.Caller.Restores()
	w.Outlasted = p.Caller.Outlasted != nil && p.Caller.Outlasted()
	w.InDoubt = p.Caller.InDoubt
	if !p.MayDestroy() {
		w.Under = requireVersions
	}
	if w.Abandoned == nil {
		w.Abandoned = p.Caller.Abandoned
	}
	return w
}

// MayDestroy reports whether the caller may remove a version, or write where that replaces one.
func (p *Pass) MayDestroy() bool { return p.Caller.Key == nil || !p.Caller.Key.NoDestroy }

// Bypass is the caller's, unless its key may not destroy.
func (p *Pass) Bypass() (none record.Bypass) {
	if !p.MayDestroy() {
		return none
	}
	return p.Caller.Bypass
}

// CheckKeepsVersions refuses a caller that may not destroy, unless a bucket's versioning is enabled. It is for uploads
// and parts, whose records are in no mode. The write of their file goes by its own window.
func (p *Pass) CheckKeepsVersions(bucket string) error {
	if p.MayDestroy() {
		return nil
	}
	_, b, err := p.Records.FindBucket(bucket)
	if err != nil || b.Versioning == record.Enabled {
		return err
	}
	cfg, err := p.gate.records.Latest() // it may just have been enabled
	if err != nil {
		return err
	}
	if b = cfg.Bucket(b.ID); b == nil {
		return coord.ErrNoSuchBucket
	}
	return requireVersions(b.Versioning)
}

func requireVersions(mode record.Versioning) error {
	if mode != record.Enabled {
		return ErrNoDestroy
	}
	return nil
}

// Allowance is how much longer than others the call is in time. A date's sender has a gateway's bound (rule P1).
func (p *Pass) Allowance() time.Duration {
	if p.Caller.Dated {
		return coord.Lenient - coord.Prompt
	}
	return 0
}

// Waited returns the caller's Waited, less its Allowance. If there is none, the call arrives now.
func (p *Pass) Waited() func() time.Duration {
	if waited, allowance := p.Caller.Waited, p.Allowance(); waited != nil {
		if allowance == 0 {
			return waited
		}
		return func() time.Duration { return waited() - allowance }
	}
	arrived := p.gate.rt.Elapsed()
	return func() time.Duration { return p.gate.rt.Elapsed() - arrived }
}
