package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// passers is more than a lineage has, and more than a page of rule V15's search.
const passers = 300

// outrun saves that many versions, and returns them as expect takes them.
func (s *versionScene) outrun() string {
	s.do(s.t, s.other, func(c *session) (err error) {
		for range passers {
			err = errors.Join(err, saving("k", "p", 1, nil)(c))
		}
		return err
	})
	return strings.Repeat("p ", passers)
}

// doubtedSave begins a save whose server is cut off once its commit has gone to some owners.
func (s *versionScene) doubtedSave(made *record.VersionRef, takers ...*node) (end func() error) {
	sent := false
	s.block(requests(func(p *world.Packet) bool {
		sent = sent || commits()(p)
		return commits().notTo(takers...)(p) || sent && queries()(p)
	}).from(s.n))
	return s.begin(saving("k", "doubted", 1, made))
}

// winningSave is a doubtedSave that repair has spread. After a write-back, owners would accept its commit.
func (s *versionScene) winningSave(made *record.VersionRef) (end func() error, version record.VersionRef) {
	end = s.doubtedSave(made, s.a)
	s.Run(3 * time.Second)
	s.do(s.t, s.other, func(c *session) error {
		head, err := c.Records.Get(coord.Named("b", "k"), false)
		version = head.Record.Version()
		return err
	})
	return end, version
}

func TestASaveInDoubtFindsItsVersionBeyondTheLineage(t *testing.T) {
	for _, removed := range []bool{false, true} {
		s, want := newVersionScene(t), "doubted first"
		s.save("first")
		var made record.VersionRef
		end, version := s.winningSave(&made)
		if removed {
			s.do(t, s.other, removing(version))
			want = "first"
		}
		want = s.outrun() + want
		succeeds(t, end())
		s.expect(want)
		if made != version {
			t.Errorf("the save has made %v, and says %v", version, made)
		}
	}
}

func TestASaveInDoubtFindsItsVersionCurrentAfterManyRemovals(t *testing.T) {
	s := newVersionScene(t)
	old := s.save(slices.Repeat([]string{"old"}, 20)...)
	end, _ := s.winningSave(nil)
	for _, v := range old {
		s.do(t, s.other, removing(v))
	}
	succeeds(t, end())
	s.expect("doubted")
}

func TestASaveThatHasLostLearnsSoBeyondTheLineage(t *testing.T) {
	s := newVersionScene(t)
	s.save("first")
	end := s.doubtedSave(nil)
	want := s.outrun() + "first"
	if err := end(); err == nil {
		want = "doubted " + want
	} else if errors.Is(err, coord.ErrIndeterminate) {
		t.Errorf("the save ends with %v", err)
	}
	s.expect(want)
}

// The owners forget the removed version after the save has read the head, and before it reads the rows.
func TestASaveWhoseVersionMayBeForgottenStaysInDoubt(t *testing.T) {
	s := newVersionScene(t)
	s.save("first")
	end, version := s.winningSave(nil)
	s.do(t, s.other, removing(version))
	want := s.outrun() + "first"
	s.block(listings().from(s.n))
	s.commandAndRun(t, coord.Patience/2, func(c *admin.Client) error {
		_, err := c.Move(api.Move{Bucket: "b", Replace: 1, In: time.Second})
		return err
	})
	if err := end(); !errors.Is(err, coord.ErrIndeterminate) {
		t.Errorf("the save ends with %v", err)
	}
	s.expect(want)
}

// A client whose first server has failed must learn from the second whether it may start again.
func TestAnotherAttemptAtAVersionedSaveTellsItsOutcome(t *testing.T) {
	for _, c := range []struct{ landed, busy bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		s := newVersionScene(t)
		s.save("first")
		var r coord.Reservation
		s.do(t, s.n, func(c *session) (err error) {
			r, err = c.Service.Reserve(access.Caller{}, "b", "k")
			return err
		})
		attempt := writeK(object.Write{Reserved: &r})
		if c.landed {
			s.do(t, s.other, attempt)
		}
		s.save("next")
		if c.busy {
			s.outrun()
		}
		err := s.begin(attempt)()
		if c.landed && err != nil || !c.landed && !errors.Is(err, coord.ErrNoAttempt) {
			t.Errorf("%+v: the attempt ends with %v", c, err)
		}
	}
}

// The save announces its ballot again under the next window, and there learns that it has won.
func TestASaveThatLearnsItsOutcomeAfterABoundaryHoldsNobodyUp(t *testing.T) {
	s := newVersionScene(t)
	s.save("first")
	end, _ := s.winningSave(nil)
	s.save("later")
	s.commandAndRun(t, 2*time.Second, func(c *admin.Client) error {
		_, err := c.Move(api.Move{Bucket: "b", Replace: 1, In: time.Second})
		return err
	})
	succeeds(t, end())
	s.do(t, s.other, func(c *session) error {
		began := s.Elapsed()
		err := saving("k", "last", 1, nil)(c)
		if took := s.Elapsed() - began; took > 100*ms {
			t.Errorf("stuck: a save takes %v", took)
		}
		return err
	})
	s.expect("last later doubted first")
}
