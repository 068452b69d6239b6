package coord

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"baton.example/baton/internal/config"
	"baton.example/baton/internal/env"
	"baton.example/baton/internal/record"
	"baton.example/baton/internal/wire"
)

// List returns up to limit files that have the prefix, from a name on. Each is as a read would have returned it.
func (c *Coordinator) List(bucket, prefix, from string, limit int) (Page, error) {
	return c.newOp(bucket, record.Key{}).list(prefix, from, limit)
}

// candidate is a key that some server has shown in a listing.
type candidate struct {
	name      string
	winner    record.Record
	confirmed bool
}

// run is what one route has shown of a listing. Unless it is whole, it stops short of next.
type run struct {
	route config.RouteID
	found []candidate
	whole bool
	next  string
	err   error
}

// surveyors bounds the routes that one listing asks at once.
const surveyors = 16

func (o *op) list(prefix, from string, limit int) (Page, error) {
	var runs []*run
	err := o.run(func() (err error) {
		runs, err = o.surveyAll(prefix, from, limit)
		return err
	})
	if err != nil {
		return Page{}, err
	}
	page := Page{Last: true}
	var found []candidate
	for _, r := range runs {
		if found = append(found, r.found...); !r.whole && (page.Last || r.next < page.Next) {
			page.Next, page.Last = r.next, false
		}
	}
	slices.SortFunc(found, func(a, b candidate) int { return strings.Compare(a.name, b.name) })
	for _, c := range found {
		if !page.Last && c.name >= page.Next {
			break
		}
		if len(page.Files) == limit {
			page.Next, page.Last = c.name, false
			break
		}
		if !c.confirmed {
			r := reader{op: o.newOp("", record.Key{Bucket: o.key.Bucket, Name: c.name})}
			r.closing = o.closing
			if c.winner, err = r.resolve(); err != nil {
				return Page{}, err
			}
		}
		if c.winner.Live {
			c.winner.Inline = nil
			page.Files = append(page.Files, Listed{c.name, c.winner})
		}
	}
	return page, nil
}

// surveyAll surveys each of the bucket's routes, for about its share of the limit.
func (o *op) surveyAll(prefix, from string, limit int) ([]*run, error) {
	refs := o.config.Bucket(o.key.Bucket).Routes
	if o.key.Name != "" { // the parts of one upload are all on its route
		refs = []config.RouteRef{{ID: o.chain.ID}}
	}
	runs := make([]*run, len(refs))
	for i, ref := range refs {
		runs[i] = &run{route: ref.ID}
	}
	share := min(limit, limit*5/4/len(refs)+8)
	env.Each(o.Runtime, runs, surveyors, func(r *run) {
		part := o.newOp("", o.key)
		part.only, part.closing = r.route, o.closing
		r.err = part.run(func() error { return part.survey(r, wire.List{Prefix: prefix, From: from, Limit: share}) })
	})
	for _, r := range runs {
		if errors.Is(r.err, errRouteGone) {
			return nil, errAgain
		} else if r.err != nil {
			return nil, r.err
		}
	}
	return runs, nil
}

// survey is rule 2 for a run of names. The run stops at the first name that some server's answer did not reach,
// since that server might hold a higher version of it, or a tombstone.
func (o *op) survey(into *run, list wire.List) error {
	list.Under = o.under()
	answers := map[config.ServerID]*wire.Reply{}
	err := o.consult(func(bool, bool) wire.Request { return wire.Request{List: &list} },
		func(v config.Voter, r *wire.Reply) { answers[v.Server] = r },
		func() verdict {
			// A borrower may lack the old records, and each would then have to be confirmed by a read of its own.
			if o.window.Loan && len(answers) < len(o.window.Owners) {
				return wouldLike
			}
			return enough
		})
	if err != nil {
		return err
	}
	into.whole = true
	tallies := map[string]*tally{}
	for _, id := range slices.Sorted(maps.Keys(answers)) {
		r := answers[id]
		if r.More {
			if next := r.Entries[len(r.Entries)-1].Key.Next().Name; into.whole || next < into.next {
				into.next, into.whole = next, false
			}
		}
		for i := range r.Entries {
			e := &r.Entries[i]
			if tallies[e.Key.Name] == nil {
				tallies[e.Key.Name] = &tally{}
			}
			tallies[e.Key.Name].add(config.Voter{Server: id, Since: r.Since}, e)
		}
	}
	for name, t := range tallies { // the caller sorts them
		into.found = append(into.found, candidate{name, t.winner, t.confirmed(o.window)})
	}
	return nil
}
