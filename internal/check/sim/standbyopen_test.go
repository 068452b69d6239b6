package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/sys/env"
)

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

// Saves of one key share their rounds, but a worker writes that key's versions one after another.
func TestAStandbyKeepsUpWithABusyKey(t *testing.T) {
	var broken error
	scriptTwoSites(t, true, func(s twoSites) {
		began := s.Elapsed()
		env.Each(s.outside, make([]struct{}, 256), 32, func(struct{}) { s.put() })
		saving := s.Elapsed() - began
		s.must(s.copyNow())
		if copying := s.Elapsed() - began - saving; copying > saving {
			broken = fmt.Errorf("versions that were saved in %v took %v to copy", saving, copying)
		}
		s.mustAgree()
	})
	known.Bug(t, broken)
}
