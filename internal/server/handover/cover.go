package handover

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/sys/env"
)

// Cover says how much this server holds of what was written before some settled windows. It waits for no copying.
func (h *Handover) Cover(req *wire.Cover) *wire.Reply {
	verdicts := make([]wire.Coverage, len(req.Routes))
	var fences []*owner.Ticket
	for i, u := range req.Routes {
		if ticket := h.Owner.Prepare(u, true); ticket != nil {
			verdicts[i], fences = wire.Fenced, append(fences, ticket)
		}
	}
	if err := waitAll(fences); err != nil {
		return owner.Failure(err)
	}
	for i, u := range req.Routes {
		if verdicts[i] == wire.Unfenced || len(req.Logs) == 0 || !h.hasMerged(u, req.Logs) {
			continue
		}
		verdicts[i] = wire.HasRecords
		if has, err := h.hasBytesBefore(u); err != nil {
			return owner.Failure(err)
		} else if has {
			verdicts[i] = wire.HasBytes
		}
	}
	return &wire.Reply{Cover: &wire.CoverReply{Routes: verdicts}}
}

// hasMerged reports whether the pull under u has ended, and the cursors have reached the logs. It hurries any that lag.
func (h *Handover) hasMerged(u wire.Under, logs []wire.Sender) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	a, ok := h.assignments.Get(u.Route)
	if !ok || a.under.Window != u.Window || h.Owner.Milestones(u.Route).Pulled != u.Window {
		return false
	}
	merged := true
	for _, end := range logs {
		if slices.Contains(a.sources, end.Server) && !h.reached(u.Route, end) {
			merged = false
			h.hurry(u.Route, end.Server)
		}
	}
	return merged
}

func (h *Handover) reached(route config.RouteID, end wire.Sender) bool {
	c := h.Owner.Cursor(route, end.Server)
	return !c.Partial && c.Log.Run == end.Log.Run && c.Log.Seq >= end.Log.Seq
}

// hurry makes a link that had caught up due now, and not at the next ping. The caller holds the lock.
func (h *Handover) hurry(route config.RouteID, server config.ServerID) {
	s := h.source(server)
	if l, ok := s.links.Get(route); ok && l.due == env.Forever {
		h.wakeLink(s, l)
	}
}

// hasBytesBefore reports whether no record stamped before u's window lacks its inline body here.
// Later ones need no look: rule 3 put theirs on two owners of that window or a later one.
func (h *Handover) hasBytesBefore(u wire.Under) (bool, error) {
	r := h.Feed.Current().Route(u.Route)
	if r == nil {
		return false, nil
	}
	has := true
	var errGet error
	err := h.Owner.MissingIn(r.Span.Bucket, func(w owner.Missing) bool {
		if r.Span.Has(w.Key) {
			var e record.Entry
			e, errGet = h.Owner.LocalEntry(w.Key, false)
			has = errGet == nil && e.Record.Stamp >= u.Window
		}
		return has
	})
	return has, cmp.Or(err, errGet)
}
