package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

func tagging(v record.VersionRef, tags record.Tags) func(*session) error {
	return func(c *session) error {
		_, err := c.SetTags(access.Caller{}, object.Read{Bucket: "b", Key: "k", Version: v}, tags)
		return err
	}
}

func (s *versionScene) expectTags(v record.VersionRef, etag string, tags record.Tags) {
	s.t.Helper()
	s.do(s.t, s.other, func(c *session) error {
		file, err := c.Read(object.Read{Bucket: "b", Key: "k", Version: v})
		if err == nil && (file.Meta.ETag != etag || file.Meta.Tags() != tags) {
			s.t.Errorf("the file is %s with the tags %q, want %s with %q", file.Meta.ETag, file.Meta.Tags(), etag, tags)
		}
		return err
	})
}

func roundsBeginning() requests {
	return func(p *world.Packet) bool { return p.Request.Query != nil && p.Request.Query.Intent == wire.Turn }
}

func TestARetagUndoesNothingThatCameAfterItsRead(t *testing.T) {
	var current record.VersionRef
	s := newUnversionedScene(t)
	overtakenBy := func(rival func(*session) error, want error) {
		s.block(roundsBeginning().from(s.n))
		end := s.begin(tagging(current, "held=up"))
		s.do(t, s.other, rival)
		s.Run(2 * coord.Prompt)
		if err := end(); !errors.Is(err, want) {
			t.Errorf("it has changed nothing, and ends with %v", err)
		}
	}
	s.save("first")
	overtakenBy(saving("k", "second", 1, nil), nil)
	s.expectTags(current, "second", "")
	overtakenBy(tagging(current, ""), coord.ErrLate)
	s.expectTags(current, "second", "")
	overtakenBy(saving("k", "", -1, nil), object.ErrNoSuchKey)
	s.expect("")
}

func scenesOfEachMode(t *testing.T) []*versionScene {
	suspended := newVersionScene(t)
	suspended.setMode(record.Suspended)
	return []*versionScene{newUnversionedScene(t), newVersionScene(t), suspended}
}

func TestASaveThatOvertakesARetagKeepsItsOwnTags(t *testing.T) {
	var current record.VersionRef
	for _, s := range scenesOfEachMode(t) {
		overtakenBy := func(rival func(*session) error) error {
			s.block(roundsBeginning().from(s.n))
			end := s.begin(func(c *session) error {
				inTime := access.Caller{Waited: func() time.Duration { return 0 }}
				_, err := c.SetTags(inTime, object.Read{Bucket: "b", Key: "k"}, "scan=clean")
				return err
			})
			s.do(t, s.other, rival)
			return end()
		}
		first := s.save("first")[0]
		succeeds(t, overtakenBy(saving("k", "second", 1, nil)))
		s.expectTags(current, "second", "")
		if !first.ID.IsZero() {
			s.expectTags(first, "first", "scan=clean")
		}
		succeeds(t, overtakenBy(saveK("swap", ifAnything))) // which may have copied the old tags, so the change follows it
		s.expectTags(current, "swap", "scan=clean")
	}
}

// The save lands between the retag's read and its round, under its old ballot or a new one.
func TestARetagHidesBeneathNoAbandonedSave(t *testing.T) {
	var current record.VersionRef
	for _, held := range []requests{commits(), queries()} {
		for _, s := range scenesOfEachMode(t) {
			s.save("first")
			saver, ended := s.nonOwners()[2], false
			s.block(held.from(saver))
			s.on(saver, func(c *session) {
				succeeds(t, saving("k", "abandoned", 1, nil)(c))
				ended = true
			})
			s.Run(2 * coord.Prompt)
			s.block(held.from(saver), roundsBeginning().from(s.n))
			end := s.begin(tagging(current, "keep=yes"))
			s.block(roundsBeginning().from(s.n))
			s.awaitOrFail(t, "the save", func() bool { return ended })
			if err := end(); !errors.Is(err, coord.ErrUnavailable) {
				succeeds(t, err)
				s.expectTags(current, "abandoned", "keep=yes")
			}
		}
	}
}

func TestRetagsWaitForALongCopy(t *testing.T) {
	for _, s := range scenesOfEachMode(t) {
		s.save("first")
		succeeds(t, s.copyBeside(tagging(record.VersionRef{}, "seen=yes"), 3*time.Second))
	}
}

func TestARetagThatReadsLateIsRefused(t *testing.T) {
	var current record.VersionRef
	afterItsLook := func(p *world.Packet) bool { return queries()(p) && p.Request.Query.Intent != wire.Propose }
	for _, held := range []requests{queries(), afterItsLook} {
		s := newUnversionedScene(t)
		s.save("first")
		s.block(held.from(s.n))
		end := s.begin(tagging(current, "given=up"))
		s.Run(2 * coord.Prompt)
		s.do(t, s.other, tagging(current, "later=1"))
		if err := end(); !errors.Is(err, coord.ErrLate) {
			t.Errorf("the late call ends with %v", err)
		}
		s.expectTags(current, "first", "later=1")
	}
}

func TestALateRetagSucceedsOnlyIfItHasNoRival(t *testing.T) {
	s := newVersionScene(t)
	v := s.save("old", "new")
	for i, version := range []record.VersionRef{v[0], v[1], {}} {
		for _, rival := range []bool{false, true} {
			s.block(queries().from(s.n))
			end := s.begin(tagging(version, "by=late"))
			s.Run(2 * coord.Prompt)
			want, tags := error(nil), record.Tags("by=late")
			if rival {
				want, tags = coord.ErrLate, "by=rival"
				s.do(t, s.other, tagging(version, tags))
			}
			if err := end(); !errors.Is(err, want) {
				t.Errorf("the late call ends with %v, want %v", err, want)
			}
			s.expectTags(version, []string{"old", "new", "new"}[i], tags)
		}
	}
}

// The floor makes the owners forget the reservation's announcement, so the change of tags has a lower counter.
func TestARetagAfterAHandoverOutlivesAPlaceFromAClockThatWasAhead(t *testing.T) {
	var current record.VersionRef
	for _, s := range []*versionScene{newUnversionedScene(t), newVersionScene(t)} {
		s.do(t, s.other, saveK("first", nil))
		w := object.Write{Since: new(coord.Reservation)}
		s.do(t, s.n, func(c *session) (err error) {
			ahead := *c.Records
			ahead.Now = func() time.Time { return s.Now().Add(time.Hour) }
			*w.Since, err = ahead.Reserve("b", "k", "")
			return err
		})
		s.handOverAndForget()
		s.do(t, s.other, tagging(current, "a=1"))
		if err := s.try(s.n, writeK(w)); !errors.Is(err, coord.ErrReservationExpired) {
			t.Errorf("the reserved write ends with %v", err)
		}
		s.expectTags(current, "first", "a=1")
	}
}

func TestARetagOutlivesAnEarlierReservationAndFreesNoBytes(t *testing.T) {
	var current record.VersionRef
	for _, s := range []*versionScene{newUnversionedScene(t), newVersionScene(t)} {
		for _, conditional := range []bool{true, false} {
			s.do(t, s.other, saving("k", "first", 2*record.InlineLimit, nil))
			w := object.Write{Reserved: new(coord.Reservation)}
			reserve := func(c *session) (err error) {
				if conditional {
					w.If = func(*record.Record) error { return nil }
					*w.Reserved, err = c.ReserveSwap("b", "k", w.If)
				} else {
					*w.Reserved, err = c.Reserve("b", "k")
				}
				return err
			}
			s.do(t, s.n, reserve)
			s.do(t, s.other, tagging(current, "a=1"))
			s.Run(2 * aWhile)
			s.do(t, s.other, reading(current))
			s.expectTags(current, "first", "a=1")
			if err := s.try(s.n, writeK(w)); !errors.Is(err, coord.ErrReservationExpired) {
				t.Errorf("the reserved write ends with %v", err)
			}
			s.expectTags(current, "first", "a=1")
			s.do(t, s.n, reserve)
			s.do(t, s.n, writeK(w))
		}
	}
}

func TestARemovalBringsNoOldTagsBack(t *testing.T) {
	s := newVersionScene(t)
	v := s.save("first", "second")
	s.block(roundsBeginning().from(s.n))
	end := s.begin(removing(v[1])) // it has read its heir
	s.do(t, s.other, tagging(v[0], "a=1"))
	succeeds(t, end())
	s.expectTags(v[0], "first", "a=1")

	// The version is current for a while, between the retag's read and its commit.
	third := s.save("third")[0]
	s.block(commits().from(s.n))
	end = s.begin(tagging(v[0], "a=2"))
	s.do(t, s.other, removing(third))
	s.save("fourth")
	succeeds(t, end())
	s.expectTags(v[0], "first", "a=2")

	s.block(roundsBeginning().from(s.n))
	end = s.begin(tagging(v[0], "a=3"))
	s.do(t, s.other, removing(v[0]))
	if err := end(); !errors.Is(err, object.ErrNoSuchVersion) {
		t.Errorf("its version has gone, and it ends with %v", err)
	}
	s.expect("fourth")
}

// One version keeps becoming current and noncurrent, while requests are lost and the route moves.
func TestEveryAcknowledgedRetagIsReadBack(t *testing.T) {
	s := newVersionScene(t)
	first, running, working, checked := s.save("first")[0], 2, true, 0
	s.block(func(p *world.Packet) bool { return (commits()(p) || queries()(p)) && s.Chance(0.05) })
	s.on(s.other, func(c *session) {
		defer func() { running-- }()
		for working {
			var made record.VersionRef
			if saving("k", "other", 1, &made)(c) == nil {
				_ = removing(made)(c)
			}
		}
	})
	s.on(s.n, func(c *session) {
		defer func() { running-- }()
		for working {
			tags := record.Tags(fmt.Sprint("n=", checked))
			succeeds(t, tagging(first, tags)(c))
			for range 3 {
				file, err := c.Read(object.Read{Bucket: "b", Key: "k", Version: first})
				if err != nil || file.Meta.Tags() != tags {
					t.Errorf("after %q, a read gives %+v: %v", tags, file, err)
					return
				}
			}
			checked++
		}
	})
	for replace := range config.Copies {
		s.commandAndRun(t, 2*aWhile, func(c *admin.Client) error {
			_, err := c.Move(api.Move{Bucket: "b", Replace: 1 + replace, In: time.Second})
			return err
		})
	}
	working = false
	s.awaitOrFail(t, "the last calls", func() bool { return running == 0 })
	if checked < 20 {
		t.Errorf("only %d retags were checked", checked)
	}
	t.Log(checked, "retags")
}

func TestAnAbandonedWriteUndoesNoLaterRetag(t *testing.T) {
	var current record.VersionRef
	for _, s := range []*versionScene{newUnversionedScene(t), newVersionScene(t)} {
		s.save("first")
		for _, size := range []int{1, -1} {
			s.block(commits().from(s.n))
			end := s.begin(saving("k", "abandoned", size, nil))
			s.Run(2 * coord.Prompt)
			s.do(t, s.other, tagging(current, "keep=yes"))
			if err := end(); err == nil {
				t.Fatal("the abandoned write has replaced the file with the tags")
			}
			s.expectTags(current, "first", "keep=yes")
		}
	}
}

func TestAnAbandonedRetagSwallowsNoLaterOne(t *testing.T) {
	s := newVersionScene(t)
	for i, v := range s.save("0", "1") {
		s.block(roundsBeginning())
		s.begin(tagging(v, "state=draft"))
		s.Run(2 * coord.Prompt)
		s.n, s.other = s.other, s.n
		s.block(roundsBeginning().from(s.n))
		end := s.begin(tagging(v, "state=final"))
		s.expectTags(v, fmt.Sprint(i), "state=draft")
		succeeds(t, end())
		s.expectTags(v, fmt.Sprint(i), "state=final")
	}
}

// A removal has read its heir. The retag's server is cut off once a reader has seen its tags.
func TestTagsThatAReaderHasSeenDoNotGoBack(t *testing.T) {
	s := newVersionScene(t)
	v, tagger := s.save("first", "second"), s.nonOwners()[2]
	hasTags := func() bool { return new(s.recordOf(s.a.store, s.key().Row(v[0].ID))).Meta.Tags() != "" }
	s.block(roundsBeginning().from(s.n), func(p *world.Packet) bool { return queries().from(tagger)(p) && hasTags() })
	end := s.begin(removing(v[1]))
	s.on(tagger, func(c *session) { _ = tagging(v[0], "a=1")(c) }) // its server dies
	s.Run(time.Second)
	s.kill(tagger)
	s.expectTags(v[0], "first", "a=1")
	succeeds(t, end())
	s.expectTags(v[0], "first", "a=1")
}

// Each call's head reaches one owner. The abandoned one has the higher ballot, and loses.
func TestAHeadThatHasLostUndoesNoTagsByItsRow(t *testing.T) {
	s := newVersionScene(t)
	old, abandoned := s.save("old", "new")[0], s.nonOwners()[2]
	s.block(roundsBeginning().from(abandoned))
	s.on(abandoned, func(c *session) { _ = tagging(old, "state=draft")(c) })
	s.Run(2 * coord.Prompt)

	lone := commits().from(s.n).notTo(s.a)
	s.block(scans(), lone, roundsBeginning().from(abandoned))
	end := s.begin(tagging(old, "state=final"))
	s.block(scans(), lone, queries().from(s.n), queries().to(s.a), commits().from(abandoned).notTo(s.c))
	s.awaitOrFail(t, "the abandoned tags", func() bool {
		return new(s.recordOf(s.c.store, s.key().Row(old.ID))).Meta.Tags() == "state=draft"
	})
	s.kill(abandoned)
	s.block(scans(), queries().to(s.c), commits().to(s.c))
	s.Run(aWhile)
	succeeds(t, end())
	s.Run(aWhile)
	s.expectTags(old, "old", "state=final")
}

func TestARetagOfANullVersionThatASaveOvertakesNamesNull(t *testing.T) {
	s := newVersionScene(t)
	s.setMode(record.Suspended)
	s.save("first")
	s.block(roundsBeginning().from(s.n))
	var named record.VersionRef
	end := s.begin(func(c *session) (err error) {
		named, err = c.SetTags(access.Caller{}, object.Read{Bucket: "b", Key: "k"}, "scan=clean")
		return err
	})
	s.save("second")
	if err := end(); err != nil || !named.Null {
		t.Errorf("the call names the version %v, and ends with %v", named, err)
	}
}
