package coord

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// lastOwnerWait is how long a survey waits for the owners beyond a quorum, if it wants them. A page takes longer than a query,
// and doing without an owner means reading every tombstone.
const lastOwnerWait = 25 * time.Millisecond

// survey is rule 2 for a run of names, on all of a bucket's routes at once. Each server gets one request for all its routes.
//
// Owners may hide tombstones. Two owners' silence then proves nothing: one may hide a delete that only it has, while
// the other missed the file, and a later read would find the file on the third. So a route with a hidden tombstone
// needs an answer from every owner. If none of them has a file, no later read can find one that was there before.
type survey struct {
	list    wire.List        // all that the requests share
	routes  []*surveyedRoute // in order of hash
	share   float64          // of the bucket's hashes that they have
	servers map[config.ServerID]*surveyedServer
}

type surveyedRoute struct {
	*op
	windows []config.Window // those to consult
	voters  []config.Voter  // those whose answers count for some of the windows
	hiders  []config.ServerID
}

type surveyedServer struct {
	routes []*surveyedRoute
	reply  *wire.Reply // its last, if that counts for any route
}

func (r *surveyedRoute) covered() bool { return config.Covered(r.windows, r.voters) }

func (r *surveyedRoute) heardAll() bool {
	return !slices.ContainsFunc(r.windows, func(w config.Window) bool { return w.Votes(r.voters) < len(w.Owners) })
}

func (r *surveyedRoute) hid() bool { return len(r.hiders) > 0 }

func (r *surveyedRoute) lacksAnOwner() bool { return r.hid() && !r.heardAll() }

func (s *survey) hid() bool { return slices.ContainsFunc(s.routes, (*surveyedRoute).hid) }

func (s *survey) lacksAnOwner() bool {
	return slices.ContainsFunc(s.routes, (*surveyedRoute).lacksAnOwner)
}

func (l *lister) survey() (*survey, error) {
	if l.abandoned() {
		return nil, ErrAbandoned
	}
	s, servers, err := l.plan()
	if err != nil {
		return nil, err
	}
	l.Peers.Rank(servers)
	eager := len(servers)
	if !l.askAll || s.list.Tombstones {
		eager = s.bringForward(servers)
	}
	p := l.start(servers, eager, func(rank int) wire.Request { return s.request(servers[rank]) })
	p.abort = func() bool { return l.abandoned() || slices.ContainsFunc(s.routes, (*surveyedRoute).outdated) }
	p.linger = lastOwnerWait
	for _, r := range s.routes {
		p.needs = append(p.needs, r.windows...)
	}
	var refusal error
	err = p.wait(func(id config.ServerID, reply *wire.Reply) verdict {
		var whole bool
		whole, refusal = s.take(id, reply)
		if refusal != nil {
			return enough
		}
		if v := s.verdict(); v != needMore || whole {
			return v
		}
		return useless // it may catch up, or be vouched for
	})
	return s, cmp.Or(refusal, err)
}

// plan picks a window for each route, and returns the servers that could be asked.
func (l *lister) plan() (s *survey, servers []config.ServerID, err error) {
	refs := l.config.Bucket(l.key.Bucket).Routes
	if l.key.Name != "" { // the parts of one upload are all on its route
		refs = []config.RouteRef{{ID: l.chain.ID}}
	}
	s = &survey{servers: map[config.ServerID]*surveyedServer{}}
	s.list = wire.List{Prefix: l.Prefix, From: l.From, Delimiter: l.Delimiter, Limit: l.Limit - len(l.page.Files), Tombstones: l.plainLeft > 0}
	s.list.Blobs, s.list.Markers = l.blobs, l.Markers
	for _, ref := range refs {
		if l.leavesOut(ref) {
			continue
		}
		o := l.routes[ref.ID]
		if o == nil {
			o = l.newOp(ByID(l.key))
			o.only, o.closing, o.peek = ref.ID, l.closing, l.peek
			o.pinned, o.ownWindow = l.pinned, l.ownWindow
			l.routes[ref.ID] = o
		}
		o.deadline = l.deadline
		if err := o.route(); errors.Is(err, errRouteGone) {
			return nil, nil, errAgain
		} else if err != nil {
			return nil, nil, err
		}
		r := &surveyedRoute{op: o, windows: o.chain.Consulted(o.window.Num)}
		s.routes, s.share = append(s.routes, r), s.share+o.chain.Span.Share()
		for _, id := range config.OwnersOf(r.windows) {
			if s.servers[id] == nil {
				s.servers[id], servers = &surveyedServer{}, append(servers, id)
			}
			s.servers[id].routes = append(s.servers[id].routes, r)
		}
	}
	return s, servers, nil
}

// bringForward moves to the front the first servers that between them cover every route, and returns their number.
func (s *survey) bringForward(servers []config.ServerID) (n int) {
	chosen := make(map[*surveyedRoute][]config.Voter, len(s.routes))
	for i, id := range servers {
		routes := s.servers[id].routes
		if !slices.ContainsFunc(routes, func(r *surveyedRoute) bool { return !config.Covered(r.windows, chosen[r]) }) {
			continue
		}
		for _, r := range routes {
			chosen[r] = append(chosen[r], config.Voter{Server: id, Since: r.config.Since(r.chain, id)})
		}
		copy(servers[n+1:i+1], servers[n:i])
		servers[n] = id
		n++
	}
	return n
}

// request asks a server for somewhat more than its share of the files. Any server may have to show every folder.
func (s *survey) request(id config.ServerID) wire.Request {
	list, share := s.list, 0.0
	for _, r := range s.servers[id].routes {
		list.Routes = append(list.Routes, r.under())
		share += r.chain.Span.Share()
	}
	list.Files = min(list.Limit, int(1.25*float64(list.Limit)*share/s.share)+8)
	if share < s.share {
		list.Bytes = max(int(wire.ListBytes*share/s.share), wire.ListBytes/16)
	}
	return wire.Request{List: &list, For: s.routes[0].key.Bucket}
}

// take notes an answer in place of the server's last. It reports whether the answer counts for every window
// that the server owns, and returns an error if it ends the pass.
func (s *survey) take(id config.ServerID, reply *wire.Reply) (whole bool, refusal error) {
	server := s.servers[id]
	server.reply, whole = nil, true
	for i, r := range server.routes {
		r.voters = slices.DeleteFunc(r.voters, func(v config.Voter) bool { return v.Server == id })
		r.hiders = slices.DeleteFunc(r.hiders, func(other config.ServerID) bool { return other == id })
		v := reply.List.Routes[i]
		if v.Status != wire.OK {
			whole = false
			if r.pinned && v.Status == wire.BelowMark {
				refusal = errBelowMark // the phase does not see the statuses of routes, and would ask until its deadline
			}
			if refusal == nil {
				refusal = r.refused(&wire.Reply{From: reply.From, Status: v.Status, Fence: v.Fence})
			}
			continue
		}
		// A server's own word says for which windows it counts: our config may predate its restart (rule 8).
		counts := false
		for _, w := range r.windows {
			counts = counts || w.Counts(id, v.Since)
			whole = whole && (w.Counts(id, v.Since) || !w.Owners.Has(id))
		}
		if counts {
			server.reply, r.voters = reply, append(r.voters, config.Voter{Server: id, Since: v.Since})
			if reply.List.Hid {
				r.hiders = append(r.hiders, id)
			}
		}
	}
	return whole, refusal
}

func (s *survey) verdict() verdict {
	v := enough
	for _, r := range s.routes {
		switch {
		case !r.covered():
			return needMore
		// A borrower may lack the old records, and each would then have to be confirmed by a read of its own.
		case r.lacksAnOwner(), r.window.Loan && !r.heardAll():
			v = wouldLike
		case len(r.unversionedWindows()) > 0 && !r.heardAll(): // or each older file would need a round
			v = wouldLike
		}
	}
	return v
}

// reach returns the first name that some answer does not cover, unless all of them go to the end.
func (s *survey) reach() (next string, last bool) {
	last = true
	for _, server := range s.servers {
		if r := server.reply; r != nil && r.More && (last || r.List.Next < next) {
			next, last = r.List.Next, false
		}
	}
	return next, last
}
