package sim

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// loseRetag leaves a version's new tags in its row on owner a. Their head loses to a reader's round.
func (s *versionScene) loseRetag(v record.VersionRef, blocked ...requests) {
	tagger := s.nonOwners()[2]
	s.block(append(blocked, scans(), commits().from(tagger).notTo(s.a))...)
	s.on(tagger, func(c *session) { _ = tagging(v, "a=1")(c) })
	s.Run(100 * ms)
	s.kill(tagger)
	s.block(append(blocked, scans(), queries().to(s.a))...)
	s.do(s.t, s.other, getOf("b", "k"))
}

func TestARemovalKeepsTheTagsThatALostHeadHasShown(t *testing.T) {
	s := newVersionScene(t)
	v, held := s.save("first", "second"), roundsBeginning().from(s.n)
	s.block(held)
	end := s.begin(removing(v[1]))
	s.loseRetag(v[0], held)
	s.block(held, queries().to(s.c))
	s.expectTags(v[0], "first", "a=1")
	succeeds(t, end())
	s.expectTags(v[0], "first", "a=1")
}

// The removal reads its heir after the head has lost, and no round comes between that and its own.
func TestARemovalKeepsTheTagsThatAReaderHasFoundSinceItsRead(t *testing.T) {
	s := newVersionScene(t)
	v, held := s.save("first", "second"), roundsBeginning().from(s.n)
	s.loseRetag(v[0])
	s.block(scans(), held, func(p *world.Packet) bool { return p.To == s.a.name })
	end := s.begin(removing(v[1]))
	s.block(scans(), held, queries().to(s.c))
	s.expectTags(v[0], "first", "a=1")
	succeeds(t, end())
	s.expectTags(v[0], "first", "a=1")
}

// The reader confirms the head before the removal's round, and reads the row after the removal has.
func TestTagsThatALostHeadShowsDuringARemovalDoNotGoBack(t *testing.T) {
	s := newVersionScene(t)
	v := s.save("first", "second")
	s.loseRetag(v[0])
	var seen [2]record.Tags
	read := func(tags *record.Tags) func(*session) error {
		return func(c *session) error {
			file, err := c.Read(object.Read{Bucket: "b", Key: "k", Version: v[0]})
			if err == nil {
				*tags = file.Meta.Tags()
			}
			return err
		}
	}
	rowReads := func(p *world.Packet) bool {
		return queries().from(s.other)(p) && record.IsRow(p.Request.Query.Key.Name)
	}
	unheard := func(p *world.Packet) bool { return p.To == s.a.name && p.From != s.other.name }
	s.block(scans(), rowReads, unheard, commits().from(s.n))
	s.on(s.other, func(c *session) { succeeds(t, read(&seen[0])(c)) })
	s.Run(100 * ms)
	end := s.begin(removing(v[1]))
	s.block(scans(), queries().from(s.other).to(s.c), commits().from(s.n))
	s.Run(100 * ms)
	succeeds(t, end())
	s.Run(aWhile)
	s.do(t, s.other, read(&seen[1]))
	if seen[0] != "" && seen[1] == "" {
		t.Errorf("a reader has seen the tags %q, which have gone again", seen[0])
	}
}

// The first call's head reaches one owner. A save's round makes it win, and the second call replaces its tags.
func TestARetagThatItsRivalHelpsToWinSucceeds(t *testing.T) {
	s := newVersionScene(t)
	old := s.save("old", "new")[0]
	lone := commits().from(s.n).notTo(s.a)
	s.block(scans(), lone)
	end := s.begin(tagging(old, "by=first"))
	s.block(scans(), lone, queries().from(s.n), queries().to(s.c))
	s.save("newer")
	s.block(scans(), lone, queries().from(s.n), queries().to(s.a)) // so that c too refuses the first commit
	s.do(t, s.other, tagging(old, "by=second"))
	succeeds(t, end())
	s.expectTags(old, "old", "by=second")
}

// No owner gets the first call's head, but its server cannot know that.
func TestARetagThatLosesToAnotherLearnsItsOutcome(t *testing.T) {
	s := newVersionScene(t)
	old := s.save("old", "new")[0]
	s.block(commits().from(s.n))
	end := s.begin(tagging(old, "by=first"))
	s.do(t, s.other, tagging(old, "by=second"))
	succeeds(t, end())
	s.expectTags(old, "old", "by=second")
}

// The abandoned call's round comes after the other's, and its commit first.
func TestARetagHidesBeneathNoAbandonedOne(t *testing.T) {
	s := newVersionScene(t)
	old, held := s.save("old", "new")[0], roundsBeginning().from(s.other)
	s.block(held)
	s.on(s.other, func(c *session) { _ = tagging(old, "by=abandoned")(c) })
	s.Run(2 * coord.Prompt)
	s.block(held, commits().from(s.n))
	end := s.begin(tagging(old, "by=later"))
	s.block(commits().from(s.n))
	s.Run(time.Second)
	err := end()
	if !errors.Is(err, coord.ErrIndeterminate) {
		succeeds(t, err)
		s.expectTags(old, "old", "by=later")
	}
	known.Bug(t, err)
}

func TestACopyOfAnOldNullVersionUndoesNoChangeOfItsTags(t *testing.T) {
	s, null := newVersionScene(t), record.VersionRef{Null: true}
	s.setMode(record.Suspended)
	s.save("null")
	s.setMode(record.Enabled)
	s.save("current")
	s.setMode(record.Suspended)
	untagged := func(row *record.Record) error {
		if row.Meta.Tags() != "" {
			return object.ErrPrecondition
		}
		return nil
	}
	s.block(roundsBeginning().from(s.n))
	end := s.begin(writeK(object.Write{If: ifAnything, IfNull: untagged}))
	s.do(t, s.other, tagging(null, "keep=yes"))
	if err := end(); !errors.Is(err, object.ErrPrecondition) {
		t.Errorf("the copy ends with %v", err)
	}
	s.expectTags(null, "null", "keep=yes")
}
