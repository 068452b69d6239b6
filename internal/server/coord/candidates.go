package coord

import (
	"iter"
	"maps"
	"slices"
	"sort"
	"strings"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// candidate is a key that some server has shown in a listing.
type candidate struct {
	Listed
	confirmed bool
	// exposed means that a write from before versioning may yet replace it, so it is not confirmed.
	exposed bool
	// lastHeard means that some server has left out the rest of its folder.
	lastHeard bool
}

// shown is an entry in one server's answer.
type shown struct {
	server config.ServerID
	*record.Entry
}

// candidates merges the answers, in order of name.
func (s *survey) candidates() iter.Seq[candidate] {
	var all []shown
	for _, id := range slices.Sorted(maps.Keys(s.servers)) {
		if r := s.servers[id].reply; r != nil {
			for i := range r.Entries {
				all = append(all, shown{id, &r.Entries[i]})
			}
		}
	}
	slices.SortFunc(all, func(a, b shown) int { return strings.Compare(a.Key.Name, b.Key.Name) })
	return func(yield func(candidate) bool) {
		for t := new(findings); len(all) > 0; *t = (findings{holders: t.holders[:0]}) {
			n := 1
			for n < len(all) && all[n].Key.Name == all[0].Key.Name {
				n++
			}
			if !yield(s.weigh(all[:n], t)) {
				return
			}
			all = all[n:]
		}
	}
}

// weigh tallies the entries of one key.
func (s *survey) weigh(entries []shown, t *findings) (c candidate) {
	c.Name = entries[0].Key.Name
	r, anyLive := s.routeOf(c.Name), false
	for _, e := range entries {
		anyLive = anyLive || e.Record.Matters(s.list.FilesOnly())
		c.lastHeard = c.lastHeard || s.list.Passes(e.Entry) != ""
		if i := slices.IndexFunc(r.voters, func(v config.Voter) bool { return v.Server == e.server }); i >= 0 {
			t.add(r.voters[i], e.Entry)
		}
	}
	c.Record = t.winner
	c.exposed = r.isExposed(c.Name, t)
	switch {
	case c.exposed:
	case !r.hid():
		c.confirmed = t.confirmed(r.window)
	case anyLive:
		// An owner that shows nothing may be hiding a later tombstone, so only those that show the winner count as heard.
		c.confirmed = t.confirmed(r.window) && config.Covered(r.windows, t.holders)
	default:
		c.confirmed = !t.contested() // every owner has answered, and none has a file
	}
	return c
}

func (s *survey) routeOf(name string) *surveyedRoute {
	if len(s.routes) == 1 {
		return s.routes[0]
	}
	hash := record.Hash(name)
	return s.routes[sort.Search(len(s.routes), func(i int) bool { return s.routes[i].chain.Span.To >= hash })]
}
