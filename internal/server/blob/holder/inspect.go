package holder

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/pieces"
)

const (
	longestCatchUp = 30 * time.Second
	catchUpPoll    = 20 * time.Millisecond
)

func (h *Holder) hasPieces(q *wire.HasPieces) *wire.Reply {
	reply := &wire.Reply{Has: make([]bool, len(q.Blobs))}
	cfg, told := h.Peers.Feed.Current(), map[record.GroupID]bool{}
	for i, id := range q.Blobs {
		held, err := h.Pieces.Has(id)
		if err != nil && !errors.Is(err, pieces.ErrDiskFailed) {
			return replyTo(err)
		}
		reply.Has[i] = held
		if g := cfg.Group(id.Group()); g != nil && g.IsWide() && !told[g.ID] {
			told[g.ID], reply.Codes = true, append(reply.Codes, wire.GroupCode{Group: g.ID, Code: g.Code})
		}
	}
	return reply
}

// catchUp lets an operator's command go by what the disks hold now, and not by what was last reported.
func (h *Holder) catchUp(q *wire.CatchUp) *wire.Reply {
	deadline := h.Runtime.Elapsed() + min(q.Wait, longestCatchUp)
	if _, ok := h.Peers.Feed.Await(q.Config, configWait); !ok {
		return replyTo(errBehind)
	}
	goals := map[*source]uint64{}
	for groups := h.askAll(q.Groups, goals); ; {
		lags := h.lags(groups, goals)
		if len(lags) == 0 || h.Runtime.Elapsed() >= deadline || !h.Tasks.Sleep(catchUpPoll) {
			return &wire.Reply{Lags: lags}
		}
	}
}

// askAll asks every source of the groups, and notes in goals how far each must be read. It returns the groups.
func (h *Holder) askAll(ids []record.GroupID, goals map[*source]uint64) []record.GroupID {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.reconcile()
	all := len(ids) == 0
	for _, g := range h.groups {
		if all && g.config.HasHolder(h.Peers.Self) {
			ids = append(ids, g.id)
		}
	}
	for _, id := range ids {
		if g := h.group(id); g != nil {
			for _, s := range g.sources {
				h.ask(s)
				goals[s] = s.asked
				s.wake.Notify()
			}
		}
	}
	return ids
}

func (h *Holder) lags(ids []record.GroupID, goals map[*source]uint64) (lags []wire.GroupLag) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, id := range ids {
		g := h.group(id)
		if g == nil || !g.config.HasHolder(h.Peers.Self) {
			lags = append(lags, wire.GroupLag{Group: id, Problem: errNoSlot.Error()})
			continue
		}
		lag := wire.GroupLag{Group: id, Missing: h.progress(g).Missing}
		info, problem := h.Pieces.Group(id)
		for _, s := range g.sources {
			// A source that was added since has no goal. Its first read is needed, and comes after the request.
			if s.read < max(goals[s], s.needed) {
				lag.Unread = append(lag.Unread, s.member)
				problem = cmp.Or(problem, s.err)
			}
		}
		if info.Lost > 0 {
			problem = cmp.Or(problem, g.mendErr, pieces.ErrCorrupt)
		}
		if problem != nil {
			lag.Problem = problem.Error()
		}
		if problem != nil || len(lag.Unread) > 0 {
			slices.Sort(lag.Unread)
			lags = append(lags, lag)
		}
	}
	return lags
}
