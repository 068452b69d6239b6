package coord

import (
	"cmp"
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// searchRows is rule V15. It ends a write that has made a version, and settles one that has not.
func (w *writer) searchRows(s *situation) error {
	o := w.newOp(ByID(w.key))
	o.pinned, o.ownWindow, o.sent = true, w.ownWindow, w.sent
	ids, err := o.versionsBetween(s.first, s.lastDecided(), o.key.Row(s.first).Name)
	if err != nil {
		return err
	}
	if ours := slices.IndexFunc(ids, s.isOurs); ours >= 0 {
		w.adoptOrigin(ids[ours], s.winner, s.versionedFrom)
		return nil
	}
	w.settle()
	if w.Reserved != nil && s.mayHaveRidden() {
		// A decided head has passed the reservation. Another bid would say no more, and would cut the line in two.
		return fmt.Errorf("%w: %w", ErrNoAttempt, ErrReservationExpired)
	}
	w.allLost, w.next = w.Reserved != nil, promising
	return errAgain
}

// findEarlierAttempt is rule V15 for an SDK's retry that its condition has refused. It has no ballot to search from,
// so it looks for its call among the newest rows.
func (w *writer) findEarlierAttempt(refusal error) error {
	head, mayBeRetry := w.refusedBy, w.Call.Name != "" && !w.Call.First
	if refusal == nil || !mayBeRetry || w.chain == nil || head == nil || head.History == nil || len(head.Lineage) < keptLineage {
		return refusal
	}
	ids, err := w.newOp(ByID(w.key)).versionsBetween(record.Ballot{Window: w.versionedFrom()}, head.Origin, record.RowsOf(w.key.Name))
	ours := slices.IndexFunc(ids, func(id record.Ballot) bool { return id.Write == w.id })
	if ours < 0 {
		return cmp.Or(err, refusal)
	}
	w.adoptOrigin(ids[ours], head, w.versionedFrom())
	return nil
}

// versionsBetween returns the ids, from a ballot on, of all versions that a decided head and those before it have made, removed or not.
// It reads pages until it has passed the name end. If the op is pinned, an owner refuses if it may have forgotten a
// removed one (rule 7).
func (o *op) versionsBetween(least, decided record.Ballot, end string) (ids []record.Ballot, _ error) {
	var void []record.Ballot
	// A version passes from the head to a row, so the head is read first. It may yet lose, and its carry may be on no
	// other owner. But all that it names, except a version of its own, is from decided heads (rule V4).
	err := o.run(func() error {
		t, err := o.query(question{inline: fromAll})
		ids, void = t.winner.Inherited(), slices.Concat(t.winner.Head().Void, t.winner.Head().Voided)
		return err
	})
	if err != nil {
		return nil, err
	}
	rows := Selection{Prefix: record.RowsOf(o.key.Name), Limit: rowsPerSearch}
	l := lister{op: o, Selection: rows, routes: map[config.RouteID]*op{}, plainLeft: 1}
	entries, err := l.entriesUpTo(end)
	for _, e := range entries {
		ids = append(ids, record.ParseName(e.Key.Name).Version().ID)
		if e.Record.IsVoid() { // another owner may still show the row
			void = append(void, ids[len(ids)-1])
		}
	}
	return slices.DeleteFunc(ids, func(id record.Ballot) bool { return least.Above(id) || id.Above(decided) || slices.Contains(void, id) }), err
}

// rowsPerSearch is the size of a page. A busy key makes about as many versions in a second.
const rowsPerSearch = 256
