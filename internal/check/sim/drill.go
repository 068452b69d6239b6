package sim

import (
	"slices"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/record"
)

// drillLength is how long clients keep asking after a drill's fault.
const drillLength = 4 * time.Second

// drill brings one fault to a healthy cluster, close to a boundary, while clients read and write every key.
func (s *sim) drill() {
	p := &prober{sim: s, limit: refusalLimit}
	boundary := s.Between(time.Second, 4*time.Second)
	at := boundary + s.UpTo(time.Second) - s.UpTo(time.Second)
	everything := s.Chance(0.15)
	if everything {
		p.limit = restartLimit
	}
	end := s.Elapsed() + at + drillLength
	for _, k := range s.keys {
		var again func()
		again = func() {
			s.After(s.Between(0, 600*ms), func() {
				if s.Elapsed() < end {
					world.Pick(s.World, p.read, p.change)(k, again)
				}
			})
		}
		p.change(k, again)
	}
	s.move(boundary)
	s.Run(at / 2)
	n := s.victim()
	s.backUp(n)
	s.Run(at - at/2)

	settles := true
	switch kind := s.IntN(10); {
	case everything:
		s.restartEverything()
	case kind == 0:
		s.killMember(s.controller())
		settles = len(s.members) > 1
	case kind == 1:
		s.stopLedger()
		settles = false
	case kind == 2:
		s.fill(n, s.someRoom())
		p.faulty = n
	case kind == 3:
		s.jump(n.process)
	case kind <= 5:
		s.cutPower(n)
		if s.Chance(0.6) {
			s.loseDisk(n)
		}
		s.After(s.UpTo(3*time.Second), func() { s.boot(n) })
	default:
		p.faulty = s.victim()
		p.slowDisk = s.disable(p.faulty)
	}
	s.Run(drillLength)
	p.finish()
	if settles {
		p.awaitSettled()
	}
}

// restartWhileFull has a full server miss writes and restart. Deletes must still reach it, or it would never get room.
func (s *sim) restartWhileFull() {
	n := s.victim()
	p := &prober{sim: s, limit: refusalLimit}
	p.everyKey(p.put)
	s.fill(n, s.tuning.Reserve/2)
	s.Run(2 * time.Second) // until the store has noticed
	p.faulty = n
	p.everyKey(p.put)
	s.kill(n)
	deleted := s.keys[1:]
	for _, k := range deleted {
		p.update(k, true, false, func() {})
	}
	p.finish()
	s.boot(n)
	s.await("deleting files from a full server", settleLimit, func() bool {
		return n.serving() && !slices.ContainsFunc(deleted, func(k *key) bool {
			return s.recordOf(n.store, record.Key{Bucket: s.bucketID(k), Name: k.Name}).Live
		})
	})
	s.reach(restartedWhileFull)
}
