package sim

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/store/disk"
)

// restorable is a calm cluster with one bucket, whose floor rises every few seconds.
type restorable struct {
	*sim
	t       *testing.T
	backups map[*node]*disk.Mem
	gap     time.Duration // between the starts of restored servers
}

func newRestorable(t *testing.T, servers int) restorable {
	s := restorable{scripted(t, servers, 5*time.Second, "b"), t, map[*node]*disk.Mem{}, 3 * time.Second}
	s.do(t, s.nodes[0], putOf("b", "kept", 20<<10))
	s.do(t, s.nodes[0], putOf("b", "deleted", 20<<10))
	s.Run(time.Second)
	return s
}

func (s restorable) backUp(nodes ...*node) {
	for _, n := range nodes {
		s.backups[n] = n.disk.Clone(s.Rand)
	}
}

// restore stops the servers, and starts them one at a time: on their backups, or else on empty disks.
func (s restorable) restore(nodes ...*node) {
	for _, n := range nodes {
		s.kill(n)
	}
	for _, n := range nodes {
		if backup := s.backups[n]; backup != nil {
			s.replaceDisk(n, backup.Synced(s.Rand))
		} else {
			s.replaceDisk(n, nil)
		}
		s.boot(n)
		s.await("a boot", 10*time.Second, n.serving)
		s.Run(s.gap)
	}
}

func (s restorable) order(give func(*admin.Client) error) {
	s.t.Helper()
	err := errors.New("stuck")
	s.outside.Do(10*time.Minute, func() { err = give(s.operator()) })
	if err := errors.Join(err, s.Err()); err != nil {
		s.t.Fatal(err)
	}
}

func (s restorable) salvage() (done *api.Salvaged) {
	s.t.Helper()
	s.order(func(c *admin.Client) (err error) {
		done, err = c.Salvage(api.Salvage{Confirm: true})
		return err
	})
	s.Run(time.Minute)
	return done
}

// expect checks that a file is gone, or that three members have its blob.
func (s restorable) expect(name string, present bool) {
	s.t.Helper()
	err := s.try(s.nodes[0], getOf("b", name))
	if err != nil && !errors.Is(err, object.ErrNoSuchKey) {
		s.t.Fatalf("reading %s: %v", name, err)
	}
	for _, owner := range s.config.Route(1).Last().Owners {
		r := s.recordOf(s.node(owner).store, record.Key{Bucket: 1, Name: name})
		if r.Live != present {
			s.t.Fatalf("value: on s%d, that %s exists is %v", owner, name, r.Live)
		}
		for _, b := range r.Blobs {
			if slices.ContainsFunc(s.membersOf(b.ID), func(id config.ServerID) bool { return !s.hasPiece(s.node(id), b.ID) }) {
				s.t.Fatalf("bytes: a holder lacks the blob of %s", name)
			}
		}
	}
}

// movedSinceBackups returns a cluster whose route and blob have left every server that had them when the backups were made.
func movedSinceBackups(t *testing.T) restorable {
	s := newRestorable(t, 9)
	s.backUp(s.nodes...)
	owners := s.config.Route(1).Last().Owners
	kept := s.recordOf(s.node(owners[0]).store, record.Key{Bucket: 1, Name: "kept"})
	leaving := slices.Concat(owners[:], s.membersOf(kept.Blobs[0].ID))
	slices.Sort(leaving)
	s.do(t, s.nodes[0], putOf("b", "deleted", -1))
	for _, id := range slices.Compact(leaving) {
		s.order(func(c *admin.Client) error {
			moved, err := c.Drain(api.Drain{Server: s.node(id).name})
			if err == nil {
				_, err = c.Follow(context.Background(), moved.Plan, time.Hour, nil)
			}
			return err
		})
	}
	s.Run(20 * time.Second)
	return s
}

func TestSalvageWaitsForTheRestoredServersReports(t *testing.T) {
	s := movedSinceBackups(t)
	s.gap = 0
	until := s.Elapsed() + time.Second
	s.net.Meddle = func(p *world.Packet) { p.Lost = p.Lost || p.Request.Report != nil && s.Elapsed() < until }
	s.restore(s.nodes...)
	s.salvage()
	s.expect("kept", true)
}

func TestSalvageUsesRolledBackDisksWhereNobodySurvives(t *testing.T) {
	s := movedSinceBackups(t)
	s.restore(s.nodes...)
	s.Run(time.Minute)
	done := s.salvage()
	s.expect("kept", true)
	s.expect("deleted", true)
	if len(done.Routes) != 1 || len(done.Routes[0].RestoredFrom) != 3 {
		t.Errorf("the salvage says %+v", done.Routes)
	}
}

// When the first server starts, the config still takes the disks of the other two for whole.
func TestTheOnlyBackupIsKeptWhileTheOtherOwnersAreDown(t *testing.T) {
	s := newRestorable(t, 3)
	s.backUp(s.nodes[0])
	s.Run(time.Minute)
	s.restore(s.nodes...)
	s.salvage()
	s.expect("kept", true)
}

func TestRolledBackDisksBringNothingBackWhileAnOwnerSurvives(t *testing.T) {
	s := newRestorable(t, 3)
	s.backUp(s.nodes...)
	s.do(t, s.nodes[0], putOf("b", "deleted", -1))
	s.Run(time.Minute)
	s.restore(s.nodes[1:]...)
	s.salvage()
	s.expect("kept", true)
	s.expect("deleted", false)
}

// Only the newer backup shows that the file was deleted, by a tombstone that is older than the floor.
// The server with no backup gets the file first.
func TestATombstoneInOneBackupOutweighsTheFileInAnother(t *testing.T) {
	s := newRestorable(t, 3)
	s.do(t, s.nodes[0], putOf("b", "small", 10)) // the release of a blob would read the key, and so spread the tombstone
	s.Run(time.Second)
	s.backUp(s.nodes[0])
	s.do(t, s.nodes[0], putOf("b", "small", -1))
	s.Run(100 * ms)
	s.backUp(s.nodes[1])
	s.Run(time.Minute)
	s.restore(s.nodes...)
	s.Run(time.Minute)
	until := s.Elapsed() + 10*time.Second
	s.net.Meddle = func(p *world.Packet) {
		p.Lost = p.Lost || p.Request.Scan != nil && p.To == "s2" && p.Reply == nil && s.Elapsed() < until
	}
	s.salvage()
	s.expect("kept", true)
	s.expect("small", false)
}

// Another owner cannot pull, so the route settles only if the server does.
func TestRecordsAreNotLeftAsideOnceOthersHaveShownUp(t *testing.T) {
	s := newRestorable(t, 3)
	n := s.nodes[0]
	s.backUp(n)
	s.do(t, n, putOf("b", "deleted", -1))
	s.Run(time.Minute)
	s.net.Meddle = func(p *world.Packet) { p.Lost = p.Lost || p.Request.Scan != nil && p.Reply == nil && p.From == "s2" }
	s.restore(n)
	s.Run(10 * time.Second)
	if r := s.config.Route(1); r.Settled != r.Last().Num {
		t.Fatalf("stuck: the route has not settled\n%s", s.describeRoutes())
	}
	s.expect("kept", true)
}

// The file was replaced after the backups, and its group has been deleted since.
func TestRestoredServersReviveADeletedGroup(t *testing.T) {
	s := newRestorable(t, 6)
	s.backUp(s.nodes...)
	owners := s.config.Route(1).Last().Owners
	group := s.recordOf(s.node(owners[0]).store, record.Key{Bucket: 1, Name: "kept"}).Blobs[0].ID.Group()
	s.do(t, s.nodes[0], putOf("b", "kept", 1))
	s.do(t, s.nodes[0], putOf("b", "deleted", -1))
	s.order(func(c *admin.Client) error {
		_, err := c.Drain(api.Drain{Server: s.node(s.config.Group(group).Holders[0]).name, Order: api.Order{In: time.Hour}})
		return err
	})
	s.await("deleting the group", time.Minute, func() bool { return s.config.GroupDeleted(group) })
	s.restore(s.nodes...)
	s.Run(time.Minute)
	s.salvage()
	if s.config.GroupDeleted(group) {
		t.Fatal("bytes: the group is still deleted")
	}
	s.expect("kept", true)
}

func TestTheAuditAfterASalvageCallsNoFileLostThatARestoredServerHas(t *testing.T) {
	s := movedSinceBackups(t)
	s.restore(s.nodes...)
	until := s.Elapsed() + 10*time.Second
	s.net.Meddle = func(p *world.Packet) { p.Reset = p.Reset || p.Request.PutCopy != nil && s.Elapsed() < until }
	var found *api.Audited
	s.order(func(c *admin.Client) (err error) {
		if _, err = c.Salvage(api.Salvage{Confirm: true}); err == nil {
			found, err = c.AuditAll(nil)
		}
		return err
	})
	if found.Checked != 2 || found.Err() != nil {
		t.Errorf("verdict: the audit says %+v", *found)
	}
}

// A limit of the guarantees. Once every disk and memory that knew of a write has lost it, the cluster is as if the
// write had never been sent. The remedy is to roll back one server at a time.
func TestOnlyARollbackOfEveryServerAtOnceLosesAWriteUnnoticed(t *testing.T) {
	for name, want := range map[string]error{"together": object.ErrNoSuchKey, "one at a time": nil} {
		t.Run(name, func(t *testing.T) {
			s := restorable{scripted(t, 3, time.Hour, "b"), t, map[*node]*disk.Mem{}, time.Second}
			s.do(t, s.nodes[0], putOf("b", "kept", 10))
			s.Run(10 * time.Second)
			s.backUp(s.nodes...)
			s.do(t, s.nodes[0], putOf("b", "later", 10))
			if want != nil {
				s.restoreAfterAPowerCut(s.nodes...)
			} else {
				for _, n := range s.nodes {
					s.cutPower(n)
					s.restore(n)
					s.Run(time.Minute)
				}
			}
			s.do(t, s.nodes[0], getOf("b", "kept"))
			if err := s.try(s.nodes[0], getOf("b", "later")); !errors.Is(err, want) {
				t.Errorf("a read of the later file ends with %v, want %v", err, want)
			}
		})
	}
}
