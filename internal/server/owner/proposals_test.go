package owner

import (
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

func queryOf(u wire.Under, name string, intent wire.Intent, counter uint64) *wire.Query {
	v := record.Ballot{Window: u.Window, Counter: counter, Write: record.WriteID(counter)}
	return &wire.Query{Under: u, Key: key(name), Intent: intent, Ballot: v}
}

func (r *rig) propose(u wire.Under, name string, counter uint64) (reply *wire.Reply) {
	r.do(func() { reply = r.Query(queryOf(u, name, wire.Propose, counter)) })
	return reply
}

func (r *rig) commitProposal(u wire.Under, name string, counter uint64) (reply *wire.Reply) {
	c := commitOf(u, name, counter)
	c.Record.Ballot.Write = record.WriteID(counter)
	r.do(func() { reply = r.Commit(c) })
	return reply
}

// wantProposed holds that a write which begins now must count past a number.
func (r *rig) wantProposed(u wire.Under, name string, counter uint64) {
	r.t.Helper()
	var reply *wire.Reply
	r.do(func() { reply = r.Query(&wire.Query{Under: u, Key: key(name), Intent: wire.Propose}) })
	if got := r.want(reply, wire.OK).Proposed; got != counter {
		r.t.Fatalf("%q shows the proposal %d, want %d", name, got, counter)
	}
}

func TestAProposalShowsUntilARecordStandsForIt(t *testing.T) {
	r := newRig(t)
	u := r.under("a")
	r.propose(u, "a", 50)
	if got := r.propose(u, "a", 50).Proposed; got != 0 {
		t.Fatalf("a repeated query met its own proposal, %d", got)
	}
	r.wantProposed(u, "b", 0)
	r.commit(u, "a", 40)
	r.wantProposed(u, "a", 50)
	r.commitProposal(u, "a", 50)
	r.wantProposed(u, "a", 0)
}

func TestAttemptsAtOnePartCountPastEachOther(t *testing.T) {
	r := newRig(t)
	upload := record.Upload{File: "a"}
	first, second := upload.PartName(record.Part{Number: 1, Attempt: 1}), upload.PartName(record.Part{Number: 1, Attempt: 2})
	u := r.under("a")
	r.propose(u, first, 50)
	r.commitProposal(u, first, 50)
	r.wantProposed(u, second, 50)
	r.wantProposed(u, upload.PartName(record.Part{Number: 2}), 0)
}

func TestProposalsAreBoundedAndNoneIsLost(t *testing.T) {
	r := newRig(t)
	u := r.under("")
	const keys = 3 * maxProposals
	for i := range uint64(keys) {
		r.propose(u, fmt.Sprint(i), 1+i)
	}
	held := r.held.Get(u.Route)
	if n := len(held.proposals.open); n > maxProposals {
		t.Fatalf("%d proposals are kept", n)
	}
	for i := range uint64(keys) {
		if got := held.proposals.highest(subjectOf(key(fmt.Sprint(i))), false, func(record.Ballot) bool { return false }); got <= i {
			t.Fatalf("key %d shows the proposal %d", i, got)
		}
	}
	u = r.fix(config.Owners{1, 2, 3})
	r.do(func() { r.Finished(u) })
	r.complete(u)
	r.wantProposed(r.under(""), "0", 0)
}

func TestBothHalvesOfASplitKeepTheProposals(t *testing.T) {
	r := newRig(t)
	for i := range 8 {
		r.propose(r.under(""), fmt.Sprint(i), 50)
	}
	r.change(config.Delta{Split: []config.RouteID{1}})
	for i := range 8 {
		r.wantProposed(r.under(fmt.Sprint(i)), fmt.Sprint(i), 50)
	}
}

// A vouch lets a restarted server count for the window again. It serves reads, but cannot say what was proposed.
func TestARestartedOwnerTakesNoWriteUnderTheOldWindow(t *testing.T) {
	r := newRig(t)
	u := r.under("a")
	r.propose(u, "a", 50)
	r.reboot(r.disk)
	r.change(config.Delta{Vouch: []config.Vouching{{Route: u.Route, Server: self}}})
	r.do(func() { r.Pulled(u) })
	r.want(r.query(u, "a"), wire.OK)
	r.want(r.propose(u, "a", 40), wire.NotReady)

	renewal := r.fix(config.Owners{1, 2, 3})
	if got := r.want(r.propose(u, "a", 40), wire.Redirect).Fence; got != renewal.Window {
		t.Fatalf("redirected to window %d", got)
	}
	r.want(r.propose(renewal, "a", 40), wire.OK)
}

func TestARoundWaitsForLowerProposals(t *testing.T) {
	r := newRig(t)
	u := r.under("a")
	r.propose(u, "a", 50)
	var promised *wire.Reply
	r.process.Go(func() { promised = r.Query(queryOf(u, "a", wire.Promise, 60)) })
	r.do(func() { r.process.NewSignal().Wait(turnWait / 2) })
	r.wantProposed(u, "a", 60)
	r.want(r.commit(u, "a", 55), wire.OK) // this does not stand for the lower write, whose own commit must still be taken
	r.do(func() { r.process.NewSignal().Wait(turnWait / 10) })
	r.want(r.commitProposal(u, "a", 50), wire.OK)
	r.do(func() { r.process.NewSignal().Wait(turnWait / 10) })
	if promised == nil || promised.Entries[0].Record.Ballot.Counter != 55 {
		t.Fatalf("the round did not follow the commit: %+v", promised)
	}

	// The round at 60 never commits. It holds up the next one, but not for long. One that is withdrawn holds up none.
	for i, limit := range []time.Duration{2 * turnWait, turnWait / 10} {
		counter, began := uint64(70+10*i), r.world.Elapsed()
		r.do(func() { promised = r.Query(queryOf(u, "a", wire.Promise, counter)) })
		if took := r.world.Elapsed() - began; promised.Status != wire.OK || took > limit {
			t.Fatalf("round %d: %v after %v", counter, promised.Status, took)
		}
		r.Withdraw(&wire.Withdraw{Route: u.Route, Ballot: queryOf(u, "a", wire.Promise, counter).Ballot})
	}
}

func TestAProposalThatWasLeftLongAgoHoldsUpNoRound(t *testing.T) {
	r := newRig(t)
	u := r.under("a")
	r.propose(u, "a", 50)
	r.do(func() { r.process.NewSignal().Wait(2 * turnWait) })
	began := r.world.Elapsed()
	var reply *wire.Reply
	r.do(func() { reply = r.Query(queryOf(u, "a", wire.Turn, 60)) })
	if took := r.world.Elapsed() - began; reply.Status != wire.OK || took > turnWait/10 {
		t.Fatalf("%v after %v", reply.Status, took)
	}
}

func TestPartsThatOverflowAreNoRivalsOfAFile(t *testing.T) {
	r := newRig(t)
	u := r.under("a")
	overflow := func(name func(int) string) uint64 {
		for i := range maxProposals + 1 {
			r.propose(u, name(i), 50)
		}
		var reply *wire.Reply
		r.do(func() { reply = r.Query(&wire.Query{Under: u, Key: key("a"), Intent: wire.Propose, Write: 7}) })
		return r.want(reply, wire.OK).Rival
	}
	if got := overflow(func(i int) string { return record.Upload{File: "a"}.PartName(record.Part{Number: uint16(i + 1)}) }); got != 0 {
		t.Errorf("behind parts, the rival is %d", got)
	}
	if got := overflow(func(i int) string { return fmt.Sprint("file", i) }); got != 50 {
		t.Errorf("behind files, the rival is %d", got)
	}
}

func TestABallotWhoseWithdrawalCameFirstHoldsUpNoRound(t *testing.T) {
	r := newRig(t)
	u := r.under("a")
	r.propose(u, "b", 1) // so that the route is held
	late := queryOf(u, "a", wire.Turn, 50)
	r.Withdraw(&wire.Withdraw{Route: u.Route, Ballot: late.Ballot})
	r.do(func() { r.Query(late) })
	began := r.world.Elapsed()
	r.do(func() { r.Query(queryOf(u, "a", wire.Turn, 60)) })
	if took := r.world.Elapsed() - began; took > turnWait/10 {
		t.Errorf("the next round waited for %v", took)
	}
}

func TestACommitThatItsWriteBackHasOvertakenIsAcknowledged(t *testing.T) {
	r := newRig(t)
	u := r.under("a")
	writeBack := func(counter uint64) (reply *wire.Reply) {
		c := commitOf(u, "a", counter)
		c.WriteBack = true
		r.do(func() { reply = r.Commit(c) })
		return reply
	}
	r.want(writeBack(50), wire.OK)
	r.do(func() { r.Query(queryOf(u, "a", wire.Promise, 60)) })
	r.want(r.commit(u, "a", 50), wire.OK)

	// The promise's round has not seen this one.
	r.want(writeBack(55), wire.BelowPromise)
	r.want(r.commit(u, "a", 55), wire.BelowPromise)
}

func TestWhatAHedgeLeavesBehindHoldsUpNoRoundForLong(t *testing.T) {
	r := newRig(t)
	u := r.under("a")
	r.do(func() { r.process.NewSignal().Wait(turnWait) })
	ask := func(intent wire.Intent, counter uint64, write record.WriteID, attempt uint32) time.Duration {
		q, began := queryOf(u, "a", intent, counter), r.world.Elapsed()
		q.Ballot.Write, q.Ballot.Attempt = write, attempt
		r.do(func() { r.Query(q) })
		return r.world.Elapsed() - began
	}
	ask(wire.Propose, 40, 40, 0)
	ask(wire.Propose, 41, 40, 0)
	r.want(r.commitProposal(u, "a", 40), wire.OK)
	if took := ask(wire.Turn, 60, 7, 1); took > turnWait/10 {
		t.Errorf("a round waits %v for the second reservation of a write that has ended", took)
	}
	if took := ask(wire.Turn, 61, 7, 2); took < twinWait || took > turnWait*3/4 {
		t.Errorf("a write's second attempt waits %v for its first", took)
	}
}

func TestAStalledBidCostsNoSecondTurnBehindItsTwin(t *testing.T) {
	const subject, now = 1, turnWait
	stalled := record.Ballot{Window: 1, Counter: 10, Write: 1, Attempt: 2}
	twin, next := stalled, record.Ballot{Window: 1, Counter: 20, Write: 2, Attempt: 1}
	twin.Attempt--
	var p proposals
	p.add(subject, false, stalled, 0, 0)
	p.add(subject, false, twin, 0, now)
	awaited, _ := p.moveUp(subject, next, now, turnWait)
	if awaited == nil || awaited.IsOpen() {
		t.Fatal("the next bid does not wait for the twin")
	}
	p.find(twin).over.Open()
	if !awaited.IsOpen() {
		t.Error("the next bid sleeps on, though the twin has withdrawn")
	}
	if ahead, wait := p.moveUp(subject, next, now, turnWait); ahead != nil {
		t.Errorf("the next bid waits another %v for the stalled one", wait)
	}
}
