package coord

import (
	"maps"
	"slices"
	"strings"

	"baton.example/baton/internal/config"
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

func (o *op) list(prefix, from string, limit int) (Page, error) {
	var page Page
	var found []candidate
	err := o.run(func() (err error) {
		page, found, err = o.survey(prefix, from, limit)
		return err
	})
	if err != nil {
		return Page{}, err
	}
	for _, c := range found {
		if len(page.Files) == limit {
			page.Next, page.Last = c.name, false
			break
		}
		if !c.confirmed {
			r := reader{op: o.newOp("", record.Key{Bucket: o.key.Bucket, Name: c.name})}
			r.opened, r.closing = o.opened, o.closing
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

// survey is rule 2 for a run of names. It stops at the first name that some server's answer did not reach,
// since that server might hold a higher version of it, or a tombstone.
func (o *op) survey(prefix, from string, limit int) (page Page, found []candidate, err error) {
	req := wire.Request{List: &wire.List{Under: o.under(), Prefix: prefix, From: from, Limit: limit}}
	answers := map[config.ServerID]*wire.Reply{}
	err = o.consult(func(bool, bool) wire.Request { return req },
		func(v config.Voter, r *wire.Reply) { answers[v.Server] = r },
		func() verdict { return enough })
	if err != nil {
		return page, nil, err
	}
	page.Last = true
	tallies := map[string]*tally{}
	for _, id := range slices.Sorted(maps.Keys(answers)) {
		r := answers[id]
		if r.More {
			if next := r.Entries[len(r.Entries)-1].Key.Next().Name; page.Last || next < page.Next {
				page.Next, page.Last = next, false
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
	for name, t := range tallies {
		if page.Last || name < page.Next {
			found = append(found, candidate{name, t.winner, t.confirmed(o.window)})
		}
	}
	slices.SortFunc(found, func(a, b candidate) int { return strings.Compare(a.name, b.name) })
	return page, found, nil
}
