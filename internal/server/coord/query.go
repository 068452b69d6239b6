package coord

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/assert"
)

// findings weigh the entries that servers have shown for one key.
type findings struct {
	winner  record.Record
	promise record.Ballot
	holders []config.Voter // those that showed the winner
	// promisers are those that have granted a bid.
	promisers []config.Voter
	// unheard counts the requests that have had no answer that counts.
	unheard int
	// age is the longest for which any of the holders has had the winner, and the query's floor.
	age time.Duration
	// proposed is the highest counter that the owners have heard other writes announce.
	proposed uint64
	// common is the floor before which the route's owners have had every record, or zero. sawFile is set once any has shown a live one.
	common  record.WindowNum
	sawFile bool
	// lines has what the owners have told a bid that rides.
	lines []shownLine
}

// counter returns what a new version must count past. A file from format 1 has a date that is not its counter.
func (t *findings) counter() uint64 {
	return max(t.winner.Ballot.Counter, uint64(max(t.winner.Meta.Modified, 0)), t.promise.Counter, t.proposed, t.winner.LastInvited().Counter)
}

func (t *findings) add(voter config.Voter, e *record.Entry) {
	t.promise, t.sawFile = t.promise.Max(e.Promise), t.sawFile || e.Record.IsKept()
	switch order := e.Record.Ballot.Compare(t.winner.Ballot); {
	case order > 0:
		t.winner, t.holders = e.Record, append(t.holders[:0], voter)
	case order == 0:
		t.holders = append(t.holders, voter)
		if t.winner.LacksInline() || !e.Record.LacksInline() && len(e.Record.CarriedBody()) > 0 {
			t.winner = e.Record
		}
	}
}

// addAge comes before add.
func (t *findings) addAge(shown *record.Record, age time.Duration) {
	switch order := shown.Ballot.Compare(t.winner.Ballot); {
	case order > 0:
		t.age = age
	case order == 0:
		t.age = max(t.age, age)
	}
}

// contested reports whether a round may be about to replace the winner.
func (t *findings) contested() bool { return t.promise.Above(t.winner.Ballot) }

// passes reports whether a higher promise or record has made a ballot useless.
func (t *findings) passes(ballot record.Ballot) bool {
	return t.promise.Max(t.winner.Ballot).Above(ballot)
}

// confirmed reports whether the winner may be returned as it stands (rule 4).
func (t *findings) confirmed(w *config.Window) bool {
	return !t.contested() && (w.Votes(t.holders) >= config.Quorum || t.forgettable())
}

// forgettable reports whether the winner is a tombstone that every owner has had, and that some may have forgotten (rule 7).
// To commit it again would give it a new stamp, and a name that is read often would never be erased.
func (t *findings) forgettable() bool {
	return !t.sawFile && !t.winner.Ballot.IsZero() && t.winner.Stamp < t.common
}

// consult is rule 2: it hears from two owners of every window from the settled one to the request's own.
// It asks the fewest and quickest servers that could do, and the rest when one of those is slow or no use.
// Once that much has been heard, done says whether it is enough.
func (o *op) consult(request func(spare, best bool) wire.Request, take func(config.Voter, *wire.Reply), done func() verdict) error {
	windows := o.chain.Consulted(o.window.Num)
	assert.That(len(windows) > 0, "a request under window %d is behind the settled one, %d, and would hear from nobody", o.window.Num, o.chain.Settled)
	servers := config.OwnersOf(windows)
	o.Peers.RankOwners(servers, o.chain)
	eager := len(servers)
	if !o.asksAll {
		eager = o.bringForward(servers, windows)
	}

	voters := make([]config.Voter, 0, len(servers))
	p := o.start(servers, eager, func(rank int) wire.Request { return request(rank >= eager, rank == 0) })
	p.needs = windows
	return p.wait(func(id config.ServerID, r *wire.Reply) verdict {
		// A server's own word says for which windows it counts: our config may predate its restart (rule 8).
		voter, owned, counted := config.Voter{Server: id, Since: r.Since}, 0, 0
		for i := range windows {
			if windows[i].Owners.Has(id) {
				owned++
			}
			if windows[i].Counts(id, r.Since) {
				counted++
			}
		}
		if counted == 0 {
			return useless
		}
		voters = append(slices.DeleteFunc(voters, func(v config.Voter) bool { return v.Server == id }), voter)
		take(voter, r)
		v := needMore
		if config.Covered(windows, voters) {
			v = done()
		}
		if v == needMore && (counted < owned || r.NoRoom) {
			return useless // it may be vouched for, or find room
		}
		return v
	})
}

// bringForward moves to the front the first servers that between them cover the windows, and returns their number.
func (o *op) bringForward(servers []config.ServerID, windows []config.Window) int {
	chosen := make([]config.Voter, 0, len(servers))
	for i, id := range servers {
		voter := config.Voter{Server: id, Since: o.config.Since(o.chain, id)}
		if slices.ContainsFunc(windows, func(w config.Window) bool { return w.Counts(id, voter.Since) && w.Votes(chosen) < w.Quorum() }) {
			copy(servers[len(chosen)+1:i+1], servers[len(chosen):i])
			servers[len(chosen)] = id
			chosen = append(chosen, voter)
		}
	}
	if !config.Covered(windows, chosen) {
		return len(servers)
	}
	return len(chosen)
}

// inline says who is asked for an inline body.
type inline uint8

const (
	fromNobody inline = iota
	fromBest          // and from the spare servers, in case the best is the slow one
	fromAll
)

// question is what a pass wants from its query.
type question struct {
	inline inline
	intent wire.Intent
	ballot record.Ballot
	bid    *wire.Bid
	// confirm asks the third owner before settling for a winner that would have to be written back.
	confirm bool
	// room fails the query with ErrFull unless two owners can take a new file.
	room bool
	// joins fails it with ErrKeyBusy if the key's line is closed.
	joins bool
	// guess says that the ballot will be given up unless it is above all that the owners show.
	guess bool
}

func (o *op) query(q question) (*findings, error) {
	window, t := o.window, o.newFindings()
	var room roomVotes
	err := o.consult(func(spare, best bool) wire.Request {
		t.unheard++
		return wire.Request{Query: o.queryFor(&q, q.inline == fromAll || q.inline == fromBest && (best || spare))}
	}, func(voter config.Voter, r *wire.Reply) {
		t.unheard--
		if o.glimpse != nil && voter.Server == o.Peers.Self && t.unheard > 0 {
			o.glimpse(&record.Entry{Key: o.key, Record: r.Entries[0].Record})
			o.glimpse = nil
		}
		o.weigh(t, voter, r)
		room.add(window, voter.Server, !r.NoRoom)
	}, func() verdict {
		switch {
		case q.room && room.inDoubt():
			return needMore // a write that only one owner took would have no clear outcome
		case q.confirm && !o.mayShow(t) && !o.mayStoreRow(t, q.ballot):
			return wouldLike
		}
		return enough
	})
	if err == nil && q.room && room.lacking() {
		err = ErrFull
	}
	o.conclude(&q, t, err)
	return t, err
}

func (o *op) newFindings() *findings {
	t := &findings{holders: make([]config.Voter, 0, 3)}
	if !o.chain.IsRestoring() {
		t.common = o.floor
	}
	return t
}

func (o *op) queryFor(q *question, body bool) *wire.Query {
	return &wire.Query{
		Under: o.under(), Key: o.key, Inline: body, Intent: q.intent, Ballot: q.ballot,
		Write: o.dates.write, KnowsEarlier: !o.dates.forgotten, Bid: q.bid,
		Carry: q.inline == fromAll || q.intent == wire.Promise, Joins: q.joins && o.config.Format >= format.Seven,
	}
}

// weigh takes one owner's answer to a query, in place of any that it has given before.
func (o *op) weigh(t *findings, voter config.Voter, r *wire.Reply) {
	same := func(v config.Voter) bool { return v.Server == voter.Server }
	t.holders, t.promisers = slices.DeleteFunc(t.holders, same), slices.DeleteFunc(t.promisers, same)
	if r.Promised {
		t.promisers = append(t.promisers, voter)
	}
	t.lines = slices.DeleteFunc(t.lines, func(l shownLine) bool { return same(l.voter) })
	if r.Line != nil {
		t.lines = append(t.lines, shownLine{voter, r.Line})
	}
	t.addAge(&r.Entries[0].Record, r.Age)
	t.add(voter, &r.Entries[0])
	t.proposed = max(t.proposed, r.Proposed)
	o.dates.hear(r)
}

// conclude ends a query.
func (o *op) conclude(q *question, t *findings, err error) {
	if err == nil && o.place != nil {
		o.hear(q, t)
	}
	o.counter = max(o.counter, t.counter())
}
