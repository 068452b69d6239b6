package core

import (
	"slices"
	"sync"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// maxCallers bounds the commands whose roll calls are remembered. One that has been forgotten gets a new call.
const maxCallers = 1024

// RollCall is one that this term has made. The zero RollCall is none, and every server has answered it.
type RollCall = wire.RollCall

// rollCalls makes up for what a heartbeat cannot show. It may be from a process that has since ended, and its sender does not
// know what it has missed. So a command on whose word servers are stopped or destroyed has the roll called, and so has
// a server's return. Any task may use it.
type rollCalls struct {
	mu       sync.Mutex
	last     uint64
	callers  []caller // oldest first
	returned map[config.ServerID]RollCall
	vacated  map[config.ServerID]RollCall // of leaving servers that nothing names
}

type caller struct {
	token uint64
	call  RollCall
}

// newRollCall needs the lock of rolls.
func (t *Term) newRollCall() RollCall {
	t.rolls.last++
	return RollCall{Term: t.ID, Number: t.rolls.last}
}

// CallRoll returns the call to all servers that was made when this term first saw a command's token. Token 0 has none.
func (t *Term) CallRoll(token uint64) RollCall {
	if token == 0 {
		return RollCall{}
	}
	r := &t.rolls
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.IndexFunc(r.callers, func(c caller) bool { return c.token == token }); i >= 0 {
		return r.callers[i].call
	}
	call := t.newRollCall()
	r.callers = append(r.callers[max(0, len(r.callers)+1-maxCallers):], caller{token, call})
	return call
}

// callReturned calls on one server, which was down.
func (t *Term) callReturned(id config.ServerID) {
	t.rolls.mu.Lock()
	defer t.rolls.mu.Unlock()
	t.rolls.returned[id] = t.newRollCall()
}

// LastRollCall returns the number of the last call that concerns a server.
func (t *Term) LastRollCall(id config.ServerID) uint64 {
	r := &t.rolls
	r.mu.Lock()
	defer r.mu.Unlock()
	own := max(r.returned[id].Number, r.vacated[id].Number)
	if len(r.callers) == 0 {
		return own
	}
	return max(own, r.callers[len(r.callers)-1].call.Number)
}

// Answered reports whether a server's present boot has heard a call, and whether it has since caught up with its peers.
func (t *Term) Answered(s *config.Server, call RollCall) (heard, compared bool) {
	b, _ := t.Heartbeats.Last(s)
	return b.Standing.Heard.Covers(call), b.Standing.Compared.Covers(call)
}

// Lags reports whether a server may lack what was acknowledged while it was away or out of its peers' reach.
func (t *Term) Lags(s *config.Server) bool {
	t.rolls.mu.Lock()
	call := t.rolls.returned[s.ID]
	t.rolls.mu.Unlock()
	b, _ := t.Heartbeats.Last(s)
	return b.Standing.Lags || !b.Standing.Compared.Covers(call)
}
