package holder

import (
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/pieces"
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
			differs(now.Pieces, was.Pieces) || differs(now.Bytes, was.Bytes) || differs(now.Missing, was.Missing) ||
			differs(now.Shards, was.Shards) || differs(now.DueBytes, was.DueBytes) || g.oldestHasGone(now.OldestCopy) {
			now.Serial = h.reports
			g.reported, g.reportedOldest = now, g.coder.oldest
			news = append(news, now)
		}
	}
	return news
}

func differs(a, b int64) bool { return max(a-b, b-a) > min(a, b)/noticeable }

// oldestHasGone reports whether the oldest copy that waits to be coded is noticeably another than the one last reported.
func (g *group) oldestHasGone(age time.Duration) bool {
	return g.coder.oldest.Sub(g.reportedOldest).Abs() > age/noticeable
}

// progress needs mu.
func (h *Holder) progress(g *group) wire.GroupProgress {
	info, _ := h.Pieces.Group(g.id) // a failed disk holds nothing
	p := wire.GroupProgress{
		Group: g.id, Finished: g.finished, Pieces: info.Pieces, Bytes: info.Bytes, Shards: info.Shards.Pieces, ShardBytes: info.Shards.Bytes,
	}
	if l := h.stock.Losses[g.id]; l != nil {
		p.Lost = l.Epoch
	}
	p.Whole, p.Missing = p.Lost == 0, h.unreadable[g.id]
	for _, s := range g.sources {
		p.Missing = max(p.Missing, info.Lost, s.missing)
		// A comparison knows only its own page. While that lacks something, the totals say more.
		if s.missing > 0 {
			p.Missing = max(p.Missing, s.surplusOver(&info))
		}
	}
	if !g.coder.oldest.IsZero() {
		p.OldestCopy = max(h.age(g.coder.oldest), 1)
	}
	p.DueBytes = int64(float64(max(p.Bytes-p.ShardBytes-g.coder.intake.kept, 0)) * h.dueShare(&g.coder, p.Pieces-p.Shards))
	return p
}

// surplusOver estimates how many pieces this holder lacks, by how many more the member has.
func (s *source) surplusOver(own *pieces.GroupInfo) (n int64) {
	for kind := range s.group.needs.All() {
		theirs := s.shards
		if kind == record.Copy {
			theirs = s.held
		}
		n += max(theirs-own.Count(kind), 0)
	}
	return n
}

// Stats are totals over a server's groups.
type Stats struct {
	Pieces, Bytes, Missing int64
	// Unfinished counts the groups in which it has a slot, and has not finished the latest epoch.
	Unfinished int64
	// FetchedPieces and FetchedBytes are what repair has stored since the start.
	FetchedPieces, FetchedBytes int64
	// ShardBytes is the part of Bytes that is in shards, and DueBytes about how much is in copies older than code-after.
	ShardBytes, DueBytes int64
	// CodedBlobs and CodedBytes are what this server has coded since the start.
	CodedBlobs, CodedBytes int64
	// RebuiltShards counts the shards that it has computed for repair, for itself or for another holder.
	RebuiltShards int64
}

// Stats does not block.
func (h *Holder) Stats() Stats {
	h.mu.Lock()
	defer h.mu.Unlock()
	total := Stats{CodedBlobs: h.codedBlobs.Load(), CodedBytes: h.codedBytes.Load()}
	total.FetchedPieces, total.FetchedBytes = h.repair.fetched()
	total.RebuiltShards = h.repair.rebuiltShards.Load()
	for _, g := range h.groups {
		p := h.progress(g)
		total.Pieces += p.Pieces
		total.Bytes += p.Bytes
		total.Missing += p.Missing
		total.ShardBytes += p.ShardBytes
		total.DueBytes += p.DueBytes
		if g.config.HasHolder(h.Peers.Self) && g.finished != g.config.Epoch {
			total.Unfinished++
		}
	}
	return total
}
