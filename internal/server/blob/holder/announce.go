package holder

import (
	"maps"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// A writer may die before its third copy arrives, so the holders tell each other what they have stored. The news names
// the pieces, and a holder that has them all moves its cursor on without a message of its own.

const (
	announceTimeout = time.Second
	// shardNewsAfter is the longest that news of a shard waits. Its coder tries until every holder has one, so there is no hurry.
	// The news is to move the cursors on, which leaves little to read when an epoch begins.
	shardNewsAfter = 15 * time.Second
	// maxNamed bounds the pieces that one message names, since it shares a lane with queries.
	maxNamed = 4096
	// maxUnread bounds source.news.
	maxUnread = 4
)

// audience is another holder, with the groups whose new pieces it has not been told of. Holder.mu guards it.
//
// Nobody polls, so an idle group costs no message. News is repeated until it is acknowledged. It need not outlive the process,
// since a holder's boot begins an epoch, in which all compare.
type audience struct {
	// untold is true of the groups to tell of at the next tick. The rest go together, at shardsAt.
	untold   map[record.GroupID]bool
	shardsAt time.Duration
	telling  bool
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
		a := h.audiences[server]
		if a == nil {
			a = &audience{untold: map[record.GroupID]bool{}}
			h.audiences[server] = a
		}
		a.untold[id] = a.untold[id] || kind == record.Copy
		if kind != record.Copy && a.shardsAt == 0 {
			a.shardsAt = h.Runtime.Elapsed() + env.Jitter(h.Runtime, shardNewsAfter)
		}
	}
}

// announce sends one message to each holder that has news to hear.
func (h *Holder) announce() {
	h.mu.Lock()
	defer h.mu.Unlock()
	now, storedAt := h.Runtime.Elapsed(), h.newCopies
	h.newCopies = map[record.BlobID]time.Duration{}
	for _, server := range slices.Sorted(maps.Keys(h.audiences)) {
		a := h.audiences[server]
		if a.telling {
			continue
		}
		if a.shardsAt <= now {
			a.shardsAt = 0
		}
		var groups []record.GroupID
		for id, urgent := range a.untold {
			if urgent || a.shardsAt == 0 {
				groups = append(groups, id)
				delete(a.untold, id)
			}
		}
		if len(groups) > 0 {
			slices.Sort(groups)
			h.runAlone(&a.telling, func() { h.tell(server, a, groups, storedAt) })
		}
	}
}

func (h *Holder) tell(server config.ServerID, a *audience, groups []record.GroupID, storedAt map[record.BlobID]time.Duration) {
	news := h.newsFor(server, groups, storedAt)
	if _, err := h.Peers.Call(server, wire.Request{Arrived: news}, announceTimeout); err == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, id := range groups {
		h.noteSent(server, id, nil) // or each repeat would list all that a dead server has missed
		if g := h.Peers.Feed.Current().Group(id); g != nil && g.HasHolder(server) {
			a.untold[id] = true
		}
	}
}

// newsFor names the new pieces of each group that has no more than a page of them.
func (h *Holder) newsFor(server config.ServerID, groups []record.GroupID, storedAt map[record.BlobID]time.Duration) *wire.Arrived {
	if h.Peers.Feed.Current().Format < format.Seven {
		return &wire.Arrived{Groups: groups}
	}
	news, named := &wire.Arrived{}, 0
	for _, id := range groups {
		page, ok := h.nextPage(server, id, min(h.Page, maxNamed-named))
		if !ok {
			news.Groups = append(news.Groups, id)
			continue
		}
		now := h.Runtime.Elapsed()
		for i, piece := range page.Blobs {
			if at, known := storedAt[piece]; known {
				page.Ages[i] = now - at
			}
		}
		news.Pages, named = append(news.Pages, page), named+len(page.Blobs)
	}
	return news
}

// nextPage returns all of a group's arrivals that a holder has not been sent, unless they are too many.
func (h *Holder) nextPage(server config.ServerID, id record.GroupID, limit int) (_ wire.NewPieces, ok bool) {
	var after record.Position
	h.locked(func() {
		if g := h.group(id); g != nil {
			after, ok = g.sent[server]
		}
	})
	if !ok || limit == 0 {
		return wire.NewPieces{}, false
	}
	page, err := h.Pieces.Since(id, after, limit)
	if err != nil || page.More {
		return wire.NewPieces{}, false
	}
	h.locked(func() { h.noteSent(server, id, &page.Next) })
	return wire.NewPieces{Group: id, After: after, Next: page.Next, Blobs: page.IDs, Ages: make([]time.Duration, len(page.IDs))}, true
}

// noteSent takes the end of a page that is going to a holder, or nil if one may not have arrived. The caller holds mu.
func (h *Holder) noteSent(server config.ServerID, id record.GroupID, end *record.Position) {
	switch g := h.group(id); {
	case g == nil:
	case end == nil:
		delete(g.sent, server)
	default:
		g.sent[server] = *end
	}
}

// heardPage is a page of arrivals that a member has sent unasked.
type heardPage struct {
	wire.NewPieces
	at time.Duration
}

// continues reports whether the page has every arrival after a cursor. Moving the cursor over a gap would hide
// the pieces in it from every later comparison.
func (p *heardPage) continues(cursor record.Position) bool {
	sameHistory := p.After.Run == cursor.Run && p.Next.Run == cursor.Run
	return p.After == cursor || sameHistory && p.After.Seq <= cursor.Seq
}

// ripeAt returns when the member will have had each of some pieces' blobs for writerLead.
func (p *heardPage) ripeAt(ids []record.BlobID) time.Duration {
	youngest, blobs := writerLead, map[record.BlobID]bool{}
	for _, id := range ids {
		blobs[id.Blob()] = true
	}
	for i, shown := range p.Blobs {
		if blobs[shown.Blob()] {
			youngest = min(youngest, p.Ages[i])
		}
	}
	return p.at + writerLead - youngest
}

// arrived passes over a member that this server does not follow yet, since following begins with a read to the end.
func (h *Holder) arrived(from config.ServerID, news *wire.Arrived) *wire.Reply {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, id := range news.Groups {
		if s := h.sourceIn(id, from); s != nil {
			h.ask(s)
		}
	}
	for _, page := range news.Pages {
		switch s := h.sourceIn(page.Group, from); {
		case s == nil:
		case len(s.news) == maxUnread || len(page.Ages) != len(page.Blobs):
			h.ask(s)
		default:
			s.news = append(s.news, &heardPage{page, h.Runtime.Elapsed()})
			h.startFollowing(s)
		}
	}
	return &wire.Reply{}
}

// sourceIn returns nil unless this server follows the member in the group. The caller holds mu.
func (h *Holder) sourceIn(id record.GroupID, member config.ServerID) *source {
	if g := h.group(id); g != nil {
		return g.source(member)
	}
	return nil
}
