package handover

import (
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// This is rule D6 for a small file. Once its record is marked as lost it needs no body, and so holds up no read and no handover.

// mostSuspects bounds the entries that wait for a verdict. A source shows the others again.
const mostSuspects = 256

// suspect notes entries that a source has shown without their bodies. Its server may be a former owner, which heals nothing.
func (h *Handover) suspect(entries []record.Entry) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, e := range entries {
		known := func(other record.Entry) bool { return other.Key == e.Key }
		if e.Record.LacksInline() && len(h.suspects) < mostSuspects && !slices.ContainsFunc(h.suspects, known) {
			h.suspects = append(h.suspects, e)
		}
	}
}

func (h *Handover) takeSuspects() (entries []record.Entry) {
	h.mu.Lock()
	defer h.mu.Unlock()
	entries, h.suspects = h.suspects, nil
	return entries
}

// concludeLost marks a file as lost if no server has the body of its record, and reports whether that is so.
// It asks twice, since a body may have moved between two servers' answers.
func (h *Handover) concludeLost(e *record.Entry) (lost bool, err error) {
	for range 2 {
		if !h.isNowhere(h.Feed.Current(), e) {
			return false, nil
		}
	}
	return true, h.MarkBodyLost(e.Key, e.Record.Ballot, scanTimeout)
}

// isNowhere reports whether every server that could have a record's body has answered that it has not.
// A record that only one of them shows may never have been acknowledged, and is left to Displace.
func (h *Handover) isNowhere(cfg *config.Config, e *record.Entry) bool {
	r := cfg.RouteOf(e.Key)
	if r == nil {
		return false
	}
	holders := slices.DeleteFunc(config.OwnersOf(windowsFrom(r, &r.Windows[0])), func(id config.ServerID) bool {
		s := cfg.Server(id)
		return s.Leaves != 0 && s.Lost == s.Boot // a salvage has given it up
	})
	open, answered, shown, found := h.openWindow(r), 0, 0, false
	h.askForEntries(holders, []record.Key{e.Key}, func(from config.ServerID, _ int, theirs *record.Record) bool {
		answered++
		if theirs.Ballot == e.Record.Ballot {
			shown++
		}
		replaced := theirs.Ballot.Above(e.Record.Ballot) && open.Owners.Has(from)
		found = replaced || hasBodyOf(theirs, &e.Record)
		return found
	})
	return !found && answered == len(holders) && shown >= config.Quorum
}

func hasBodyOf(theirs, wanted *record.Record) bool {
	return theirs.VersionID() == wanted.VersionID() && theirs.Meta.ETag == wanted.Meta.ETag && int64(len(theirs.Inline)) == wanted.Size
}
