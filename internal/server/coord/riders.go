package coord

import (
	"cmp"
	"errors"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/env"
)

// This file has a write's part in rule V20, by which the plain saves in a key's line share a round.

// shownLine is what one owner has said of a key's line.
type shownLine struct {
	voter config.Voter
	*wire.Line
}

// isAcknowledged reports whether two owners have accepted a commit under one window (rule 3).
func (o *op) isAcknowledged(lines []shownLine, ballot record.Ballot) bool {
	return !ballot.IsZero() && slices.ContainsFunc(o.chain.Windows, func(w config.Window) bool {
		voters := make([]config.Voter, 0, len(lines))
		for _, l := range lines {
			if slices.Contains(l.Accepted, wire.Acceptance{Ballot: ballot, Window: w.Num}) {
				voters = append(voters, l.voter)
			}
		}
		return w.Votes(voters) >= w.Quorum()
	})
}

// mayRide reports whether the write is a plain save that has sent nothing, and bids under its place. It may then follow
// any save with a lower ballot, unseen (rule P2).
func (w *writer) mayRide(ballot record.Ballot) bool {
	place := w.Place.standing().own
	place.Attempt = ballot.Attempt
	return w.isPlainSave() && ballot == place && !w.hasSent() && w.window.Versioning == record.Enabled && w.config.Format >= format.Seven
}

func (w *writer) isPlainSave() bool {
	return w.If == nil && w.Removal == nil && w.Value.Live && w.Value.Manifest == nil && !w.Copy && !w.Restores
}

// mayStoreRow reports whether the winner is decided, and has a bid among its riders.
func (o *op) mayStoreRow(t *findings, ballot record.Ballot) bool {
	return slices.Contains(t.winner.Riders(), ballot) && o.isAcknowledged(t.lines, t.winner.Ballot)
}

// awaitInviter has a rider keep its turn for a while, if the head that invites it may yet be decided.
func (w *writer) awaitInviter(t *findings, ballot record.Ballot) bool {
	if !slices.Contains(t.winner.Riders(), ballot) || w.lostBids >= choosyBids {
		return false
	}
	env.Sleep(w.Runtime, leastPoll+w.commits.Time())
	w.turnKept = ballot
	return true
}

// admitted returns the winner's riders of which a round's head makes versions. A round that has committed the winner
// again has told those below it that they have lost.
func (w *writer) admitted(t *findings, ballot record.Ballot) []record.Ballot {
	if !w.mayRide(ballot) {
		return nil
	}
	ids := slices.DeleteFunc(slices.Clone(t.winner.Riders()), func(id record.Ballot) bool {
		return !id.Above(t.winner.Ballot) || id.Write == w.id
	})
	stored := make([]bool, len(ids))
	var unproven []int
	for i, id := range ids {
		stored[i] = w.window.Votes(t.holdersOfRow(id)) >= config.Quorum
		if !stored[i] {
			unproven = append(unproven, i)
		}
	}
	env.Each(w.Runtime, unproven, aloneAtOnce, func(i int) { // an owner that lags has given the turn before the row came
		row, err := w.Confirmed(w.key.Row(ids[i]), Lenient)
		stored[i] = err == nil && row.Live
	})
	var admitted []record.Ballot
	for i, id := range ids {
		if stored[i] {
			admitted = append(admitted, id)
		}
	}
	return admitted
}

// holdersOfRow returns the owners that have synced a rider's row. Two of them confirm it (rule 4).
func (t *findings) holdersOfRow(id record.Ballot) (holders []config.Voter) {
	for _, l := range t.lines {
		if slices.ContainsFunc(l.Accepted, func(row wire.Acceptance) bool { return row.Ballot == id }) {
			holders = append(holders, l.voter)
		}
	}
	return holders
}

// invited returns the saves that all the owners which have promised see next in line. The last of them commits the next head.
func (w *writer) invited(t *findings) (ids []record.Ballot) {
	if len(t.lines) == 0 {
		return nil
	}
	for i, id := range t.lines[0].Behind {
		if slices.ContainsFunc(t.lines, func(l shownLine) bool { return len(l.Behind) <= i || l.Behind[i] != id }) {
			break
		}
		isTwin := id.Write == w.id || slices.ContainsFunc(ids, func(other record.Ballot) bool { return other.Write == id.Write })
		if !isTwin { // the first attempt's row or head ends the turns of all
			ids = append(ids, id)
		}
	}
	if len(ids) < 2 {
		return nil
	}
	return ids
}

// ride is the rest of a pass whose bid the key's head has invited. The write stores its row, and succeeds once two owners
// have accepted a head that admits it. Otherwise it goes on by rounds of its own.
func (w *writer) ride(ballot record.Ballot, head *record.Record) error {
	w.heardIn, w.decided = w.key.Bucket, new(head.Origin)
	s := w.situation(head)
	s.step = promising
	d, err := decide(&s), errAgain
	if d.move == propose && w.check(d, head) == nil {
		w.originate(ballot)
		w.succeed(new(record.Record), nil) // it follows no head of its own
		if s.late {
			w.markLate()
		}
		if err = w.readyToSend(); err == nil {
			w.rode, w.inviter, w.lostBids = true, head, 0
			return w.sendRow()
		}
	}
	w.withdraw(ballot)
	w.needRound()
	return err
}

// sendRow is repeated under each new window. The last invited waits for that.
func (w *writer) sendRow() error {
	head, id := w.inviter, w.Value.Origin
	assert.True(w.decided != nil && *w.decided == head.Origin, "only a decided head lets a save store its own row (rule V20)")
	c := &wire.Commit{Under: w.under(), Key: w.key.Row(id), Record: head.RowOfRider(&w.Value), InvitedBy: head.Origin, Last: head.LastInvited()}
	c.Record.Stamp, w.sent = w.window.Num, true
	var lines []shownLine
	admitted, p := false, w.broadcast(wire.Request{Commit: c})
	p.linger = outvoteWait + 2*w.commits.Time() // one owner may have missed the head, and the third is the slowest
	err := p.wait(func(from config.ServerID, r *wire.Reply) verdict {
		if !w.window.Counts(from, r.Since) || r.Line == nil {
			return useless
		}
		lines = append(lines, shownLine{config.Voter{Server: from, Since: r.Since}, r.Line})
		switch admitted = len(r.Line.Accepted) > 0 && w.isAcknowledged(lines, r.Line.Accepted[0].Ballot); {
		case admitted:
			return enough
		case len(lines) < w.window.Quorum():
			return needMore
		case !slices.ContainsFunc(lines, func(l shownLine) bool { return len(l.Accepted) > 0 }):
			return enough
		}
		return wouldLike
	})
	if admitted || errors.Is(err, errAgain) {
		return err
	}
	w.inviter = nil
	w.withdraw(id)
	w.needRound()
	return cmp.Or(err, errAgain)
}
