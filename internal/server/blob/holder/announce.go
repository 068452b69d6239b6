package holder

import (
	"maps"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

const announceTimeout = time.Second

// audience is another holder, with the groups whose new pieces it has not been told of. Holder.mu guards it.
//
// Nobody polls, so an idle group costs no message. News is repeated until it is acknowledged. It need not outlive the process,
// since a holder's boot begins an epoch, in which all compare.
type audience struct {
	server  config.ServerID
	untold  map[record.GroupID]bool
	telling bool
}

func (h *Holder) noteArrival(id record.GroupID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	g := h.Peers.Feed.Current().Group(id)
	if g == nil {
		return
	}
	for _, server := range g.Holders {
		if server == h.Peers.Self {
			continue
		}
		i, found := slices.BinarySearchFunc(h.audiences, server, func(a *audience, id config.ServerID) int { return int(a.server) - int(id) })
		if !found {
			h.audiences = slices.Insert(h.audiences, i, &audience{server: server, untold: map[record.GroupID]bool{}})
		}
		h.audiences[i].untold[id] = true
	}
}

// announce sends one message to each holder that has news to hear.
func (h *Holder) announce() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, a := range h.audiences {
		if len(a.untold) > 0 {
			h.runAlone(&a.telling, func() { h.tell(a) })
		}
	}
}

func (h *Holder) tell(a *audience) {
	h.mu.Lock()
	groups := slices.Sorted(maps.Keys(a.untold))
	clear(a.untold)
	h.mu.Unlock()
	if _, err := h.Peers.Call(a.server, wire.Request{Arrived: &wire.Arrived{Groups: groups}}, announceTimeout); err == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, id := range groups {
		if g := h.Peers.Feed.Current().Group(id); g != nil && g.HasHolder(a.server) {
			a.untold[id] = true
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
