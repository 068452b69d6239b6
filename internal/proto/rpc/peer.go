package rpc

import (
	"sync"
	"time"

	"baton.example/baton/internal/proto/wire"
)

const (
	// A connection is crowded while it has over crowdBytes of bulk calls and their answers in flight.
	// At 10 Gbit/s that delays a small call by about as long as a handshake would.
	crowdBytes = 512 << 10
	// A caller writes its own frame to a connection with up to quietCalls, where none is likely to share the write.
	// It encrypts at most promptBytes, so that the three copies of a larger blob are encrypted side by side.
	quietCalls, promptBytes = 2, 64 << 10
	// expressFor is how long small calls keep to a connection of their own after the main one was crowded.
	expressFor = time.Minute

	// The main connection outlasts a long pause in the calls, so that a failover seldom waits for a handshake.
	// No call waits for the express one to be dialled again, unless the main one is crowded.
	mainIdle, expressIdle = 5 * time.Minute, 10 * time.Second

	// After a failed dial, calls fail at once for redialAfter. Each handshake in a row that fails doubles that.
	redialAfter, slowestRedial = 50 * time.Millisecond, 2 * time.Second
	// suspectWait is how long calls keep joining a dial to a peer that was silent. Later ones fail at once.
	suspectWait = 250 * time.Millisecond
)

// peer is an address that has been called. All its calls share the main lane, until bulk calls crowd that.
type peer struct {
	client  *Client
	address string

	mu            sync.Mutex // it guards the peer's sessions too
	main, express lane
	expressUntil  time.Duration
}

// send queues a call. If it returns nil, a session will call done exactly once.
func (p *peer) send(req *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) error {
	f := outgoing{message: req, payload: req.Cargo()}
	if err := f.measure(); err != nil {
		return err
	}
	now, kind := p.client.now(), req.Kind()
	c := &call{kind: kind, deadline: now + min(timeout, never-now), done: done}
	if kind.Bulk() {
		c.bulkBytes = f.bytes + req.FetchedBytes()
	}
	p.mu.Lock()
	s, err := p.pick(kind.Bulk(), now)
	if err == nil {
		err = s.add(c, f, now)
	}
	busy := err == nil && len(s.calls.byID) > quietCalls
	p.mu.Unlock()
	switch {
	case err != nil:
		return err
	case busy:
		s.outbox.flushSoon()
	default:
		s.outbox.flushNow(promptBytes)
	}
	return nil
}

// pick returns the session that a call should join, or why the peer is not worth trying now.
func (p *peer) pick(bulk bool, now time.Duration) (*session, error) {
	main := p.main.current
	crowded := main != nil && main.crowded()
	if crowded {
		p.expressUntil = now + expressFor
	}
	if bulk || now >= p.expressUntil {
		return p.main.session(p, now)
	}
	express, err := p.express.session(p, now)
	if err == nil && !express.answers() && !express.suspect && !crowded && main.answers() {
		return main, nil
	}
	return express, err
}

// idleSession is a session that awaited no answer when its latest call was lastID.
type idleSession struct {
	session *session
	lastID  callID
	expires time.Duration
}

func (p *peer) appendIdle(idle []idleSession) []idleSession {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.express.appendIdle(p.main.appendIdle(idle, mainIdle), expressIdle)
}

// lane is a succession of sessions with one peer, of which only the current one takes calls.
type lane struct {
	current *session
	refused int // handshakes in a row that failed, before the current session
}

func (l *lane) appendIdle(idle []idleSession, keep time.Duration) []idleSession {
	if s := l.current; s != nil && s.answers() && len(s.calls.byID) == 0 {
		return append(idle, idleSession{s, s.lastID, s.used + keep})
	}
	return idle
}

// session returns the lane's session, and dials if it has none.
func (l *lane) session(p *peer, now time.Duration) (*session, error) {
	s := l.current
	if s != nil && s.ending == nil {
		if s.mute || s.link == nil && s.suspect && now-s.began > suspectWait {
			return nil, p.failure(errSilent)
		}
		return s, nil
	}
	if p.client.open.Err() != nil {
		return nil, ErrClosed
	}
	switch {
	case s == nil:
	case s.link == nil && now-s.ending.at < redialWait(l.refused):
		return nil, s.ending.err
	case s.ending.refused:
		l.refused++
	default:
		l.refused = 0
	}
	l.current = startSession(p, now, s != nil && s.ending.silent)
	return l.current, nil
}

// redialWait grows only with failed handshakes, which cost both ends CPU. A port that is closed costs next to nothing
// to try, and its server is wanted as soon as it has restarted.
func redialWait(refused int) time.Duration { return min(redialAfter<<min(refused, 16), slowestRedial) }
