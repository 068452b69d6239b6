package holder

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/wire"
)

func TestHealthyWritesAndCodingCauseNoComparison(t *testing.T) {
	r := newWideRig(t, 3, 3, fullSize)
	r.codeAfter(time.Second)
	r.wait(ample)
	r.forgetSent()
	for range 100 {
		b, epoch := r.newBlob(1, codedSize), r.group().Epoch
		r.send(b, epoch, r.holder(0), r.holder(1))
		r.After(r.UpTo(writerLead/2), func() { r.send(b, epoch, r.holder(2)) })
		r.wait(137 * ms)
	}
	r.wait(ample)
	r.checkTidy(true)
	if n := r.count(comparisons) + r.count(fetches); n > 0 {
		t.Errorf("there were %d comparisons and fetches", n)
	}
	r.boot(r.holder(0))
	r.awaitComplete()
	if r.listed > 0 {
		t.Errorf("the cursors had not moved: a new epoch lists %d pieces", r.listed)
	}
}

// The writer sends two copies and nothing more, as one does that dies.
func TestAMissedCopyIsFetchedOnceItsWritersLeadIsOver(t *testing.T) {
	const fetching = 50 * ms
	for level, limit := range map[format.Level]time.Duration{format.Six: tick + writerLead, format.Seven: max(tick, writerLead)} {
		t.Run(fmt.Sprint("format ", level), func(t *testing.T) {
			r, a, b, c := newRig(t, fullSize, func(r *rig) { r.format = level })
			var waits []time.Duration
			for range 100 {
				r.wait(time.Duration(r.IntN(int(tick))))
				r.put(a, b)
				began, fetched := r.Elapsed(), c.holder.Stats().FetchedPieces
				r.within(limit+fetching, "the third copy", func() bool { return c.holder.Stats().FetchedPieces > fetched })
				waits = append(waits, r.Elapsed()-began)
			}
			r.checkCopies(config.Copies)
			slices.Sort(waits)
			t.Logf("a blob has two copies for %v at the median, and %v at most", waits[len(waits)/2], waits[len(waits)-1])
		})
	}
}

func TestNewsAfterAGapMovesNoCursor(t *testing.T) {
	r, a, b, c := newRig(t)
	r.put(a, b, c)
	r.wait(aWhile)
	r.net.Meddle = func(p *world.Packet) {
		if announcements(p) {
			p.Request.Arrived.Pages = nil
		}
	}
	r.put(a, b)
	r.wait(aWhile)
	r.net.Meddle = r.meddle
	r.put(a, b, c)
	r.wait(aWhile)
	r.checkCopies(config.Copies)
}

func TestAFetchThatNewsCalledForIsTriedAgain(t *testing.T) {
	r, a, b, _ := newRig(t)
	lift := r.block(fetches)
	r.put(a, b)
	r.wait(aWhile)
	lift()
	r.wait(aWhile)
	r.checkCopies(config.Copies)
}

// A redeploy or a drain relies on a holder's word that it has read every member to the end.
func TestOldNewsIsNoReadToTheEnd(t *testing.T) {
	r, a, b, c := newRig(t)
	r.delay(from(c, fetches), 3*time.Second)
	for range 2 {
		r.put(a, b) // the first keeps C busy, and the news of the second waits
		r.wait(tick + writerLead/2)
	}
	r.block(announcements)
	r.put(a, b)
	if lags := r.expect(wire.OK, c, wire.Request{CatchUp: &wire.CatchUp{Wait: 30 * time.Second}}).Lags; len(lags) > 0 {
		t.Fatalf("it lags by %+v", lags)
	}
	r.checkCopies(config.Copies)
}
