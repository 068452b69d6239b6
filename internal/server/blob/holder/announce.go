package holder

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const (
	announceTimeout = time.Second
	// shardNewsAfter is the longest that news of a shard waits. Its coder tries until every holder has one, so there is no hurry.
	// The news is to move the cursors on, which leaves little to read when an epoch begins.
	shardNewsAfter = 15 * time.Second
)

// audience is another holder, with the groups whose new pieces it has not been told of. Holder.mu guards it.
//
// Nobody polls, so an idle group costs no message. News is repeated until it is acknowledged. It need not outlive the process,
// since a holder's boot begins an epoch, in which all compare.
type audience struct {
	server config.ServerID
	// untold has the time at which to tell of each.
	untold  map[record.GroupID]time.Duration
	telling bool
}

// noteArrival has the holders told whose pieces a new one may call for: a copy concerns only those of copies.
// The caller holds mu.
func (h *Holder) noteArrival(id record.GroupID, kind record.PieceKind) {
	g := h.Peers.Feed.Current().Group(id)
	if g == nil {
		return
	}
	holders := g.Holders
	if kind == record.Copy {
		holders = holdersOf(g, record.Copy)
	}
	for _, server := range holders {
		if server == h.Peers.Self {
			continue
		}
		i, found := slices.BinarySearchFunc(h.audiences, server, func(a *audience, id config.ServerID) int { return int(a.server) - int(id) })
		if !found {
			h.audiences = slices.Insert(h.audiences, i, &audience{server: server, untold: map[record.GroupID]time.Duration{}})
		}
		untold := h.audiences[i].untold
		if kind == record.Copy {
			untold[g.ID] = 0
		} else if _, waiting := untold[g.ID]; !waiting {
			untold[g.ID] = h.Runtime.Elapsed() + env.Jitter(h.Runtime, shardNewsAfter)
		}
	}
}

// announce sends one message to each holder that has news to hear.
func (h *Holder) announce() {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := h.Runtime.Elapsed()
	for _, a := range h.audiences {
		var groups []record.GroupID
		for id, due := range a.untold {
			if due <= now && !a.telling {
				groups = append(groups, id)
				delete(a.untold, id)
			}
		}
		if len(groups) > 0 {
			slices.Sort(groups)
			h.runAlone(&a.telling, func() { h.tell(a, groups) })
		}
	}
}

func (h *Holder) tell(a *audience, groups []record.GroupID) {
	if _, err := h.Peers.Call(a.server, wire.Request{Arrived: &wire.Arrived{Groups: groups}}, announceTimeout); err == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, id := range groups {
		if g := h.Peers.Feed.Current().Group(id); g != nil && g.HasHolder(a.server) {
			a.untold[id] = 0
		}
	}
}

// arrived passes over a member that this server does not follow yet, since following begins with a read to the end.
func (h *Holder) arrived(from config.ServerID, news *wire.Arrived) *wire.Reply {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, id := range news.Groups {
		if g := h.group(id); g != nil && g.source(from) != nil {
			h.ask(g.source(from))
		}
	}
	return &wire.Reply{}
}
