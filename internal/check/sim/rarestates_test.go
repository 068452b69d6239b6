package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// Fewer than one seed in a thousand reaches each of these states.

// One owner has missed the delete of a folder's first file, and skips the rest. The other has missed the second file.
func TestAFolderIsListedThoughOneOwnerSkippedItsOnlyFile(t *testing.T) {
	s := newScript(t)
	a, b, c := s.owners()
	s.do(t, s.outsider(), putOf(filesBucket, "d/1", 1))
	s.wait(100 * ms)
	s.block(scans())
	writer, deleter, lister := s.outsider(), s.outsider(), s.outsider()
	s.block(commits().from(writer).to(b))
	s.block(commits().from(deleter).to(a))
	s.block(requests(func(p *world.Packet) bool { return p.Request.List != nil }).to(c))
	s.do(t, writer, putOf(filesBucket, "d/2", 1))
	s.do(t, deleter, putOf(filesBucket, "d/1", -1))
	s.do(t, lister, func(c *session) error {
		page, err := c.Records.List(filesBucket, coord.Selection{Delimiter: "/", Limit: 10})
		if err == nil && len(page.Files) != 1 {
			t.Errorf("the listing has %d folders", len(page.Files))
		}
		return err
	})
}

var errOtherSize = errors.New("the file has another size")

// swapOf writes three bytes if the key "k" has a size. No file has size 0.
func swapOf(size int64, r *coord.Reservation) func(*session) error {
	return func(c *session) error {
		_, err := c.Write(object.Write{
			Bucket: filesBucket, Key: "k", Body: blob.From(strings.NewReader("new")), Size: 3, Reserved: r,
			If: func(present *record.Record) error {
				if present.Size != size {
					return errOtherSize
				}
				return nil
			},
		})
		return err
	}
}

// Repair spreads a lone write beneath the promise of a round that has not seen it.
func TestAReadShowsNoValueThatARoundMayStillPassOver(t *testing.T) {
	s := newScript(t)
	a, b, c := s.owners()
	hasK := func(n *node) bool { return s.recordOf(n.store, record.Key{Bucket: 1, Name: "k"}).Live }
	dying, swapper, repair := s.outsider(), s.outsider(), s.block(scans())
	s.block(commits().from(dying).notTo(a))
	s.on(dying, func(c *session) { _ = putOf(filesBucket, "k", 1)(c) }) // it gets no answer
	s.until("the lone write", func() bool { return hasK(a) })
	s.kill(dying)

	var swapped error
	sent, ended := false, false
	s.block(queries().from(swapper).to(a))
	commit := s.block(func(p *world.Packet) bool {
		sent = sent || commits().from(swapper)(p)
		return commits().from(swapper)(p)
	})
	s.on(swapper, func(c *session) { swapped, ended = swapOf(0, nil)(c), true })
	s.until("the round's commit", func() bool { return sent })
	repair()
	s.until("repair", func() bool { return hasK(b) && hasK(c) })
	s.do(t, s.outsider(), getOf(filesBucket, "k"))
	commit()
	s.until("the round's end", func() bool { return ended })
	if !errors.Is(swapped, errOtherSize) {
		t.Errorf("a read has shown a file, and a write on condition that there is none got %v", swapped)
	}
}

func TestACompleteThatStallsMakesNoFileOfAnAbortedUpload(t *testing.T) {
	s := newScript(t)
	u, n := s.sendUpload(), s.outsider()
	held, lift := s.holdWrite(n)
	s.complete(n, u)
	s.until("the claim", held)
	succeeds(t, s.tryAbort(u))
	lift()
	s.wait(aWhile)
	if got := s.read(); got != history.Absent {
		t.Errorf("the aborted upload has made the file %v", got)
	}
}

func TestASecondAttemptAtAReservedSwapBringsNoFileBack(t *testing.T) {
	s := newScript(t)
	n := s.outsider()
	var r coord.Reservation
	s.do(t, n, func(c *session) (err error) { r, err = c.ReserveSwap(filesBucket, "k", nil); return err })
	s.do(t, n, swapOf(0, &r))
	s.do(t, n, putOf(filesBucket, "k", -1))
	_ = s.try(n, swapOf(0, &r)) // it may be refused
	if err := s.try(n, getOf(filesBucket, "k")); !errors.Is(err, object.ErrNoSuchKey) {
		t.Errorf("reading the deleted file gives the error %v", err)
	}
}

func TestAPlannedOwnerThatIsBehindGivesAnotherNoDeletedFile(t *testing.T) {
	s := newScriptWith(t, config.Settings{RenewEvery: 30 * time.Second, Grace: time.Second, ReplaceAfter: time.Hour})
	s.keepInline()
	s.put()
	s.outside.Do(time.Minute, func() {
		_, err := s.operator().Move(api.Move{Bucket: filesBucket, Replace: 3, In: 10 * time.Minute})
		succeeds(t, err)
	})
	behind := s.node(s.chain().Planned[0].Owners[0])
	readable := s.block(scans().to(behind))
	s.until("the copy", func() bool { return s.shows(behind).Live })
	s.block(scans().from(behind))
	s.remove()
	deleted := s.chain().Last().Num
	s.until("the next window", func() bool { return s.chain().Last().Num > deleted })
	s.wait(100 * ms) // for every server to hear of it
	s.block(func(p *world.Packet) bool { return p.From == behind.name && p.Request.Report == nil })
	s.until("the floor", func() bool { return s.chain().Floor() > deleted })
	s.wait(aWhile)
	readable()
	s.wait(2 * aWhile)
	if other := s.node(s.chain().Planned[0].Owners[1]); s.shows(other).Live {
		t.Errorf("%s keeps a file that was deleted", other.name)
	}
}
