package peers

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/latency"
	"baton.example/baton/internal/sys/pace"
	"baton.example/baton/internal/sys/turns"
)

const (
	maxLocalCalls = 8192

	leastQueryHedge = 5 * time.Millisecond
	leastFetchHedge = 10 * time.Millisecond
)

// Options are the parts of a booted server that Peers needs.
type Options struct {
	Runtime env.Runtime
	Network wire.Network
	// Feed has the config that is saved, which is the one that this server's messages name. Newest may be ahead of it.
	Feed, Newest *feed.Feed
	Self         config.ServerID
	Boot         config.Version
	Head         func() record.Position
	Local        wire.Handler
	Pacer        *pace.Pacer
	Clock        *ClusterClock
	// Behind is told of a server whose config is newer. It must not block.
	Behind func(config.Version, config.ServerID)
}

// Peers is safe for concurrent use.
type Peers struct {
	Options

	queries, fetches latency.Hedge
	heardFormat      atomic.Uint32 // a format.Level
	opened           atomic.Int64  // a config.Time
	fleet            atomic.Pointer[wire.Fleet]
	unheardUntil     atomic.Int64 // a time.Duration

	// These belong to CheckUp. consulted says that Aside has been called since its last rest.
	aside, consulted atomic.Bool
	lag              atomic.Uint32 // a wire.Lag
	wanted           env.Signal

	mu    sync.Mutex
	known map[config.ServerID]*peer
	// owing has those of the known whose unansweredSince is set, so that no regular task goes through a whole fleet.
	owing map[config.ServerID]*peer
	// lastQueries has, for a second or more, the last query that each server answered, or let time out while it answered other calls.
	lastQueries map[config.ServerID]endedQuery
	named       []config.ServerID // by the controller, as unfit
	// watched is when silences were last counted, and lastAnswer when any other server last answered.
	watched, lastAnswer time.Duration
	hearsay             hearsay
	// These describe the last query that another server answered.
	queryTook, queryEnded time.Duration
}

type peer struct {
	furthest wire.Sender
	lag      wire.Lag
	calls    [wire.ErrandCount]calls
	windows  windows
	// unansweredSince is when the first call since its last answer was sent, or zero.
	unansweredSince time.Duration
	// silence is how much of the time since then this server has run. pinged is when watch last called it.
	silence, pinged time.Duration
	// answersOthers says that it has answered a neighbour during this silence. queried is when one was last asked to try.
	answersOthers bool
	queried       time.Duration
	// downSince is since when the controller has said that it is down, or zero.
	downSince  time.Duration
	lastAnswer time.Duration
	// room and full are what it last said to a copy.
	room int64
	full bool
}

// New returns Peers that know nobody yet.
func New(o Options) *Peers {
	p := &Peers{Options: o, known: map[config.ServerID]*peer{}, wanted: o.Runtime.NewSignal()}
	p.owing, p.lastQueries = map[config.ServerID]*peer{}, map[config.ServerID]endedQuery{}
	p.queries.Least, p.fetches.Least = leastQueryHedge, leastFetchHedge
	return p
}

func (p *Peers) peer(id config.ServerID) *peer {
	k := p.known[id]
	if k == nil {
		k = &peer{}
		p.known[id] = k
	}
	return k
}

// QueryHedge is how long the best servers get to answer a query before the rest are asked too.
func (p *Peers) QueryHedge() time.Duration { return p.queries.After() }

// Sender returns this server's stamp for a message.
func (p *Peers) Sender() wire.Sender {
	return wire.Sender{
		Server: p.Self, Boot: p.Boot, Config: p.Feed.Current().Version, Log: p.Head(), Throttle: p.Pacer.Throttle(), Unheard: p.isUnheard(),
		Format: p.Format(), Lag: wire.Lag(p.lag.Load()),
	}
}

// Observe notes the stamp of a message that has arrived.
func (p *Peers) Observe(from wire.Sender) {
	if from.Server == 0 || from.Server == p.Self {
		return
	}
	p.mu.Lock()
	p.heardFormat.Store(max(p.heardFormat.Load(), uint32(from.Format)))
	k := p.peer(from.Server)
	k.lag = from.Lag
	last := from.Last || from.Boot == k.furthest.Boot && k.furthest.Last
	if cmp.Or(cmp.Compare(from.Boot, k.furthest.Boot), cmp.Compare(from.Log.Seq, k.furthest.Log.Seq)) > 0 {
		k.furthest = from
	}
	if from.Boot == k.furthest.Boot {
		k.furthest.Last = last
	}
	p.mu.Unlock()
	if from.Config > p.Newest.Current().Version {
		p.Behind(from.Config, from.Server)
	}
}

// Format returns the highest format that any record here may have: a message can come before the config that allows it.
func (p *Peers) Format() format.Level {
	return max(p.Newest.Current().Format, format.Level(p.heardFormat.Load()))
}

// Furthest returns the latest boot and log position seen from a server, or zero.
func (p *Peers) Furthest(id config.ServerID) wire.Sender {
	p.mu.Lock()
	defer p.mu.Unlock()
	if k := p.known[id]; k != nil {
		return k.furthest
	}
	return wire.Sender{}
}

// errandOf keeps a wait for a turn apart from other queries. Its time tells how busy its key is, and nothing
// of the owner. Counted as a query, it would put off every hedge, and so the way round an owner that has paused.
func errandOf(req *wire.Request) wire.Errand {
	if q := req.Query; q != nil && q.Intent == wire.Turn && (q.Bid == nil || q.Bid.Insists) {
		return wire.Anything
	}
	if c := req.Commit; c != nil && !c.InvitedBy.IsZero() {
		return wire.Anything // it waits for the next head
	}
	return req.Kind().Errand()
}

func (p *Peers) send(
	to config.ServerID, errand wire.Errand, req *wire.Request, timeout time.Duration, at place, done func(*wire.Reply, error),
) {
	req.To = to
	server := p.Newest.Current().Server(to)
	if server == nil {
		at.leave()
		done(nil, fmt.Errorf("server %d is unknown", to))
		return
	}
	began, waiting := p.asked(to, errand)
	kind := req.Kind()
	answered := func(reply *wire.Reply, err error) {
		at.leave()
		p.answered(to, kind, errand, began, reply)
		if err == nil {
			p.Observe(reply.From)
			if kind.Bulk() {
				p.Pacer.Hear(reply.From.Throttle)
			}
		}
		done(reply, err)
	}
	switch {
	case to != p.Self:
		req.From = p.Sender()
		p.Network.Send(server.Address, req, timeout, answered)
	case waiting > maxLocalCalls:
		answered(nil, errors.New("too many calls are waiting for this server's disk"))
	default:
		req.Payload = req.Payload.Share()
		p.Runtime.Go(func() {
			reply := p.Local(req)
			req.Payload.Release()
			answered(reply, nil)
		})
	}
}

// Call sends a request and waits for an answer of status OK.
func (p *Peers) Call(to config.ServerID, req wire.Request, timeout time.Duration) (*wire.Reply, error) {
	box := env.NewMailbox[Answer](p.Runtime)
	p.Post(box, to, req, timeout)
	a, ok := box.Take(timeout)
	if !ok {
		box.Close(Answer.Release)
		return nil, wire.ErrTimeout
	}
	return a.Reply, a.Problem()
}

// Answer is the outcome of one call. Reply is nil if Err is set.
type Answer struct {
	From  config.ServerID
	Reply *wire.Reply
	Err   error
}

// Release releases the reply's Payload, if there is one.
func (a Answer) Release() { a.Reply.Release() }

// Problem returns nil if the answer's status is OK.
func (a Answer) Problem() error {
	switch {
	case a.Err != nil:
		return fmt.Errorf("server %d: %w", a.From, a.Err)
	case a.Reply.Status == wire.Overloaded:
		return fmt.Errorf("server %d: %w", a.From, turns.ErrRefused)
	case a.Reply.Status != wire.OK:
		return fmt.Errorf("server %d: %v %s", a.From, a.Reply.Status, a.Reply.Problem)
	}
	return nil
}

// Post sends a request whose answer goes to a mailbox.
func (p *Peers) Post(box *env.Mailbox[Answer], to config.ServerID, req wire.Request, timeout time.Duration) {
	p.Send(to, req, timeout, func(reply *wire.Reply, err error) { box.Put(Answer{to, reply, err}) })
}

// IsReplaced reports whether a later process has booted under this one's name.
func (p *Peers) IsReplaced() bool { return p.Newest.Current().Server(p.Self).Boot > p.Boot }
