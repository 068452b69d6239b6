package owner

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/env"
)

const (
	// maxProposals bounds the proposals that a route remembers one by one.
	maxProposals = 256
	// A round waits for a lower proposal on its key for turnWait and turnSyncs syncs. The write ahead needs two,
	// for its promise and its commit, and other owners may be slower than this one.
	turnWait  = 250 * time.Millisecond
	turnSyncs = 4
	// twinWait takes the place of turnWait for another attempt at the same write, which its client has found slow.
	twinWait = 100 * time.Millisecond
	// keptEnds is how many of its last ends, and of its last write-backs, a route remembers.
	keptEnds = 32
	// ceilingLead is how far the ceiling is raised past a counter. Counters are dates, so it is raised about that often.
	ceilingLead = uint64(50 * time.Millisecond)
)

// proposal is a ballot that a coordinator has announced, and has not committed here yet.
type proposal struct {
	// subject is the hash of the name whose later writes must count past the ballot.
	subject uint64
	ofPart  bool
	ballot  record.Ballot
	// keptIn is the later window under which a write has announced its ballot again, or zero. The write needs two
	// acknowledgements under that window, so a commit under an earlier one does not end its turn.
	keptIn record.WindowNum
	// over opens once no round needs to wait for the proposal any longer.
	over *env.Latch
	// joined is when it came. heard is when its coordinator last asked about it, or when it last moved up in the line.
	joined, heard time.Duration
	// announced is when it was last announced. A long call does that to keep its turn.
	announced time.Duration
	// inLine says that its key is versioned. held, if it is set, opens once its query has waited for the lower ones.
	inLine bool
	held   *env.Latch
	// waiter is that query.
	waiter *wire.Query
	// behind is the key's highest commit that this owner has accepted since the proposal came.
	behind wire.Acceptance
	// invited says that that head has the proposal among its riders. promised says that a rider's row has brought its promise.
	invited, promised bool
}

// isAheadOf reports whether a round must wait for the proposal.
func (q *proposal) isAheadOf(subject uint64, ballot record.Ballot) bool {
	// A reservation is announced with no attempt's number, and belongs to all of them.
	own := q.ballot.Write == ballot.Write && (q.ballot.Attempt == ballot.Attempt || q.ballot.Attempt == 0)
	return q.subject == subject && !own && ballot.Above(q.ballot) && !q.over.IsOpen()
}

// proposals are a route's writes that are between their query and their commit. They are kept in memory only.
//
// They make a write that hangs in a paused coordinator lose to every write that begins later, because the later
// write's query meets the proposal on at least one owner. They also let rounds take turns.
type proposals struct {
	open []proposal
	// inLines is how many of them held a place in a line at the last count.
	inLines int
	// overflow stands for all the proposals that did not fit. It has their highest window and their highest counter.
	overflow record.Ballot
	// files are those of them that are not of parts. Those of parts stay, and so overflow under any load.
	files spilledFiles
	// ended stands for the ballots last committed or withdrawn. That news can overtake the query that proposes one.
	ended recent[ending]
	// writtenBack has the last records that this owner has accepted from others than their writers.
	writtenBack recent[wire.Acceptance]
	crowding    crowding
	rides       []*ride
}

// recent is the last keptEnds values that were added.
type recent[T comparable] []T

func (r *recent[T]) add(v T) {
	if len(*r) == keptEnds {
		*r = slices.Delete(*r, 0, 1)
	}
	*r = append(*r, v)
}

// ending is the news that a ballot has been committed under a window, or withdrawn under everyWindow.
type ending struct {
	ballot uint64 // see endOf
	window record.WindowNum
}

const everyWindow record.WindowNum = math.MaxUint32

// endOf is the same for all attempts under one ballot.
func endOf(v record.Ballot) uint64 { return v.Counter ^ uint64(v.Write) }

// highest returns the highest counter that may have been proposed for a subject, in a ballot that is not the asker's own.
func (p *proposals) highest(subject uint64, ofPart bool, own func(record.Ballot) bool) uint64 {
	spilled := p.overflow.Counter
	if !ofPart {
		spilled = p.files.bound(subject)
	}
	return max(spilled, p.highestOpen(subject, own))
}

func (p *proposals) highestOpen(subject uint64, own func(record.Ballot) bool) (counter uint64) {
	for _, other := range p.of(subject) {
		if !own(other.ballot) {
			counter = max(counter, other.ballot.Counter)
		}
	}
	return counter
}

// add remembers a proposal. It takes the place of the same attempt's earlier one.
func (p *proposals) add(subject uint64, ofPart bool, v record.Ballot, keptIn record.WindowNum, now time.Duration) {
	next := proposal{subject: subject, ofPart: ofPart, ballot: v, keptIn: keptIn, over: new(env.Latch), joined: now, heard: now}
	if i := p.indexOf(subject, v); i >= 0 {
		last := &p.open[i]
		if earlier := v.Above(last.ballot) || v == last.ballot && keptIn > last.keptIn; !earlier {
			last.heard = now
			return
		}
		if v == last.ballot {
			next.behind, next.invited = last.behind, last.invited
		}
		last.over.Open()
		p.open = slices.Delete(p.open, i, i+1)
	}
	if v.Attempt != 0 {
		p.endReservations(subject, v.Write) // the attempt holds the write's place in the line from now on
	}
	if len(p.open) >= maxProposals+p.inLines {
		p.spill(now)
	}
	if slices.ContainsFunc(p.ended, func(e ending) bool { return e.ballot == endOf(v) && e.window >= keptIn }) || p.hasOvertaken(subject, v) {
		next.over.Open()
	}
	p.open = append(p.open, next)
}

// hasOvertaken reports whether a ballot is a reservation's, and an attempt under it has come first.
func (p *proposals) hasOvertaken(subject uint64, v record.Ballot) bool {
	if v.Attempt != 0 {
		return false
	}
	for _, q := range p.of(subject) {
		if q.inLine && q.ballot.Write == v.Write && q.ballot.Counter >= v.Counter {
			return true
		}
	}
	return false
}

// indexOf returns the place of the proposal that an attempt has made, or -1.
func (p *proposals) indexOf(subject uint64, attempt record.Ballot) int {
	for i, q := range p.of(subject) {
		if q.ballot.Write == attempt.Write && q.ballot.Attempt == attempt.Attempt {
			return i
		}
	}
	return -1
}

// of yields a subject's proposals. It copies none, since every write passes hundreds of others' several times.
func (p *proposals) of(subject uint64) iter.Seq2[int, *proposal] {
	return func(yield func(int, *proposal) bool) {
		for i := range p.open {
			if p.open[i].subject == subject && !yield(i, &p.open[i]) {
				return
			}
		}
	}
}

// endReservations stops rounds from waiting for a write's reservations. One that was hedged has left two.
func (p *proposals) endReservations(subject uint64, write record.WriteID) {
	for _, q := range p.of(subject) {
		if q.ballot.Write == write && q.ballot.Attempt == 0 {
			q.over.Open()
		}
	}
}

// endTurns stops rounds from waiting for any of a write's proposals. Later writes still count past them.
func (p *proposals) endTurns(subject uint64, write record.WriteID) {
	for _, q := range p.of(subject) {
		if q.ballot.Write == write {
			q.over.Open()
		}
	}
}

// spill folds half of the proposals into overflow: the lowest, and those of parts before any file's.
// Those that hold a place in a line do not count.
func (p *proposals) spill(now time.Duration) {
	kept := 0
	for i := range p.open {
		if kept < maxInLine && p.open[i].holdsPlace(now) {
			p.open[kept], p.open[i] = p.open[i], p.open[kept]
			kept++
		}
	}
	p.inLines = kept
	if len(p.open) < kept+maxProposals {
		return
	}
	slices.SortStableFunc(p.open[kept:], func(a, b proposal) int {
		switch {
		case a.ofPart == b.ofPart:
			return cmp.Compare(b.ballot.Counter, a.ballot.Counter)
		case a.ofPart:
			return 1
		}
		return -1
	})
	for _, low := range p.open[kept+maxProposals/2:] {
		p.overflow.Window = max(p.overflow.Window, low.ballot.Window)
		p.overflow.Counter = max(p.overflow.Counter, low.ballot.Counter)
		if !low.ofPart {
			p.files.add(low.subject, low.ballot)
		}
		low.over.Open()
	}
	p.open = slices.Delete(p.open, kept+maxProposals/2, len(p.open))
}

// ahead returns something that a round must wait for, which is another attempt's lower proposal, or nil.
// heard is when the last of their turns counts as begun.
func (p *proposals) ahead(subject uint64, ballot record.Ballot) (over *env.Latch, heard time.Duration) {
	for _, other := range p.of(subject) {
		if other.isAheadOf(subject, ballot) {
			began := other.heard
			if other.ballot.Write == ballot.Write {
				began -= turnWait - twinWait
			}
			over, heard = cmp.Or(over, other.over), max(heard, began)
		}
	}
	return over, heard
}

// drop forgets the proposals that match.
func (p *proposals) drop(match func(*proposal) bool) {
	for i := len(p.open) - 1; i >= 0; i-- {
		if match(&p.open[i]) {
			p.open[i].over.Open()
			p.open = slices.Delete(p.open, i, i+1)
		}
	}
}

// dropBefore forgets what was proposed before a floor. Every new ballot has a higher window than those.
func (p *proposals) dropBefore(floor record.WindowNum) {
	p.drop(func(q *proposal) bool { return max(q.ballot.Window, q.keptIn) < floor })
	if p.overflow.Window < floor {
		p.overflow, p.files = record.Ballot{}, spilledFiles{}
	}
}

func (p *proposals) clone() proposals {
	files := spilledFiles{p.files.highest, maps.Clone(p.files.lastSecond)}
	return proposals{slices.Clone(p.open), p.inLines, p.overflow, files, slices.Clone(p.ended), slices.Clone(p.writtenBack), p.crowding, nil}
}

// hearProposal notes what an admitted query proposes, and returns the highest counter that others have proposed.
// The caller holds the lock.
func (o *Owner) hearProposal(q *wire.Query, a *admission) uint64 {
	if !a.counts || q.Intent == wire.Look {
		return 0
	}
	if (q.Intent == wire.Propose || q.Bid != nil) && q.Under.FixedAt <= o.Boot {
		// The restart has wiped this window's proposals. The renewal that follows a restart has lost none.
		if a.route.Last().Num > q.Under.Window {
			a.Status, a.Fence = wire.Redirect, q.Under.Window+1
		} else {
			a.Status = wire.NotReady
		}
		return 0
	}
	subject := subjectOf(q.Key)
	if q.Joins && a.held.proposals.refuses(subject, q.Ballot.Write, o.Runtime.Elapsed()) {
		a.Status = wire.Crowded
		return 0
	}
	highest := a.held.proposals.highest(subject, record.IsPart(q.Key.Name), func(v record.Ballot) bool { return v == q.Ballot })
	if !q.Ballot.IsZero() {
		o.noteRivals(&a.held.proposals, subject, q.Ballot.Write)
	}
	if !q.Ballot.IsZero() && !o.shuns(q) {
		a.held.proposals.add(subject, record.IsPart(q.Key.Name), q.Ballot, keptIn(q), o.Runtime.Elapsed())
		if own := a.held.proposals.find(q.Ballot); own != nil {
			own.inLine = formsLine(q, a)
			if q.Intent == wire.Propose {
				own.announced = own.heard
			}
		}
	}
	if q.Ballot.Counter > o.ceiling && o.RaiseCeiling != nil {
		o.ceiling = q.Ballot.Counter + ceilingLead
		o.RaiseCeiling(o.ceiling)
	}
	return max(highest, o.Forgotten)
}

// keptIn returns a query's window if the query announces a ballot from an earlier one, and otherwise zero.
func keptIn(q *wire.Query) record.WindowNum {
	if (q.Intent == wire.Propose || q.Bid != nil) && q.Ballot.Window < q.Under.Window {
		return q.Under.Window
	}
	return 0
}

// takeTurn admits a round's query once the lower proposals on its key have been committed or have had their turn.
// It then syncs the promise, if the query asks for one. It returns the highest counter that others had proposed when the query came.
//
// An early promise would get the lower commits refused, and a write that only some owners took may never learn its outcome.
// No answer's safety depends on the wait.
func (o *Owner) takeTurn(q *wire.Query) (a admission, proposed uint64, err error) {
	turn := o.turn()
	var deadline time.Duration
	var held, over *env.Latch // set once the query waits in a line. over is its proposal's.
	defer func() {
		if held != nil {
			held.Open()
		}
	}()
	for waited := false; ; waited = true {
		var ahead, syncing *env.Latch
		a, err = o.enter(q.Under, q.Key, func(a *admission) *records.Batch {
			highest := o.hearProposal(unlessOver(q, over), a)
			var heard time.Duration
			ahead, heard = a.held.proposals.ahead(subjectOf(q.Key), q.Ballot)
			if !waited {
				proposed, deadline = highest, heard+turn // what was left behind long ago has had its turn
			}
			a.behind, a.rides = a.held.proposals.invitation(q)
			if outbid(q, proposed) || o.shuns(q) || a.rides {
				ahead = nil
			}
			if ahead != nil && formsLine(q, a) {
				held = cmp.Or(held, new(env.Latch))
				if own := a.held.proposals.find(q.Ballot); own != nil {
					over = own.over
				}
				ahead, deadline = o.standInLine(q, a, held)
			}
			if ahead != nil || !a.counts || q.Intent == wire.Turn {
				return nil
			}
			syncing = a.held.proposals.stopClock(q)
			return &records.Batch{Merge: []record.Entry{{Key: q.Key, Promise: q.Ballot}}}
		})
		if syncing != nil {
			o.renewTurn(q)
			syncing.Open()
		}
		if held != nil && (err != nil || a.Status != wire.OK) {
			o.turnAway(q, a.Status)
		}
		if ahead == nil || err != nil {
			return a, proposed, err
		}
		if held != nil {
			ahead.Wait(o.Runtime, max(deadline-o.Runtime.Elapsed(), 0))
			continue
		}
		if ahead.Wait(o.Runtime, max(deadline-o.Runtime.Elapsed(), 0)) {
			deadline = o.Runtime.Elapsed() + turn // the next one's turn begins only now
		} else if deadline = o.lastAnnounced(q.Under.Route, ahead) + turn; deadline > o.Runtime.Elapsed() {
			continue
		}
		ahead.Open() // if it has stalled, no other round waits for it again
	}
}

// unlessOver returns a waiting query with no ballot once its turn has ended. Its proposal may have been forgotten since,
// and would come back to spend a whole turn on a write that has gone.
func unlessOver(q *wire.Query, over *env.Latch) *wire.Query {
	if over != nil && over.IsOpen() {
		q = new(*q)
		q.Ballot = record.Ballot{}
	}
	return q
}

// lastAnnounced is of the proposal whose turn ends with a latch.
func (o *Owner) lastAnnounced(route config.RouteID, over *env.Latch) time.Duration {
	at := -env.Forever
	o.withProposals(route, func(p *proposals) {
		if i := slices.IndexFunc(p.open, func(q proposal) bool { return q.over == over }); i >= 0 {
			at = p.open[i].announced
		}
	})
	return at
}

func (o *Owner) turn() time.Duration { return turnWait + turnSyncs*o.syncs.Time() }

// AwaitTurns comes before a merge. It holds the entries' promises back for the lower proposals here, as takeTurn
// would. A bid may have left them on the one owner that had not heard of those. It waits for one turn at most.
func (o *Owner) AwaitTurns(route config.RouteID, entries []record.Entry) {
	began := o.Runtime.Elapsed()
	for i := range entries {
		for e := &entries[i]; e.Promise.Above(e.Record.Ballot); {
			var ahead *env.Latch
			var heard time.Duration
			o.withProposals(route, func(p *proposals) { ahead, heard = p.ahead(subjectOf(e.Key), e.Promise) })
			if ahead == nil || !ahead.Wait(o.Runtime, max(min(heard, began)+o.turn()-o.Runtime.Elapsed(), 0)) {
				break
			}
		}
	}
}

// rival answers a query's Write.
func (o *Owner) rival(q *wire.Query) (counter uint64) {
	if q.Write == 0 {
		return 0
	}
	subject := subjectOf(q.Key)
	o.withProposals(q.Under.Route, func(p *proposals) {
		spilled := p.files.highest
		if q.KnowsEarlier {
			spilled = p.files.rival(subject, q.Write)
		}
		counter = max(o.Forgotten, spilled, p.highestOpen(subject, func(v record.Ballot) bool { return v.Write == q.Write }))
	})
	return counter
}

// Withdraw stops rounds from waiting for a ballot under which nothing will be committed.
func (o *Owner) Withdraw(w *wire.Withdraw) *wire.Reply {
	o.withProposals(w.Route, func(p *proposals) {
		p.ended.add(ending{endOf(w.Ballot), everyWindow})
		for _, q := range p.open {
			if q.ballot == w.Ballot {
				q.over.Open()
			}
		}
	})
	return &wire.Reply{}
}

// committed forgets the proposals that a key's synced record or promise now stands for, and that no round waits for.
func (o *Owner) committed(route config.RouteID, k record.Key, v record.Ballot, under record.WindowNum) {
	subject := xxhash.Sum64String(k.Name) // never that of a part's proposal, which the part's own record does not stand for
	o.withProposals(route, func(p *proposals) {
		p.ended.add(ending{endOf(v), under})
		p.endReservations(subject, v.Write)
		p.endTwins(subject, v, under)
		if record.IsPart(k.Name) {
			p.endTurns(subjectOf(k), v.Write)
		}
		p.drop(func(q *proposal) bool {
			awaited := q.ballot.Write == v.Write && q.keptIn <= under
			return q.subject == subject && !q.ballot.Above(v) && (awaited || q.over.IsOpen())
		})
	})
}

// accepted reports whether this owner has accepted a commit's record under its window, now or before a promise came to refuse it.
// A reader's write-back can overtake the writer's own commit, and the writer would otherwise be left in doubt.
func (o *Owner) accepted(c *wire.Commit, refused bool) (accepted bool) {
	if !refused && !c.WriteBack {
		return true
	}
	this := wire.Acceptance{Ballot: c.Record.Ballot, Window: c.Under.Window}
	o.withProposals(c.Under.Route, func(p *proposals) {
		if refused {
			accepted = slices.Contains(p.writtenBack, this)
		} else {
			p.writtenBack.add(this)
		}
	})
	return accepted || !refused
}

func (o *Owner) withProposals(route config.RouteID, change func(*proposals)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if h := o.held.Get(route); h != nil {
		change(&h.proposals)
	}
}

// subjectOf gives all attempts at one part of an upload the same subject: they have different keys, and the highest counts.
func subjectOf(k record.Key) uint64 {
	if !record.IsPart(k.Name) {
		return xxhash.Sum64String(k.Name)
	}
	name := record.ParseName(k.Name)
	return xxhash.Sum64String(name.Upload.NumberPrefix(name.Part.Number))
}
