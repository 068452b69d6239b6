package owner

import (
	"errors"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/turns"
)

// Query answers with a key's synced entry, after noting the proposal or making the promise that it carries.
func (o *Owner) Query(q *wire.Query) *wire.Reply {
	return o.queryInTurn(q, turnFor(&wire.Request{Query: q}))
}

func (o *Owner) queryInTurn(q *wire.Query, turn turns.Turn) *wire.Reply {
	reply := o.query(q, turn)
	if q.Bid != nil && reply.Status == wire.OK && reply.Line == nil {
		return o.answerBid(q, reply)
	}
	return reply
}

func (o *Owner) query(q *wire.Query, turn turns.Turn) *wire.Reply {
	var proposed uint64
	var a admission
	var err error
	if q.Intent == wire.Turn || q.Intent == wire.Promise {
		a, proposed, err = o.takeTurn(q)
	} else {
		a, err = o.enter(q.Under, q.Key, func(a *admission) *records.Batch {
			// The proposals are read before the entry. One that is committed in between shows in the entry.
			proposed = o.hearProposal(q, a)
			return nil
		})
	}
	if a.rides {
		bare := *q // a rider follows no head of its own, and so needs no body
		bare.Inline, bare.Carry, q = false, false, &bare
	}
	return o.read(q.Under, a, err, func(reply *wire.Reply) error {
		reply.Proposed, reply.Rival = proposed, o.rival(q)
		e, err := o.lookUp(q, turn)
		reply.Entries, reply.NoRoom, reply.Age = []record.Entry{e}, o.Store.Full(), o.age(&e, q.Under.Floor, &a)
		if a.rides {
			reply.Line = &wire.Line{Invites: true, Accepted: []wire.Acceptance{a.behind}}
		}
		if q.Intent != wire.Look && e.Record.Ballot.Write == q.Ballot.Write {
			o.committed(q.Under.Route, q.Key, e.Record.Ballot, e.Record.Stamp) // the commit has overtaken this query
		}
		// An overwritten record may go without its body, since the fellow owner's will win.
		if LacksOnlyBody(&e, err) && o.BorrowBodies(reply.Entries) {
			err = nil
		}
		if err != nil || e.Record.History == nil && q.Upload == nil {
			return err
		}
		return o.showVersions(q, reply)
	})
}

// read fills in the reply to an admitted request, and withdraws it if the admission has lapsed by then.
func (o *Owner) read(u wire.Under, a admission, err error, fill func(*wire.Reply) error) *wire.Reply {
	reply := a.reply()
	if err == nil && a.Status == wire.OK {
		err = fill(reply)
		o.recheck(u, &a.ScanVerdict)
	}
	switch {
	case err != nil:
		return Failure(err)
	case a.Status != wire.OK:
		return a.reply()
	}
	return reply
}

// Commit acknowledges once the record, or a higher one, is synced.
func (o *Owner) Commit(c *wire.Commit) *wire.Reply { return o.queueCommit(c)() }

// queueCommit returns a function that waits for the commit's answer.
func (o *Owner) queueCommit(c *wire.Commit) func() *wire.Reply {
	givingWay := isEssential(c) && o.Store.AwaitEssentialRoom()
	a := o.queue(c.Under, c.Key, func(a *admission) *records.Batch {
		if !a.counts {
			return nil // its Since tells the coordinator that this is no acknowledgement
		}
		o.noteChange(c.Key)
		entry := record.Entry{Key: c.Key, Record: c.Record, Promise: o.heirOf(c, &a.held.proposals)}
		return &records.Batch{Merge: a.held.proposals.promiseToLast(c), Commit: &entry, Essential: isEssential(c), ForReads: c.WriteBack}
	})
	return func() *wire.Reply { return o.answerCommit(c, a, givingWay) }
}

func (o *Owner) answerCommit(c *wire.Commit, queued admission, givingWay bool) *wire.Reply {
	a, err := o.await(queued)
	if givingWay && errors.Is(err, records.ErrFull) {
		err = records.ErrBusy // so the coordinator sends it again
	}
	if err != nil {
		return Failure(err)
	}
	if a.Status != wire.OK || !a.counts {
		return a.reply()
	}
	if !c.InvitedBy.IsZero() {
		reply := a.reply()
		reply.Line = &wire.Line{Accepted: o.awaitAdmission(c)}
		return reply
	}
	if !a.synced.Refused() {
		o.tellLine(c)
	}
	o.committed(c.Under.Route, c.Key, c.Record.Ballot, c.Under.Window)
	if !o.accepted(c, a.synced.Refused()) {
		a.Status = wire.BelowPromise
	}
	return a.reply()
}

// Locate says which record this server holds of a key, for an operator. No protocol decision may rest on it.
func (o *Owner) Locate(l *wire.Locate) *wire.Reply {
	e, err := o.Store.Get(l.Key, false)
	if err != nil {
		return Failure(err)
	}
	return &wire.Reply{Locate: &wire.LocateReply{Ballot: e.Record.Ballot}}
}

// Failure returns the reply that reports an error of the store.
func Failure(err error) *wire.Reply {
	if errors.Is(err, records.ErrFull) {
		return &wire.Reply{Status: wire.Full}
	}
	return wire.Fail(err)
}
