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

// Selection is the files with a prefix, from a name on. With a delimiter, a page has only its first file of each folder.
type Selection struct {
	Prefix, Delimiter, From string
	Limit                   int
}

// List returns a page of up to Limit files. Each is as a read would have returned it.
func (c *Coordinator) List(bucket string, s Selection) (Page, error) {
	return c.newOp(bucket, record.Key{}).list(s)
}

// candidate is a key that some server has shown in a listing.
type candidate struct {
	Listed
	confirmed bool
	// lastHeard means that some server has left out the rest of its folder.
	lastHeard bool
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

func (o *op) list(s Selection) (Page, error) {
	var runs []*run
	err := o.run(func() (err error) {
		runs, err = o.surveyAll(s)
		return err
	})
	if err != nil {
		return Page{}, err
	}
	page := Page{Last: true}
	var found []*candidate
	for _, r := range runs {
		for i := range r.found {
			found = append(found, &r.found[i])
		}
		if !r.whole && (page.Last || r.next < page.Next) {
			page.Next, page.Last = r.next, false
		}
	}
	slices.SortFunc(found, func(a, b *candidate) int { return strings.Compare(a.Name, b.Name) })
	page.Files = make([]Listed, 0, min(len(found), s.Limit))
	for _, c := range found {
		if c.Name < s.From {
			continue // its folder has been shown
		}
		if !page.Last && c.Name >= page.Next {
			break
		}
		if len(page.Files) == s.Limit {
			page.Next, page.Last = c.Name, false
			break
		}
		if err := o.confirm(c); err != nil {
			return Page{}, err
		}
		if c.Record.Live {
			page.Files = append(page.Files, c.Listed)
			if folder := record.Folder(c.Name, s.Prefix, s.Delimiter); folder != "" {
				s.From = record.PastFolder(folder)
			}
		} else if c.lastHeard {
			// That server took this file to be live, so no quorum has been heard about the names after it.
			page.Next, page.Last = record.Key{Name: c.Name}.Next().Name, false
		}
	}
	return page, nil
}

func (o *op) confirm(c *candidate) (err error) {
	if !c.confirmed {
		r := reader{op: o.newOp("", record.Key{Bucket: o.key.Bucket, Name: c.Name})}
		r.closing = o.closing
		c.Record, err = r.resolve()
		c.Record.Inline = nil
	}
	return err
}

// surveyAll surveys each of the bucket's routes, for about its share of the limit.
func (o *op) surveyAll(s Selection) ([]*run, error) {
	refs := o.config.Bucket(o.key.Bucket).Routes
	if o.key.Name != "" { // the parts of one upload are all on its route
		refs = []config.RouteRef{{ID: o.chain.ID}}
	}
	runs := make([]*run, len(refs))
	for i, ref := range refs {
		runs[i] = &run{route: ref.ID}
	}
	list := wire.List{Prefix: s.Prefix, From: s.From, Delimiter: s.Delimiter, Limit: s.Limit}
	if s.Delimiter == "" { // otherwise every route may show every folder
		list.Limit = min(s.Limit, s.Limit*5/4/len(refs)+8)
	}
	env.Each(o.Runtime, runs, surveyors, func(r *run) {
		part := o.newOp("", o.key)
		part.only, part.closing = r.route, o.closing
		r.err = part.run(func() error { return part.survey(r, list) })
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
	var shown []showing
	for _, id := range slices.Sorted(maps.Keys(answers)) {
		r := answers[id]
		shown = append(shown, showing{config.Voter{Server: id, Since: r.Since}, r.Entries})
		if r.More {
			if next := r.Entries[len(r.Entries)-1].Key.Next().Name; into.whole || next < into.next {
				into.next, into.whole = next, false
			}
		}
	}
	into.found = o.weigh(shown, &list)
	return nil
}

// showing is what is left of one server's answer, in the order of the names.
type showing struct {
	voter   config.Voter
	entries []record.Entry
}

// weigh merges the answers.
func (o *op) weigh(shown []showing, list *wire.List) []candidate {
	found := make([]candidate, 0, len(shown[0].entries))
	for t := new(tally); ; *t = (tally{holders: t.holders[:0]}) {
		if shown = slices.DeleteFunc(shown, func(s showing) bool { return len(s.entries) == 0 }); len(shown) == 0 {
			return found
		}
		c := candidate{}
		c.Name = slices.MinFunc(shown, func(a, b showing) int { return strings.Compare(a.entries[0].Key.Name, b.entries[0].Key.Name) }).entries[0].Key.Name
		for i, s := range shown {
			if e := &s.entries[0]; e.Key.Name == c.Name {
				t.add(s.voter, e)
				c.lastHeard = c.lastHeard || list.Passes(e) != ""
				shown[i].entries = s.entries[1:]
			}
		}
		c.Record, c.confirmed = t.winner, t.confirmed(o.window)
		found = append(found, c)
	}
}

// each yields the live records that have a prefix, in order from a name on, each as a read would have returned it.
func (o *op) each(prefix, from string, pageSize int, yield func(Listed) bool) error {
	for {
		page, err := o.list(Selection{Prefix: prefix, From: from, Limit: pageSize})
		if err != nil {
			return err
		}
		for _, f := range page.Files {
			if !yield(f) {
				return nil
			}
		}
		if page.Last {
			return nil
		}
		from = page.Next
		o.progressed()
	}
}
