package sim

import (
	"io"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/wire"
)

const diskRetired Mark = "disk retired"

// ExpectedOfRetiring returns the marks that a few seeds of RunRetiring must reach between them.
func ExpectedOfRetiring() []Mark { return []Mark{diskRetired, diskLate} }

// RunRetiring is RunDisks while an operator drains further disks, and puts empty ones in their place.
func RunRetiring(seed uint64, trace io.Writer) Result {
	return run(seed, trace, drawDiskProfile, func(s *sim) []func() {
		storm := func() {
			s.storming = true
			s.repeat(world.Pick(s.World, 300*ms, time.Second), s.retireDisk)
			s.storm()
		}
		return []func(){s.begin, storm, s.outlastOneFault, s.recover}
	})
}

// retireDisk asks a server to empty a further disk, or calls that off. It destroys the disk the moment that it may.
func (s *sim) retireDisk() {
	n := world.Pick(s.World, s.nodes...)
	i, process, begin := s.IntN(len(n.bays)), n.process, s.Chance(0.9)
	order := &wire.Retire{Dir: n.diskName(1 + i), Begin: begin, Undo: !begin}
	s.Logf("%+v", *order)
	s.net.From(s.outside).Send(n.name, &wire.Request{Retire: order}, time.Second, func(reply *wire.Reply, err error) {
		if err != nil || reply.Status != wire.OK || reply.Disk != nil {
			return
		}
		s.during(0, func() {
			if n.process != process || !n.up() {
				return // a fault may have put another disk there
			}
			s.Logf("%s is retired, and is replaced", order.Dir)
			s.reach(diskRetired)
			s.kill(n)
			s.replaceBay(n, n.bays[i], diskEmptied)
			s.boot(n)
		})
	})
}
