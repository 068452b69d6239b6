package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
)

func settingOption(what config.Removable, from config.Options) func(*session) error {
	return func(c *session) error { return c.SetOption(access.Caller{}, "b", what, from) }
}

func removePolicy(c *session) error { return settingOption(config.ItsPolicy, config.Options{})(c) }

func (s *sim) publishes(n *node) (public bool) {
	_ = s.try(n, func(c *session) error { // a refusal publishes nothing
		cfg, err := c.Recent()
		public = err == nil && cfg.BucketNamed("b").Publishes("f")
		return err
	})
	return public
}

// publish leaves every server with a config that it has just found to be recent.
func (s *sim) publish(t *testing.T) {
	policy := &config.Policy{Text: "{}", Public: []string{"*"}}
	s.do(t, s.nodes[0], settingOption(config.ItsPolicy, config.Options{Policy: policy}))
	for _, n := range s.nodes {
		if !s.publishes(n) {
			t.Fatal("the policy makes nothing public")
		}
	}
}

func TestNoServerPublishesAFileOnceItsPolicyHasBeenRemoved(t *testing.T) {
	block := config.Options{PublicBlock: &config.PublicBlock{RestrictPublicBuckets: true}}
	narrow := config.Options{Policy: &config.Policy{Text: "{ }", Public: []string{"other"}}}
	for _, withdraw := range []func(*session) error{
		removePolicy, settingOption(config.ItsPublicBlock, block), settingOption(config.ItsPolicy, narrow),
	} {
		for cutOff, limit := range []time.Duration{time.Second, 5 * time.Second, 25 * time.Second, 25 * time.Second} {
			s := scripted(t, 7, time.Hour, "b")
			others := s.nonOwners()
			owners := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(others, n) })
			s.publish(t)
			s.cutApart(owners[:cutOff]...)
			began := s.Elapsed()
			s.do(t, others[0], withdraw)
			if took := s.Elapsed() - began; took > limit {
				t.Errorf("with %d servers cut off, the call takes %v", cutOff, took)
			}
			if s.publishes(owners[0]) {
				t.Errorf("with %d servers cut off, one serves the file to everybody", cutOff)
			}
		}
	}
}

func TestAPolicysRemovalFailsUnlessMostServersConfirmIt(t *testing.T) {
	s := scripted(t, 7, time.Hour, "b")
	s.publish(t)
	caller := s.nodes[0]
	s.net.Meddle = func(p *world.Packet) {
		p.Reset = p.Reset || p.From == caller.name && p.Request.Ping != nil
	}
	for range 2 { // the repeat changes nothing
		if err := s.try(caller, removePolicy); !errors.Is(err, coord.ErrIndeterminate) {
			t.Fatalf("the call got the error %v", err)
		}
	}
	s.net.Meddle = s.meddle
	s.do(t, caller, removePolicy)
}

func TestAPolicysRemovalWaitsForNoServerThatHasBeenReplaced(t *testing.T) {
	settings := config.DefaultSettings()
	settings.ReplaceAfter = 3 * time.Second
	s := scriptedWith(t, 7, settings, "b")
	s.publish(t)
	for _, n := range s.nodes[5:] {
		s.kill(n)
		s.Run(3 * time.Minute)
	}
	began := s.Elapsed()
	s.do(t, s.nodes[0], removePolicy)
	if took := s.Elapsed() - began; took > time.Second {
		t.Errorf("the call takes %v", took)
	}
}

func TestAPolicysRemovalWaitsForNoServerThatHasBeenDrainedAndStopped(t *testing.T) {
	s := scripted(t, 6, time.Hour, "b")
	s.publish(t)
	for _, n := range s.nodes[4:] {
		succeeds(t, s.drainNow(n, 5*time.Minute))
		s.kill(n)
	}
	s.Run(time.Minute)
	began := s.Elapsed()
	s.do(t, s.nodes[0], removePolicy)
	if took := s.Elapsed() - began; took > 2*time.Second {
		t.Errorf("the call takes %v", took)
	}
}
