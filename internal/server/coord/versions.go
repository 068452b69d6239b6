package coord

import (
	"cmp"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/assert"
)

// This file has what a write does under a versioned window. Its decisions are in decide.go.

// Removal takes versions out of a key's history (rule V6). One of none finishes the head (rule V7).
type Removal struct {
	IDs []record.Ballot
	// Heir is as in record.Record.Removing. The write's condition must make sure that it is still the one.
	Heir *record.Record
	// HasRow says that the current version has a confirmed row (rule V14).
	HasRow bool
	// Retag, when set, is of a noncurrent version. Its Seen must be the whole row, as of the winner.
	Retag *Retag
	// fill, when set, is the value of a copy that becomes a row.
	fill *record.Record
}

func (o *op) versioned() bool {
	return o.window.Versioning != record.Unversioned && !record.Internal(o.key.Name)
}

func (o *op) versionedFrom() record.WindowNum {
	if !o.versioned() {
		return 0
	}
	return o.chain.VersionedFrom
}

// nextVersionedStep makes every change a round (rule V3), and sends no value from before versioning again (rule V2).
func (w *writer) nextVersionedStep() step {
	if w.next == looking || w.next == keeping && w.Value.History != nil {
		return w.next
	}
	return bidding
}

// blindMark is a bit of a ballot's Attempt. It says that the write's client gave no condition, which a version's id then shows.
const blindMark = 1

// nullMark is a bit of a ballot's Attempt, which under a versioned window says that the version is null.
// A head names only the present null version, so it cannot tell another attempt that an earlier one was null too.
const nullMark = 2

func (w *writer) markedAttempt() uint32 {
	switch {
	case !w.versioned():
		return w.attempt
	case w.mode() == record.Suspended:
		return w.attempt | nullMark
	}
	return w.attempt &^ nullMark
}

// mode is the window's (rule V1), but for a copy, which is null if its source is (rule S7).
func (w *writer) mode() record.Versioning {
	switch {
	case w.KeepsNull:
		return record.Enabled
	case !w.Copy:
		return w.window.Versioning
	case w.Placing.Null:
		return record.Suspended
	}
	return record.Enabled
}

// choosyBids is how many bids in a row keep their expectations. Owners turn such a bid down in its turn, with no sync,
// and its look then ends the write. If the look is not confirmed, only a round can.
const choosyBids = 3

// versionBid fills in a bid under a versioned window.
func (w *writer) versionBid(q *question) {
	q.inline, q.bid.Insists = fromAll, w.isHeard()
	if w.If == nil {
		w.attempt |= blindMark
	}
	if r := cmp.Or(w.Reserved, w.Since); r != nil && w.If == nil {
		q.bid.Before, q.bid.Insists = r.Ballot, true
		// Reserved writes take their turns in the order of their reservations. Under a new ballot, one would expire
		// the rest.
		if w.mayBidUnder(r.Ballot) && !w.bidReserved {
			w.goBeforeTwins(r)
			q.ballot = r.Ballot
			q.ballot.Attempt = w.markedAttempt()
		}
	}
	w.bidReserved, q.ballot = true, cmp.Or(w.takeTurn(), q.ballot)
	if w.isHeard() && (w.lostBids >= choosyBids || w.exposure == inDoubt || !w.stray.IsZero()) {
		q.bid = &wire.Bid{NeedsRoom: q.room, Insists: true}
	}
	if w.rode && w.exposure == inDoubt && w.lostBids < choosyBids {
		q.bid.Before = w.first // once a head has followed, the rows tell the outcome with no promise
	}
}

// noteDecided is rule V4. A plain write from before versioning may yet replace a file that is merely confirmed.
func (w *writer) noteDecided(t *findings) {
	if !w.versioned() || !t.confirmed(w.window) && !w.isAcknowledged(t.lines, t.winner.Ballot) {
		return
	}
	if !t.winner.HasVersion() || t.winner.Ballot.Window >= w.chain.VersionedFrom {
		w.decided = new(t.winner.Origin)
	}
}

// decideWinner spends a round on its winner. The next needs a promise of its own, or Tidy could read the key
// in between, meet no round, and delete the parts of a Complete that then succeeds.
func (w *writer) decideWinner(ballot record.Ballot, winner record.Record) error {
	err := errBelowPromise
	if !winner.IsPartial() {
		winner.Ballot = ballot
		err = w.recommit(winner)
	}
	if err != nil {
		w.withdraw(ballot)
		return err
	}
	w.settle()
	w.decided, w.next = &winner.Origin, promising
	return errAgain
}

// succeed makes the value, which has its ballot, the head that follows the winner and some of its riders.
func (w *writer) succeed(winner *record.Record, admitted []record.Ballot) {
	origin := w.Value.Origin
	w.replaced = nil
	if r := w.Removal; r != nil {
		if r.fill != nil {
			w.Value = winner.Filling(*r.fill, w.Placing, origin)
		} else {
			w.Value = winner.Removing(r.IDs, r.Heir, origin)
			w.Value.History.Awaits = w.Placing.Fills
		}
		w.Value.History.CopyOf, w.Value.History.CopiedAfter = w.Placing.CopyOf, w.Placing.CopiedAfter
		if r.Retag != nil {
			w.Value.History.Carried = r.Retag.rowUnder(origin)
		}
		if r.HasRow {
			w.Value.History.Restored = winner.CurrentSince()
		}
		w.noteTenure(winner, r.Heir)
		return
	}
	w.Value.History = winner.Adding(origin, w.mode(), admitted...)
	if w.Copy {
		h := w.Value.History
		h.CopyOf, h.CopiedAfter, h.HasCopies = w.Placing.CopyOf, w.Placing.CopiedAfter, true
	} else {
		w.Value.Meta.Modified = origin.Date()
		w.lockNew(origin)
	}
	w.Value.MarkCarriedSecond()
	w.noteTenure(winner, nil)
	if len(admitted) > 0 {
		w.Value.Carried().History.Tenure.Until = admitted[0].Date()
	}
	w.version = w.Value.History.Ref(origin)
	assert.True(w.version.Null == (origin.Attempt&nullMark != 0), "an origin's mark is not that of its window")
}

func (w *writer) noteTenure(winner, heir *record.Record) {
	w.Value.NoteTenure(winner, heir, w.Restores)
	if w.Placing.Fills.IsZero() {
		w.Value.AdoptTenure(w.Placing.Tenure)
	}
}

// adoptOrigin notes under which origin a write has taken effect, as a later winner shows.
func (w *writer) adoptOrigin(origin record.Ballot, winner *record.Record, versionedFrom record.WindowNum) {
	if known := origin == w.Value.Origin && w.Value.History != nil; !known && winner.History != nil {
		w.version = versionOf(origin, winner, versionedFrom)
	}
	if origin.Window < versionedFrom {
		w.version = record.VersionRef{} // it has made no version, and above all no delete marker
	}
	w.noteWin(origin, winner)
	w.Value.Origin = origin
}

// ManifestsOf returns those of a key's rows that name an upload, on any owner that a query hears (rule V11).
func (c *Coordinator) ManifestsOf(k record.Key, id record.UploadID) (found []*record.Manifest, _ error) {
	o := c.newOp(ByID(k))
	take := func(_ config.Voter, r *wire.Reply) {
		for i := range r.Entries[1:] {
			found = append(found, r.Entries[1+i].Record.Manifest)
		}
	}
	err := o.run(func() error {
		req := wire.Request{Query: &wire.Query{Under: o.under(), Key: k, Upload: &id}}
		return o.consult(func(bool, bool) wire.Request { return req }, take, func() verdict { return enough })
	})
	return found, err
}
