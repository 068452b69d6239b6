package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/server/access"
)

func TestARebootedServerServesBesideADeadOwner(t *testing.T) {
	s, a, b, c := trio(t)
	s.kill(b)
	put := s.beginPut(a, false)
	s.awaitOK("the put", put)
	s.cutPower(a)
	s.boot(a)
	s.until("the boot", a.serving)
	var broken error
	if !s.readsOnly(put, c, 2*time.Minute) {
		broken = errors.New("two owners are up with whole disks, and the route refuses")
	}
	s.boot(b)
	s.mustServe(put, c)
	known.Bug(t, broken)
}

func TestNoServerPublishesAFileOnceItsPolicyHasBeenRemoved(t *testing.T) {
	s := scripted(t, 7, time.Hour, "b")
	others := s.nonOwners()
	owners := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(others, n) })
	setPolicy := func(policy *config.Policy) {
		s.do(t, others[0], func(c *session) error {
			return c.SetOption(access.Caller{}, "b", config.ItsPolicy, config.Options{Policy: policy})
		})
	}
	publishes := func() (public bool) {
		_ = s.try(owners[0], func(c *session) error { // a refusal publishes nothing
			cfg, err := c.Recent()
			public = err == nil && cfg.BucketNamed("b").Publishes("f")
			return err
		})
		return public
	}
	setPolicy(&config.Policy{Text: "{}", Public: []string{"*"}})
	s.Run(aWhile)
	if !publishes() {
		t.Fatal("the policy makes nothing public")
	}
	s.cutApart(owners...)
	setPolicy(nil)
	var broken error
	if publishes() {
		broken = errors.New("a server behind a cut serves the file to everybody")
	}
	known.Bug(t, broken)
}
