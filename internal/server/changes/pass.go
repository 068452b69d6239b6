package changes

import (
	"errors"
	"fmt"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/sys/env"
)

// controllerWait is how long a pass waits for the latest config, before it goes on and resolves nothing.
const controllerWait = 500 * time.Millisecond

// ErrCheckpoint is the one error that a front end tells apart, beside those of coord and access.
var ErrCheckpoint = errors.New("the checkpoint is not of this cluster's history")

// Service runs passes. Its methods block, and are safe for concurrent use.
type Service struct {
	records *coord.Coordinator
	gate    *access.Gate
	rt      env.Runtime

	latest  env.Relay[*config.Config]
	renewer coord.Renewer
}

// New returns a Service.
func New(records *coord.Coordinator, gate *access.Gate) *Service {
	return &Service{records: records, gate: gate, rt: records.Runtime}
}

// pass is one call. It turns its Checkpoint into the next.
type pass struct {
	*Service
	forWorker bool
	Checkpoint
	scope  record.Scope
	config *config.Config
	// isLatest says that the controller has named the config since the pass was sent.
	isLatest bool
	answer   api.Passed
	memory   memory
}

// Pass returns the changes since a checkpoint. Its front end must see to it that the checkpoint is one that this
// cluster has returned, to the same key and for the same Follow.
func (s *Service) Pass(c access.Caller, req api.Pass) (*api.Passed, error) {
	p := &pass{Service: s, forWorker: c.Worker, memory: memory{charge: c.Listing}}
	if err := p.begin(c, req); err != nil {
		return nil, err
	}
	var sent config.Time
	if !req.Sent.IsZero() {
		sent = config.TimeOf(req.Sent)
	}
	fromNow := req.FromNow && len(req.Checkpoint) == 0
	if fromNow {
		p.Config, p.Sent = p.config.Version, sent // so every bucket counts as one that was empty
	}
	heard := p.readLogs(fromNow)
	unread := p.readKeys()
	if p.isLatest {
		p.judge(newJudge(heard, p.config.Version, sent), unread)
	} else {
		p.answer.Behind = p.Buckets
	}
	if resolved := p.resolved(); resolved != 0 {
		p.answer.Resolved = resolved.Std()
	}
	if err := s.gate.Pass(c).Allows(0, access.SignIn); err != nil {
		return nil, err
	}
	var err error
	p.answer.Checkpoint, err = p.MarshalMsg(nil)
	return &p.answer, err
}

// begin finds the pass's checkpoint, its scope and its config (rule F2).
func (p *pass) begin(c access.Caller, req api.Pass) (err error) {
	isFirst := len(req.Checkpoint) == 0
	switch {
	case !isFirst:
		if _, err := p.UnmarshalMsg(req.Checkpoint); err != nil {
			return ErrCheckpoint
		}
	case req.Bucket != "":
		_, b, err := p.gate.Pass(c).Records.FindBucket(req.Bucket)
		if err != nil {
			return err
		}
		p.Bucket = b.ID
	}
	if p.scope, err = scopeOf(c.Key, config.TimeOf(p.records.Now()), req.Follow, p.Bucket); err != nil {
		return err
	}
	p.config, p.isLatest = p.latestConfig()
	switch {
	case isFirst && !p.isLatest:
		return fmt.Errorf("%w: a first pass needs the controller", coord.ErrUnavailable)
	case p.isLatest && p.isOutside(p.config):
		return ErrCheckpoint
	}
	return nil
}

// latestConfig returns this server's own config if the controller does not answer soon.
func (s *Service) latestConfig() (_ *config.Config, isLatest bool) {
	answer := env.NewMailbox[*config.Config](s.rt)
	s.rt.Go(func() {
		answer.Put(s.latest.Await(s.rt, func() *config.Config {
			cfg, _ := s.records.Latest() // nil says enough
			return cfg
		}))
	})
	if cfg, _ := answer.Take(controllerWait); cfg != nil {
		return cfg, true
	}
	return s.records.Config(), false
}

// hides keeps the checkpoints of a former standby out of its clients' events.
func (p *pass) hides(b *config.Bucket) bool { return b.IsForWorkers() && !p.forWorker }

// buckets yields those of the scope, in order of id.
func (p *pass) buckets(yield func(*config.Bucket) bool) {
	visit := func(b *config.Bucket) bool { return b == nil || p.hides(b) || !p.scope.HasBucket(b.ID) || yield(b) }
	if !p.scope.Only {
		p.config.BucketsByID()(visit)
	}
	for _, id := range p.scope.Buckets {
		if !visit(p.config.Bucket(id)) {
			return
		}
	}
}

// judge gives each route of the scope its next baseline. unread has the routes with a hint whose key was not read.
func (p *pass) judge(j *judge, unread map[config.RouteID]bool) {
	var stretches []Stretch
	var held []config.Progress
	created, buckets := map[record.BucketID]string{}, 0
	for b := range p.buckets {
		buckets++
		if b.ID > p.LastBucket {
			created[b.ID] = b.Name
		}
		for _, ref := range b.Routes {
			r := p.config.Route(ref.ID)
			v := j.route(r, p.BaselineAt(b.ID, ref.From), !unread[r.ID])
			stretches = extend(stretches, r.Span, v.baseline)
			if v.resync {
				p.answer.Resync = append(p.answer.Resync, api.KeyRange(r.Span))
			}
			if !v.resolved {
				p.answer.Behind++
			}
			if v.heldByGaps {
				held = append(held, config.Progress{Route: r.ID, Window: r.Floor()})
			}
		}
	}
	if buckets < p.Buckets+len(created) {
		p.answer.Remaining = make([]record.BucketID, 0, buckets)
		for b := range p.buckets {
			p.answer.Remaining = append(p.answer.Remaining, b.ID)
		}
	}
	p.answer.Created, p.answer.Salvages = created, p.config.SalvageMark()
	p.Config, p.Hash, p.Sent = p.config.Version, p.config.Hash, j.sent
	p.LastBucket, p.Buckets, p.Stretches = p.config.LastBucket, buckets, stretches
	if len(held) > 0 {
		p.renewer.Ask(p.records, wire.BucketChange{Floors: held})
	}
}
