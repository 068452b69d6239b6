package owner

import (
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// This file has an owner's part in rule V20. It only reports what it has synced, and who waits. The heads decide.

// ride is a rider's row that this owner has synced, and whose commit waits for the next head.
type ride struct {
	commit  *wire.Commit
	subject uint64
	// ended opens once this owner has accepted that head. admittedBy then has it, unless it has voided the row.
	ended      *env.Latch
	admittedBy []wire.Acceptance
}

// invitation returns the head that invites a bid to store its row, if this owner has accepted one.
// Such a bid needs no promise, and keeps its turn until that row comes.
func (p *proposals) invitation(q *wire.Query) (none wire.Acceptance, invited bool) {
	if q.Bid == nil || !q.Bid.Rides {
		return none, false
	}
	if own := p.find(q.Ballot); own != nil {
		return own.behind, own.invited
	}
	return none, false
}

// promiseToLast lets the bid that waits behind some riders share a sync with the first of their rows. Any earlier, its
// promise could refuse the inviting head, if that has to be sent again.
func (p *proposals) promiseToLast(row *wire.Commit) []record.Entry {
	if row.Last.IsZero() {
		return nil
	}
	last := p.find(row.Last)
	if last == nil || last.promised || !last.isWaiting() {
		return nil
	}
	last.promised = true
	return []record.Entry{{Key: row.Key.OfBytes(), Promise: row.Last}}
}

// showLine tells a bid that has its promise which riders it can admit, and which saves it can invite.
func (o *Owner) showLine(q *wire.Query) *wire.Line {
	line, subject := new(wire.Line), subjectOf(q.Key)
	o.withProposals(q.Under.Route, func(p *proposals) {
		for _, r := range p.rides {
			if c := r.commit; r.subject == subject && c.Key.OfBytes() == q.Key {
				line.Accepted = append(line.Accepted, wire.Acceptance{Ballot: c.Record.Origin, Window: c.Under.Window})
			}
		}
		if own := p.find(q.Ballot); own != nil {
			line.Accepted = append(line.Accepted, own.behind)
		}
		line.Behind = p.ridersBehind(subject, q)
	})
	return line
}

// ridersBehind returns the saves that wait behind a bid, up to the first proposal that is none.
func (p *proposals) ridersBehind(subject uint64, bid *wire.Query) (riders []record.Ballot) {
	var behind []*proposal
	for i := range p.open {
		if q := &p.open[i]; q.subject == subject && q.ballot.Above(bid.Ballot) && !q.over.IsOpen() {
			behind = append(behind, q)
		}
	}
	slices.SortFunc(behind, func(a, b *proposal) int { return a.ballot.Compare(b.ballot) })
	for _, next := range behind[:min(len(behind), record.MostInvited)] {
		q := next.waiter
		if !next.isWaiting() || q.Bid == nil || !q.Bid.Rides || q.Key != bid.Key || q.Under.Window != bid.Under.Window {
			break
		}
		riders = append(riders, next.ballot)
	}
	return riders
}

// awaitAdmission ends the turn of a rider whose row has been synced. It returns the head that this owner accepts
// next, if that admits the row.
func (o *Owner) awaitAdmission(c *wire.Commit) (by []wire.Acceptance) {
	id, awaited := c.Record.Origin, false
	r := &ride{commit: c, subject: subjectOf(c.Key.OfBytes()), ended: new(env.Latch)}
	o.withProposals(c.Under.Route, func(p *proposals) {
		own := p.find(id)
		if awaited = own != nil && !own.behind.Ballot.Above(id); awaited {
			p.rides = append(p.rides, r)
		}
		p.ended.add(ending{endOf(id), c.Under.Window})
		p.endTurns(r.subject, id.Write)
	})
	if awaited {
		r.ended.Wait(o.Runtime, 2*o.turn()) // a rider that has stalled takes one turn
		o.withProposals(c.Under.Route, func(p *proposals) {
			by, p.rides = r.admittedBy, slices.DeleteFunc(p.rides, func(other *ride) bool { return other == r })
		})
	}
	return by
}

// endRides follows the acceptance of a head.
func (p *proposals) endRides(subject uint64, head *wire.Commit) {
	p.rides = slices.DeleteFunc(p.rides, func(r *ride) bool {
		row := r.commit
		if r.subject != subject || !head.Record.Ballot.Above(row.Record.Origin) {
			return false
		}
		if head.Record.Admits(row.Record.Origin, row.InvitedBy) {
			r.admittedBy = []wire.Acceptance{{Ballot: head.Record.Ballot, Window: head.Under.Window}}
		}
		r.ended.Open()
		return true
	})
}
