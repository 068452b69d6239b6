package sim

import (
	"cmp"
	"errors"
	"testing"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/sys/env"
)

func (s *sim) syncEverywhereIn(d time.Duration) {
	for _, n := range s.nodes {
		n.disk.SetSyncTime(d)
	}
}

// The saves of a versioned key take their syncs in turn.
func TestAVersionedKeyKeepsUpOnSlowDisks(t *testing.T) {
	fiveASecond := func(s *versionScene) (refusal error) {
		const saves = 40
		s.save("first")
		s.syncEverywhereIn(500 * ms)
		ended := 0
		for i := range saves {
			n := s.nodes[i%len(s.nodes)]
			caller := s.arrive(n, nil)
			s.on(n, func(c *session) {
				err := writeK(object.Write{})(c.For(caller))
				refusal, ended = cmp.Or(refusal, err), ended+1
			})
			s.Run(200 * ms)
		}
		s.syncEverywhereIn(ms)
		s.awaitOrFail(t, "the last save", func() bool { return ended == saves })
		return refusal
	}
	succeeds(t, fiveASecond(newUnversionedScene(t)))
	succeeds(t, fiveASecond(newVersionScene(t)))
}

// failsOverAfter is well within the second in which a gateway can start a write again.
const failsOverAfter = 400 * ms

// modelGateway sends each request to one server, and again to the next once it has failed over.
type modelGateway struct {
	*versionScene
	server *node
}

func (g *modelGateway) send(request func(*session) error) error {
	answers := env.NewMailbox[error](g.outside)
	for asked := (*node)(nil); ; {
		if asked != g.server {
			asked = g.server
			g.on(asked, func(c *session) { answers.Put(request(c)) })
		}
		if answer, ok := answers.Take(50 * ms); ok {
			return answer
		}
	}
}

// write follows rule P1. After two reservations have expired, or one has come late, the write goes with its date.
func (g *modelGateway) write(call func(*coord.Reservation) func(*session) error) error {
	caller := g.arrive(g.other, nil)
	for range 2 {
		var r coord.Reservation
		if err := g.send(func(c *session) (err error) { r, err = c.Reserve("b", "k"); return err }); err != nil {
			return err
		}
		if !extension.InTime(caller.Waited()) {
			break
		}
		if err := g.send(call(&r)); !errors.Is(err, coord.ErrReservationExpired) {
			return err
		}
	}
	return g.send(func(c *session) error { return call(nil)(c.For(caller)) })
}

func reservedSave(r *coord.Reservation) func(*session) error {
	return writeK(object.Write{Reserved: r})
}

// pauseUnderTwelveClients pauses the owner that has all their calls, after a time. It returns the calls' errors.
func pauseUnderTwelveClients(t *testing.T, after, failover time.Duration) (failures []error) {
	s := newVersionScene(t)
	s.save("first")
	s.syncEverywhereIn(5 * ms)
	g, busy, clients := &modelGateway{s, s.a}, true, 12
	for range clients {
		s.outside.Go(func() {
			for ; busy; env.Sleep(s.outside, 10*ms) {
				if err := g.write(reservedSave); err != nil {
					failures = append(failures, err)
				}
			}
			clients--
		})
	}
	s.Run(after)
	succeeds(t, errors.Join(failures...))
	s.a.process.Pause()
	s.Run(failover)
	g.server = s.b
	s.Run(2 * time.Second)
	busy = false
	s.awaitOrFail(t, "the last calls", func() bool { return clients == 0 })
	return failures
}

// The paused server has an attempt of each call in line. The test tries ten instants of the pause.
func TestABusyVersionedKeyRefusesNoSaveWhenAnOwnerPauses(t *testing.T) {
	for after := 300 * ms; after < 370*ms; after += 7 * ms {
		for _, err := range pauseUnderTwelveClients(t, after, failsOverAfter) {
			t.Errorf("with a pause after %v, a save ends with %v", after, err)
		}
	}
}

// An overloaded gateway takes longer to fail over than a save is in time.
func TestABusyVersionedKeyRefusesNoSaveWhenAFailoverIsSlow(t *testing.T) {
	var refusal error
	for after := 300 * ms; after < 370*ms && refusal == nil; after += 7 * ms {
		refusal = errors.Join(pauseUnderTwelveClients(t, after, coord.Lenient+100*ms)...)
	}
	known.Bug(t, only(t, coord.ErrLate, refusal))
}

// pauseUnderSomeRiders pauses an owner that has eight of twenty clients' calls, which fail over promptly. It returns the calls' errors.
func pauseUnderSomeRiders(t *testing.T, after time.Duration) (failures []error) {
	s := newVersionScene(t)
	s.save("first")
	s.syncEverywhereIn(2 * ms)
	gateways, busy, clients := make([]modelGateway, 20), true, 20
	for i := range gateways {
		g := &gateways[i]
		*g = modelGateway{s, []*node{s.b, s.other}[i%2]}
		if i < 8 {
			g.server = s.a
		}
		s.outside.Go(func() {
			for ; busy; env.Sleep(s.outside, time.Duration(1+i%7)*ms) {
				if err := g.write(reservedSave); err != nil {
					failures = append(failures, err)
				}
			}
			clients--
		})
	}
	s.Run(after)
	succeeds(t, errors.Join(failures...))
	s.a.process.Pause()
	s.Run(60 * ms)
	for i := range 8 {
		gateways[i].server = s.b
	}
	s.Run(500 * ms)
	busy = false
	s.awaitOrFail(t, "the last calls", func() bool { return clients == 0 })
	return failures
}

// The paused server's riders (rule V20) stay in line between live attempts. They must not cost a turn each.
func TestABusyVersionedKeyRefusesNoSaveWhenItsRidersServerPauses(t *testing.T) {
	for after := 129 * ms; after < 137*ms; after += ms {
		for _, err := range pauseUnderSomeRiders(t, after) {
			t.Errorf("with a pause after %v, a save ends with %v", after, err)
		}
	}
}

func TestABurstOfSavesKeepsItsOrder(t *testing.T) {
	s, left := newVersionScene(t), 400
	s.save("first")
	s.syncEverywhereIn(3 * ms)
	var refusal error
	for i := range left {
		s.on(s.nodes[i%len(s.nodes)], func(c *session) {
			err := writeK(object.Write{})(c)
			refusal, left = cmp.Or(refusal, err), left-1
		})
		s.Run(ms / 10)
	}
	s.awaitOrFail(t, "the last save", func() bool { return left == 0 })
	succeeds(t, refusal)
}

func TestAReservationThatCommitsNothingHoldsNoSaveUp(t *testing.T) {
	s := newVersionScene(t)
	for name, call := range map[string]func(*session, *coord.Reservation) error{
		"the removal of no version": func(c *session, r *coord.Reservation) error {
			null := object.Removal{Bucket: "b", Key: "k", Version: record.VersionRef{Null: true}, Reserved: r}
			_, err := c.RemoveVersion(access.Caller{}, null)
			return err
		},
		"a refused PUT": func(c *session, r *coord.Reservation) error {
			staged, err := c.Stage(object.Write{Bucket: "b", Key: "k", Reserved: r})
			if err == nil {
				staged.Close()
			}
			return err
		},
	} {
		s.do(t, s.n, func(c *session) error {
			r, err := c.Reserve("b", "k")
			return cmp.Or(err, call(c, &r))
		})
		s.do(t, s.other, func(c *session) error {
			began := s.Elapsed()
			err := writeK(object.Write{})(c)
			if took := s.Elapsed() - began; took > 100*ms {
				t.Errorf("after %s, a save takes %v", name, took)
			}
			return err
		})
	}
}

func TestAPlaceInLineThatIsTakenLateUndoesNothing(t *testing.T) {
	s := newVersionScene(t)
	s.save("first")
	s.do(t, s.other, func(c *session) error { _, err := c.Reserve("b", "k"); return err })
	s.block(func(p *world.Packet) bool {
		return queries().from(s.n)(p) && p.Request.Query.Intent == wire.Propose
	})
	end := s.begin(func(c *session) error {
		records, asked := *c.Records, s.Elapsed()
		records.Now = func() time.Time { // it jumps after the first bid, so that the next ballot is above the later save's
			return c.Records.Now().Add(min(1e6*(s.Elapsed()-asked), time.Minute))
		}
		_, err := records.Put(coord.Named("b", "k"), coord.Write{Place: coord.NewPlace("k", func() time.Duration { return s.Elapsed() - asked })})
		return err
	})
	s.Run(2 * coord.Prompt)
	s.save("later")
	_ = end() // its client has left
	s.expect("later first")
}

// Clients that time out send their saves again. If each that has left still cost a sync, the line would only grow.
func TestSavesWhoseClientsHaveLeftHoldNobodyUp(t *testing.T) {
	const sync = 250 * ms
	s, left := newVersionScene(t), false
	s.save("first")
	s.syncEverywhereIn(sync)
	for i := range 40 {
		n := s.nodes[i%len(s.nodes)]
		caller := s.arrive(n, nil)
		s.on(n, func(c *session) { _ = writeK(object.Write{Abandoned: func() bool { return left }})(c.For(caller)) })
		s.Run(10 * ms)
	}
	left = true
	began := s.Elapsed()
	err := s.try(s.other, writeK(object.Write{}))
	if took := s.Elapsed() - began; err != nil || took > 10*sync {
		t.Errorf("stuck: a save takes %v behind those whose clients have left: %v", took, err)
	}
}
