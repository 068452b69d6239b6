package sim

import (
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/coord"
)

// closeDelay holds back the request to close a bucket, so that a file can be saved after the deleter's first look.
const closeDelay = time.Second

func delayClosing(p *world.Packet) {
	if b := p.Request.Bucket; b != nil && b.Action == wire.CloseBucket && p.Reply == nil {
		p.Delay += closeDelay
	}
}

// deleteWithoutControl stops the control plane just as a DeleteBucket has closed the scratch bucket.
// A file that got in before must be served. If none did, writes race with the deletion, and none may be lost.
func (s *sim) deleteWithoutControl() {
	scratch, deleter := s.keys[s.files:], s.coordinator(nil)
	if len(scratch) == 0 {
		s.drill()
		return
	}
	p := &prober{sim: s, limit: refusalLimit}
	for _, k := range scratch {
		p.update(k, true, false, func() {})
	}
	p.finish()

	closed := func() bool {
		b := s.config.BucketNamed(scratchBucket)
		return b != nil && s.config.ClosedAt(b) != 0
	}
	s.net.Meddle = func(packet *world.Packet) {
		delayClosing(packet)
		s.meddle(packet)
	}
	defer func() { s.net.Meddle = s.meddle }()
	s.on(deleter, s.deleteScratch)
	s.Run(closeDelay / 2)
	saved := s.Chance(0.5)
	if saved {
		p.put(scratch[0], func() {})
		p.finish()
	}
	if !s.RunUntil(4*closeDelay, closed) {
		return // on slow disks, the deleter's first look may have seen the file
	}
	s.Run(s.UpTo(5 * ms))
	restart := s.stopLedger()

	if saved {
		p.everyKey(p.read)
		p.everyKey(p.put) // no deletes: an emptied bucket may rightly be condemned
		p.everyKey(p.read)
		s.reachIf(closedServed, closed())
		return
	}
	s.After(s.Between(time.Second, 4*time.Second), restart)
	if s.Chance(0.5) {
		p.faulty = deleter
		s.After(s.Between(time.Second, 4*time.Second), s.pause(deleter.process))
	}
	p.limit = restartLimit
	for _, k := range scratch {
		p.put(k, func() {})
	}
	p.finish()
	s.Run(drillLength)
}

// deleteScratch tells the history that the bucket was empty, if it could be deleted.
func (s *sim) deleteScratch(co *session) {
	began := s.clock()
	err := co.DeleteBucket(scratchBucket)
	s.Logf("delete bucket %s: %v", scratchBucket, err)
	if err == nil {
		s.listed(scratchBucket, coord.Selection{}, coord.Page{Last: true}, began)
	}
}
