package sim

import (
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// fence is the latest window under which a server has answered for a key.
type fence struct {
	window record.WindowNum
	// queried is the last query that it answered, and shown the ballot in that answer.
	queried wire.Under
	shown   record.Ballot
}

// guardFences checks from a server's answers that it keeps rule 1. The history alone would rarely show a breach, because losing
// a write also takes a second owner and a badly timed pull.
func (s *sim) guardFences(n *node, req *wire.Request, handle wire.Handler) *wire.Reply {
	each := req.Each()
	before := make([]record.WindowNum, len(each))
	for i, one := range each {
		k, _ := subjectOf(one)
		before[i] = n.fences[k].window
	}
	reply := handle(req)
	if req.Many == nil {
		s.checkFence(n, req, reply, before[0])
	}
	for i, answer := range reply.Many {
		stamped := *answer
		stamped.From = reply.From
		s.checkFence(n, each[i], &stamped, before[i])
	}
	return reply
}

func subjectOf(req *wire.Request) (k record.Key, u wire.Under) {
	switch {
	case req.Query != nil:
		k, u = req.Query.Key, req.Query.Under
	case req.Commit != nil:
		k, u = req.Commit.Key, req.Commit.Under
	}
	return k, u
}

// checkFence takes the key's fence as it was before the request.
func (s *sim) checkFence(n *node, req *wire.Request, reply *wire.Reply, before record.WindowNum) {
	k, u := subjectOf(req)
	if reply.Status == wire.OK && u.Window != 0 && !n.serving() {
		s.answeredUnbooted(n, reply.From.Log)
	}
	switch {
	case reply.Status != wire.OK:
	case req.Scan != nil && req.Scan.Pull && n.serving():
		for i, sr := range req.Scan.Routes {
			if reply.Scan.Routes[i].Status == wire.OK {
				n.raiseFences(s.keysUnder(n, sr.Under), sr.Under.Window)
			}
		}
	case u.Window == 0:
	case u.Window < before:
		s.failf(Fence, "%s took a request for %s under window %d, after answering under %d", n.name, k.Name, u.Window, before)
	case req.Query != nil:
		n.fences[k] = fence{max(n.fences[k].window, u.Window), u, reply.Entries[0].Record.Ballot}
	default:
		n.raiseFences([]record.Key{k}, u.Window)
		// The commit arrived first. Unless a floor has dropped it since, the later window's query must have shown it.
		f, v := n.fences[k], req.Commit.Record.Ballot
		if u.Window < f.queried.Window && v.Above(f.shown) && s.countsFor(n, u, reply) {
			s.failf(Fence, "%s acknowledged %v under window %d, and a query under %d did not show it", n.name, ballotText(v), u.Window, f.queried.Window)
		}
	}
}

// countsFor reports whether a reply is a vote in a window that no floor has passed.
func (s *sim) countsFor(n *node, u wire.Under, reply *wire.Reply) bool {
	r := s.config.Route(u.Route)
	return r != nil && r.Window(u.Window) != nil && r.Window(u.Window).Counts(n.id, reply.Since)
}

func (n *node) raiseFences(keys []record.Key, window record.WindowNum) {
	for _, k := range keys {
		f := n.fences[k]
		f.window = max(f.window, window)
		n.fences[k] = f
	}
}
