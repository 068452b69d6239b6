package holder

import (
	"baton.example/baton/internal/proto/wire"
)

// noticeable is the part of itself by which a count must change to be reported again.
const noticeable = 64

// Progress returns the groups that have changed noticeably since it last returned them, or all of them.
func (h *Holder) Progress(all bool) (news []wire.GroupProgress) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.reconcile()
	h.reports++
	for _, g := range h.groups {
		now, was := h.progress(g), g.reported
		if all || was.Group == 0 || now.Finished != was.Finished || now.Lost != was.Lost ||
			differs(now.Pieces, was.Pieces) || differs(now.Bytes, was.Bytes) || differs(now.Missing, was.Missing) {
			now.Serial = h.reports
			g.reported = now
			news = append(news, now)
		}
	}
	return news
}

func differs(a, b int64) bool { return max(a-b, b-a) > min(a, b)/noticeable }

// progress needs mu.
func (h *Holder) progress(g *group) wire.GroupProgress {
	info, _ := h.Pieces.Group(g.id) // a failed disk holds nothing
	p := wire.GroupProgress{Group: g.id, Finished: g.finished, Pieces: info.Pieces, Bytes: info.Bytes}
	if l := h.stock.Losses[g.id]; l != nil {
		p.Lost = l.Epoch
	}
	p.Whole = p.Lost == 0
	for _, s := range g.sources {
		p.Missing = max(p.Missing, info.Lost, s.missing)
		// A comparison knows only its own page. While that lacks something, the totals say more.
		if s.missing > 0 {
			p.Missing = max(p.Missing, s.held-info.Pieces)
		}
	}
	return p
}

// Stats are totals over a server's groups.
type Stats struct {
	Pieces, Bytes, Missing int64
	// Unfinished counts the groups in which it has a slot, and has not finished the latest epoch.
	Unfinished int64
	// FetchedPieces and FetchedBytes are what repair has stored since the start.
	FetchedPieces, FetchedBytes int64
}

// Stats does not block.
func (h *Holder) Stats() Stats {
	h.mu.Lock()
	defer h.mu.Unlock()
	total := Stats{FetchedPieces: h.fetchedPieces.Load(), FetchedBytes: h.fetchedBytes.Load()}
	for _, g := range h.groups {
		p := h.progress(g)
		total.Pieces += p.Pieces
		total.Bytes += p.Bytes
		total.Missing += p.Missing
		if g.config.HasHolder(h.Peers.Self) && g.finished != g.config.Epoch {
			total.Unfinished++
		}
	}
	return total
}
