package coord

import (
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// searchRows is rule V15. It ends a write that has made a version, and settles one that has not.
func (w *writer) searchRows(s *situation) error {
	o := w.newOp(ByID(w.key))
	o.pinned, o.ownWindow, o.sent = true, w.ownWindow, w.sent
	ids, err := o.versionsSince(s.first)
	if err != nil {
		return err
	}
	if ours := slices.IndexFunc(ids, s.isOurs); ours >= 0 {
		w.adoptOrigin(ids[ours], s.winner, s.versionedFrom)
		return nil
	}
	w.settle()
	w.allLost, w.next = w.Reserved != nil, promising
	return errAgain
}

// versionsSince returns the ids, from a ballot on, of all versions that decided heads have made, removed or not.
// The op is pinned, so an owner refuses if it may have forgotten a removed one (rule 7).
func (o *op) versionsSince(least record.Ballot) (ids []record.Ballot, _ error) {
	// A version passes from the head to a row, so the head is read first. It may yet lose, and its carry may be on no
	// other owner. But all that it names, except a version of its own, is from decided heads (rule V4).
	err := o.run(func() error {
		t, err := o.query(question{inline: fromAll})
		ids = t.winner.Inherited()
		return err
	})
	if err != nil {
		return nil, err
	}
	rows := Selection{Prefix: record.RowsOf(o.key.Name), Limit: rowsPerSearch}
	l := lister{op: o, Selection: rows, routes: map[config.RouteID]*op{}, plainLeft: 1}
	entries, err := l.entriesUpTo(o.key.Row(least).Name)
	for _, e := range entries {
		ids = append(ids, record.ParseName(e.Key.Name).Version().ID)
	}
	return slices.DeleteFunc(ids, least.Above), err
}

// rowsPerSearch is the size of a page. A busy key makes about as many versions in a second.
const rowsPerSearch = 256
