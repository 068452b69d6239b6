package handover

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/env"
)

// A full server keeps the record of a small file without its body, but only once it
// has seen the body on two other servers. So it can still pull and be part of a quorum, and no file rests on one disk.
// When it is asked for such a body, it gets it from one of them.

// askTimeout bounds the wait for a server that does not answer, which matters only for bodies that the others lack.
const askTimeout = time.Second

// askForEntries asks servers for their entries of the keys, whatever their fences, until take has seen enough or all have
// answered. take gets each entry with its place in keys.
func (h *Handover) askForEntries(servers []config.ServerID, keys []record.Key, take func(from config.ServerID, i int, r *record.Record) (enough bool)) {
	box := env.NewMailbox[peers.Answer](h.Runtime)
	shown := map[config.ServerID]int{}
	ask := func(id config.ServerID) {
		h.Peers.Post(box, id, wire.Request{Collect: &wire.Collect{Keys: keys[shown[id]:]}}, askTimeout)
	}
	for _, id := range servers {
		ask(id)
	}
	for waiting := len(servers); waiting > 0; {
		a, _ := box.Take(env.Forever)
		if a.Problem() != nil || len(a.Reply.Entries) == 0 || len(a.Reply.Entries) > len(keys)-shown[a.From] {
			waiting--
			continue
		}
		for n := range a.Reply.Entries {
			if take(a.From, shown[a.From], &a.Reply.Entries[n].Record) {
				return
			}
			shown[a.From]++
		}
		if shown[a.From] == len(keys) {
			waiting--
		} else {
			ask(a.From)
		}
	}
}

// dropSharedBodies takes the body out of each of a route's entries that two other servers are seen to hold.
// The entries have come from source.
func (h *Handover) dropSharedBodies(r *config.Route, source config.ServerID, entries []record.Entry) {
	holders, needed := h.without(config.OwnersOf(r.Windows)), config.Quorum
	if i := slices.Index(holders, source); i >= 0 {
		holders, needed = slices.Delete(holders, i, i+1), needed-1
	}
	var keys []record.Key
	var records []*record.Record
	for i := range entries {
		if hasBody(entries[i]) {
			keys, records = append(keys, entries[i].Key), append(records, &entries[i].Record)
		}
	}
	seen, left := make([]int, len(keys)), len(keys)
	h.askForEntries(holders, keys, func(_ config.ServerID, i int, theirs *record.Record) bool {
		if theirs.Ballot != records[i].Ballot || theirs.LacksInline() ||
			len(theirs.CarriedBody()) < len(records[i].CarriedBody()) {
			return false
		}
		seen[i]++
		if seen[i] == needed {
			records[i].Inline = nil
			records[i].SetCarriedBody(nil)
			left--
		}
		return left == 0
	})
}

// BorrowBodies fills in the inline bodies that the entries lack from other servers, and stores nothing.
// It reports whether every one that is still lacking has been overwritten on an owner of the open window.
func (h *Handover) BorrowBodies(entries []record.Entry) (accounted bool) {
	cfg := h.Feed.Current()
	var routes []*config.Route
	lacking := map[config.RouteID][]*record.Entry{}
	accounted = true
	for i := range entries {
		e := &entries[i]
		switch r := cfg.RouteOf(e.Key); {
		case !e.Record.LacksInline():
		case r == nil:
			accounted = false
		case lacking[r.ID] == nil:
			routes, lacking[r.ID] = append(routes, r), []*record.Entry{e}
		default:
			lacking[r.ID] = append(lacking[r.ID], e)
		}
	}
	for _, r := range routes {
		accounted = h.borrow(r, lacking[r.ID]) && accounted
	}
	return accounted
}

func (h *Handover) borrow(r *config.Route, entries []*record.Entry) (accounted bool) {
	keys := make([]record.Key, len(entries))
	for i, e := range entries {
		keys[i] = e.Key
	}
	owners := h.openWindow(r).Owners
	done, left := make([]bool, len(keys)), len(keys)
	h.askForEntries(h.without(config.OwnersOf(r.Windows)), keys, func(from config.ServerID, i int, theirs *record.Record) bool {
		mine := &entries[i].Record
		found := theirs.Ballot == mine.Ballot && !theirs.LacksInline()
		if found {
			mine.Inline = theirs.Inline
		}
		if !done[i] && (found || theirs.Ballot.Above(mine.Ballot) && owners.Has(from)) {
			done[i] = true
			left--
		}
		return left == 0
	})
	return left == 0
}
