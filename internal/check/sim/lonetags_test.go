package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/sys/env"
)

// strandTags leaves the head that carries a version's tags on its own server alone, which it returns dead.
func (s twoSites) strandTags(old object.Read) (lone *node) {
	s.from.net.Meddle = func(p *world.Packet) {
		s.from.meddle(p)
		if c := p.Request.Commit; lone == nil && c != nil && c.Record.Carried() != nil {
			lone = s.from.nodeNamed(p.From)
		}
		p.Reset = p.Reset || lone != nil && (p.From == lone.name) != (p.To == lone.name)
	}
	s.outside.Go(func() { _ = s.retag(s.from, old) })
	s.sleepUntil(func() bool { return lone != nil })
	env.Sleep(s.outside, 200*ms)
	s.from.kill(lone)
	s.from.net.Meddle = s.from.meddle
	return lone
}

// The head that carries the tags loses to another write. Its row is repaired later, when the standby has that write.
func TestTagsWhoseHeadHasLostReachTheStandby(t *testing.T) {
	for name, overtake := range map[string]func(s twoSites, other object.Read){
		"a save":           func(s twoSites, _ object.Read) { s.put() },
		"a removal":        func(s twoSites, other object.Read) { s.must(s.removeVersion(s.from, other)) },
		"a change of tags": func(s twoSites, other object.Read) { s.must(s.retag(s.from, other)) },
	} {
		t.Run(name, func(t *testing.T) {
			scriptTwoSites(t, true, func(s twoSites) {
				old, other, _ := s.put(), s.put(), s.put()
				s.must(s.copyNow())
				lone := s.strandTags(old)
				overtake(s, other)
				s.must(s.copyNow())
				s.from.boot(lone)
				env.Sleep(s.outside, 20*time.Second)
				s.resync()
				s.mustAgree()
				env.Sleep(s.outside, 20*time.Second)
				s.mustAgree() // no more heads have come
			})
		})
	}
}
