package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
)

// Each test here is the proof that one rule is needed: mutantscripts_test.go breaks the rule, and the test must fail.

// Two owners of the old window show a record that only one owner of the new window has.
func TestOnlyTheRequestsOwnWindowConfirmsARecord(t *testing.T) {
	s := newScript(t)
	s.keepInline()
	a, b, c := s.owners()
	s.block(repairs())
	d := s.plan(api.Move{From: a.name})[0]
	s.put()
	lone := s.putLone(a, false)

	s.block(pulls().from(c, d).to(a))
	latePull := s.block(pulls().from(b))
	settle := s.openUnsettled()
	s.block(pulls().from(b).to(c))
	latePull()
	s.until("the pull that finds the lone record", func() bool { return s.valueOf(s.shows(b)) == lone.Value })
	s.mustRead(lone, c)

	settle()
	s.read(b)
}

// A conditional write found the first value and left its record on one owner, which only a late pull reads.
// Meanwhile readers are shown a second value. Only the promise tells them to commit it above the conditional write.
func TestAPullBringsPromises(t *testing.T) {
	s := newScript(t)
	s.keepInline()
	a, b, c := s.owners()
	s.block(repairs())
	joining := s.plan(api.Move{Replace: 3})
	d, e, f := joining[0], joining[1], joining[2]
	s.put()
	second := s.putLone(c, false)
	s.wait(2 * time.Second)
	deaf := s.block(queries().to(c))
	s.putLone(a, true)
	deaf()
	if !s.shows(a).Ballot.Above(s.shows(c).Ballot) {
		t.Fatal("the script needs the conditional write to have the higher version")
	}

	s.block(pulls().from(d, e).to(a, f))
	s.block(pulls().from(f).to(b))
	s.openUnsettled()()
	s.mustRead(second, f)
	s.read(d)
}

// A reader finds a record on an old owner that the pulls missed, and its write-back lands after the floor has risen.
func TestAWriteBackBringsTheBytes(t *testing.T) {
	s := newScript(t)
	a, _, c := s.owners()
	noRepair := s.block(repairs())
	heirs := s.plan(api.Move{Replace: 3})
	s.put()
	lone := s.putLone(a, false)
	s.block(queries().from(a)) // or its own reclaiming would write the record back
	s.block(scans().to(a))
	settle := s.openUnsettled()

	reader := s.outsider()
	writeBack := s.intercept(reader, func() { s.beginGet(reader, c) })
	noRepair()
	settle()
	s.awaitComplete()
	s.wait(aWhile)

	s.mustDeliver(writeBack, heirs...)
	s.wait(aWhile)
	s.mustRead(lone)
}

// As above, but the reader is only paused, and sends its write-back again when it wakes.
func TestAPausedReadersWriteBackBringsTheBytes(t *testing.T) {
	s := newScript(t)
	a, _, c := s.owners()
	noRepair := s.block(repairs())
	s.plan(api.Move{Replace: 3})
	s.put()
	lone := s.putLone(a, false)
	s.block(queries().from(a))
	s.block(scans().to(a))
	settle := s.openUnsettled()

	reader, sent := s.outsider(), false
	lateWriteBack := s.block(func(p *world.Packet) bool {
		held := commits().from(reader)(p)
		sent = sent || held
		return held
	})
	s.beginGet(reader, c)
	s.until("sending the write-back", func() bool { return sent })
	s.wait(2 * ms) // it must know that those calls have failed, and not have tried again yet: a request that has, starts afresh
	reader.process.Pause()
	noRepair()
	settle()
	s.awaitComplete()
	s.wait(aWhile)

	lateWriteBack()
	reader.process.Resume()
	s.wait(aWhile)
	s.mustRead(lone)
}

// One new owner pulls late, and finds a lone record that the other two missed.
func TestNoOwnerFinishesBeforeAllHavePulled(t *testing.T) {
	s := newScript(t)
	s.keepInline()
	a, b, _ := s.owners()
	s.block(repairs().to(a))
	s.block(repairs().from(s.owners()))
	joining := s.plan(api.Move{Replace: 3})
	d, e, f := joining[0], joining[1], joining[2]
	s.put()
	lone := s.putLone(a, false)

	s.block(pulls().from(d, e).to(a))
	latePull := s.block(pulls().from(f))
	settle := s.openUnsettled()
	s.wait(2 * time.Second)
	unread := s.block(scans().to(f))
	s.block(pulls().from(f).to(b))
	latePull()
	s.until("the pull that finds the lone record", func() bool { return s.valueOf(s.shows(f)) == lone.Value })
	settle()
	s.wait(aWhile)

	unread()
	s.awaitComplete()
	s.mustRead(lone, f)
}

// strandLoneRecord moves the route away from an owner that has a lone record, so that it never wins.
// The owner then has time to reclaim. The new window does not complete.
func (s *script) strandLoneRecord(owner *node) {
	s.t.Helper()
	s.block(repairs())
	s.plan(api.Move{From: owner.name})
	noWriteBack := s.block(queries().from(owner))
	s.block(scans().to(owner))
	s.putLone(owner, false)
	s.awaitSettled()
	noWriteBack()
	s.wait(aWhile)
}

func TestALoneRecordReleasesNoBlob(t *testing.T) {
	s := newScript(t)
	a, b, c := s.owners()
	s.block(stages().to(c))
	noThirdCopy := s.block(fetches())
	file := s.put()
	s.strandLoneRecord(a)

	s.kill(b)
	noThirdCopy()
	s.mustRead(file)
}

// A round commits the old value above a lone record, whose writer then proposes the same blob again.
func TestAnOldValueUnderAHighVersionReleasesNoBlob(t *testing.T) {
	s := newScript(t)
	a, _, c := s.owners()
	old := s.put()
	s.block(repairs())
	s.block(stages().to(c))
	s.block(fetches())

	writer := s.outsider()
	confined := s.block(commits().from(writer).notTo(a))
	file := s.beginPut(writer, false)
	s.until("sending a lone record", func() bool { return s.valueOf(s.shows(a)) == file.Value })
	lone := s.shows(a).Ballot

	rival := s.outsider()
	s.block(queries().from(rival).to(a))
	s.do(t, rival, func(co *session) error { return co.Records.Displace(s.storedKey(), lone, aWhile) })
	s.until("displacing the lone record", func() bool { return s.valueOf(s.shows(a)) == old.Value })

	slowRound := s.block(queries().from(writer))
	confined()

	// If the owner asks whether it may drop the blob, the answer arrives only after the writer has staged it again.
	asked := false
	s.onAnswer = func(p *world.Packet) {
		if p.Request.Query != nil && p.To == a.name {
			asked = true
			p.Delay += 600 * ms
		}
	}
	s.RunUntil(aWhile, func() bool { return asked })

	proposed := false
	lateProposal := s.block(func(p *world.Packet) bool {
		again := p.From == writer.name && p.Request.Commit != nil && p.Request.Commit.Record.Ballot != lone
		proposed = proposed || again
		return again
	})
	slowRound()
	s.until("the second proposal", func() bool { return proposed })
	s.wait(aWhile)
	lateProposal()
	s.awaitOK("the put", file)
}

func (s *script) hasFile() bool {
	a, _, _ := s.owners()
	return s.shows(a).Live
}
