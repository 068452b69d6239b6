package config

import (
	"testing"

	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
)

func TestASalvageOfGroupsAloneIsABreak(t *testing.T) {
	salvaged := func(level format.Level) *Config {
		boots := []Boot{{Name: "s1"}, {Name: "s2"}, {Name: "s3"}}
		c := apply(t, new(Config), Delta{Format: level, Boots: boots, CreateGroups: []NewGroup{{Holders: []ServerID{1, 2, 3}}}})
		return apply(t, apply(t, c, Delta{Boots: boots}), Delta{SalvageGroups: []record.GroupID{1}})
	}
	if c := salvaged(format.Six); c.BreakAfter(c.Version-1) != Broken || c.BreakAfter(c.Version) != Unbroken {
		t.Errorf("after a salvage at %d, the site is %+v", c.Version, c.Site)
	}
	old := salvaged(format.Five)
	if old.Site.BrokenAt != 0 {
		t.Error("a change of format 5 replays to another config")
	}
	if c := apply(t, old, Delta{Format: format.Six}); c.BreakAfter(old.Version) != Doubted {
		t.Error("the upgrade passes over an earlier salvage")
	}
}

func TestAnAcceptedLossOutlastsThePairing(t *testing.T) {
	c := apply(t, new(Config), Delta{Format: format.Six, Boots: []Boot{{Name: "s1"}, {Name: "s2"}, {Name: "s3"}}})
	c = apply(t, c, Delta{Site: &SiteChange{Standby: true}})
	before := c.Version
	if c.AcceptedLossAfter(0) {
		t.Error("becoming a standby counts as a loss")
	}
	c = apply(t, c, Delta{Site: &SiteChange{Standby: true, Following: Following{AcceptedAt: before + 1}}})
	for _, next := range []SiteChange{{Following: c.Site.Following}, {Standby: true}, {}} {
		if c = apply(t, c, Delta{Site: &next}); !c.AcceptedLossAfter(before) || c.AcceptedLossAfter(before+1) {
			t.Errorf("after an accept at %d, the site is %+v", before+1, c.Site)
		}
	}
}
