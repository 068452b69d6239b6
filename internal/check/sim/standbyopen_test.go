package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/sys/env"
)

// The head that carries the tags reaches only its own server, and loses to a save. Its row is repaired later.
func TestTagsWhoseHeadHasLostReachTheStandby(t *testing.T) {
	var broken error
	scriptTwoSites(t, true, func(s twoSites) {
		old, _ := s.put(), s.put()
		s.must(s.copyNow())
		var lone *node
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
		s.put()
		s.from.boot(lone)
		env.Sleep(s.outside, 20*time.Second)
		s.must(s.copyNow())
		s.resync()
		tagsAt := func(site *sim) record.Tags {
			file, err := at(site, func(n *node) (*object.File, error) { return n.coord.Service.Read(asWorker(), old) })
			if err != nil {
				s.Fail(err)
				return ""
			}
			return file.Meta.Tags()
		}
		if source, copied := tagsAt(s.from), tagsAt(s.to); source != copied {
			broken = fmt.Errorf("the source shows the tags %q, and the standby %q", source, copied)
		}
	})
	known.Bug(t, broken)
}

func TestAComparisonEndsWhileAServerOfTheStandbyIsDown(t *testing.T) {
	broken := errors.New("the comparison has not ended after two minutes")
	scriptTwoSites(t, false, func(s twoSites) {
		s.put()
		s.to.kill(s.to.nodes[0])
		s.outside.Go(func() {
			s.insist(func() error { _, err := s.differences(); return err })
			broken = nil
		})
		env.Sleep(s.outside, 2*time.Minute)
	})
	known.Bug(t, broken)
}

func TestARouteWithGapsIsResolvedDuringALoan(t *testing.T) {
	s := newFeedScript(t)
	a, b, c := s.owners()
	s.keepShortLogs(a, b, c)
	s.consumer.fromNow = true
	s.pass()
	s.put()
	s.trim(a, b, c)
	s.standInFor(a)
	var broken error
	for range 12 {
		s.wait(10 * time.Second)
		if s.pass().Behind == 0 {
			broken = nil
			break
		}
		broken = errors.New("the route is still behind after two minutes")
	}
	known.Bug(t, broken)
}

func TestAVersionThatWasRemovedJustBeforeAPowerCutNeedsNoAccept(t *testing.T) {
	var broken error
	scriptTwoSites(t, true, func(s twoSites) {
		first, _ := s.put(), s.put()
		s.must(errors.Join(s.copyNow(), s.removeVersion(s.from, first)))
		s.doubtTheSource(nil)
		if err := s.copyNow(); err != nil && strings.Contains(err.Error(), "may have lost it") {
			broken = err
		}
	})
	known.Bug(t, broken)
}
