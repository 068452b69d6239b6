package ledger

import (
	"context"
	"maps"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

const (
	// audienceSpan is how long a server's report counts. A server that gets no answer tries each member in turn, well within that.
	audienceSpan = 3 * time.Second
	// outheardLimit is how long a leader stays while another member hears from more servers.
	outheardLimit = 2 * audienceSpan
)

// audience is when each server last brought a report to this member. They go to the leader, and to others only if that does not answer.
type audience map[config.ServerID]time.Time

// hear passes over a server that does not get this member's answers. Those that have yet to boot ask for the latest version, and count as one.
func (a audience) hear(req *wire.Request, answers bool) {
	if req.Report != nil && (!answers || req.Report.Term != 0) || req.Latest != nil {
		a[req.From.Server] = time.Now()
	}
}

func (a audience) size() int {
	maps.DeleteFunc(a, func(_ config.ServerID, at time.Time) bool { return time.Since(at) > audienceSpan })
	return len(a)
}

// betterLeader returns a member in the epoch that more servers reach than this one, if this one leads.
func (s *session) betterLeader(present []answer[status]) (address string, found bool) {
	own := slices.IndexFunc(present, func(p answer[status]) bool { return p.address == s.self })
	if own < 0 || !s.Leads() {
		return "", false
	}
	best := present[own]
	for _, p := range present {
		if !isWaiting(p) && p.value.Audience > best.value.Audience {
			best = p
		}
	}
	return best.address, best.address != s.self
}

// giveWay hands the leadership over.
func (s *session) giveWay(to string) error {
	heir := identityOf(s.etcd.Server, to)
	if heir == nil {
		return errMovedOn
	}
	ctx, cancel := context.WithTimeout(s.ctx, announceTimeout)
	defer cancel()
	return s.etcd.Server.MoveLeader(ctx, s.etcd.Server.Lead(), uint64(heir.ID))
}
