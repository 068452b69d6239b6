package config

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// wideCluster has nine servers, and a complete group of copies on the first three.
type wideCluster struct {
	*testing.T
	*Config
}

func newWideCluster(t *testing.T, d Delta) *wideCluster {
	for i := range 9 {
		d.Boots = append(d.Boots, Boot{Name: fmt.Sprint("s", i+1)})
	}
	d.CreateGroups = []NewGroup{{Holders: []ServerID{1, 2, 3}}}
	c := &wideCluster{t, &Config{}}
	c.must(d)
	return c
}

func (c *wideCluster) change(d Delta) error {
	next, _, err := c.Apply(d.Encode())
	if err == nil {
		c.Config, err = Decode(next.Encode())
	}
	return err
}

func (c *wideCluster) must(d Delta) *Group {
	c.Helper()
	if err := c.change(d); err != nil {
		c.Fatal(err)
	}
	return c.Group(1)
}

func widen(k, m int, holders ...ServerID) Delta {
	return Delta{WidenGroups: []Widening{{1, NewCode(k, m), holders}}}
}

func moveSlot(slot int, to ServerID) Delta { return Delta{MoveSlots: []SlotMove{{1, slot, to}}} }

func TestAWideGroupRemembersWhoHeldWhichSlot(t *testing.T) {
	c := newWideCluster(t, Delta{Format: 3})
	if g := c.must(widen(3, 3, 4, 5, 6)); g.IsComplete() || g.Row(1) != (Owners{4, 5, 6}) {
		t.Fatalf("widening must begin an epoch: %+v", g)
	}
	c.must(moveSlot(3, 1))
	c.must(moveSlot(0, 7))
	g := c.must(moveSlot(4, 1))
	if g.SlotsOf(1) != 0b011000 || g.SlotsHeld(1) != 0b011001 || g.SlotsHeld(4) != 0b001000 || g.SlotsHeld(8) != 0 ||
		!slices.Equal(slices.Collect(g.SlotsHeld(1).All()), []int{0, 3, 4}) || !slices.Equal(g.Members(), []ServerID{7, 2, 3, 1, 6, 4, 5}) {
		t.Fatalf("the past slots are forgotten: %+v", g)
	}
	if g = c.must(Delta{CompleteGroups: []GroupEpoch{{1, g.Epoch}}}); g.SlotsHeld(1) != 0b011000 || g.HasMember(4) {
		t.Fatalf("the past slots outlast a complete epoch: %+v", g)
	}
}

func TestAWideGroupSurvivesOneSlotForCopiesAndMSlotsInAll(t *testing.T) {
	c := newWideCluster(t, Delta{Format: 3})
	c.must(widen(3, 3, 4, 5, 5))
	c.must(moveSlot(0, 7))
	g := c.must(moveSlot(1, 8))
	for _, lost := range [][]ServerID{{1}, {1, 7}, {1, 7, 5}, {4, 5}, {2, 8, 4}} {
		if !g.Survives(lost) {
			t.Errorf("it cannot do without %v", lost)
		}
	}
	for _, lost := range [][]ServerID{{1, 2}, {7, 2}, {3, 8}, {3, 4, 5}} {
		if g.Survives(lost) {
			t.Errorf("it would do without %v", lost)
		}
	}
}

func TestAGroupWidensOnceAndKeepsItsCopiesOnThreeServers(t *testing.T) {
	refused := func(c *wideCluster, d Delta, why string) {
		t.Helper()
		if err := c.change(d); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("%+v%+v: got %v, want %q", d.WidenGroups, d.MoveSlots, err, why)
		}
	}
	refused(newWideCluster(t, Delta{Format: 2}), widen(3, 3, 4, 5, 6), "older format")
	c := newWideCluster(t, Delta{Format: 3})
	refused(c, widen(3, 3, 4, 5), "a slot for each")
	refused(c, widen(5, 1, 4, 5, 6), "loss of a zone")
	g := c.must(moveSlot(0, 7))
	refused(c, widen(3, 3, 4, 5, 6), "only a complete group")
	c.must(Delta{CompleteGroups: []GroupEpoch{{1, g.Epoch}}})
	g = c.must(widen(3, 3, 4, 5, 6))
	c.must(Delta{CompleteGroups: []GroupEpoch{{1, g.Epoch}}})
	refused(c, widen(5, 4, 1, 8, 9), "group of copies")
	refused(c, moveSlot(0, 2), "three distinct")
}

func TestTheCodeSetting(t *testing.T) {
	for typed, shown := range map[string]string{"Auto": "auto", "none": "none", "6+3": "6+3", "3 + 2": "3+2", "12+6": "12+6"} {
		o, err := ParseOverrides([]string{"code=" + typed})
		if got := o.On(Settings{}).Named(); err != nil || got["code"] != shown || got["code-after"] != "1h0m0s" {
			t.Errorf("code=%s gives %v and %v", typed, got, err)
		}
	}
	for typed, why := range map[string]string{
		"7+2": "holds 3 of its 9 shards, and it can spare 2", "5+2": "loss of a zone", "4+0": "loss of a zone", "2+1": "two servers",
		"1+3": "2 data shards", "20+10": "at most 18", "0+1": "such as 6+3", "6": "such as 6+3", "-6+3": "such as 6+3", "": "such as 6+3",
	} {
		if _, err := ParseOverrides([]string{"code=" + typed}); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("code=%s: got %v, want %q", typed, err, why)
		}
	}
}

func TestCodingBeginsOnlyWhereShardsAreAsSafeAsCopies(t *testing.T) {
	settings := Settings{RenewEvery: DefaultSettings().RenewEvery, Code: AutoCode}
	c := newWideCluster(t, Delta{Format: 3, Settings: &settings})
	want := func(d Delta, codes bool) {
		t.Helper()
		if g := c.must(d); c.Codes(g) != codes {
			t.Fatalf("%+v: want Codes to be %v", g, codes)
		}
	}
	want(Delta{}, false)
	want(widen(4, 2, 4, 5, 6), true) // there is no zone to lose
	var boots []Boot
	for s := range c.Servers() {
		boots = append(boots, Boot{Name: s.Name, Zone: fmt.Sprint("z", s.ID%3), Intact: true})
	}
	want(Delta{Boots: boots}, true)
	want(moveSlot(3, 8), false) // three in one zone
	want(moveSlot(3, 1), false) // two on one server
	want(moveSlot(3, 7), true)
	settings.Code = NoCode
	want(Delta{Settings: &settings}, false)
}

// Copies would be on two hosts, and outlive either.
func TestNothingIsCodedWhileOneHostHasMoreShardsThanTheCodeCanSpare(t *testing.T) {
	settings := Settings{RenewEvery: DefaultSettings().RenewEvery, Code: AutoCode}
	c := newWideCluster(t, Delta{Format: 3, Settings: &settings})
	c.must(widen(4, 2, 4, 5, 6))
	for hosts, codes := range map[int]bool{1: true, 2: false, 3: true} {
		var boots []Boot
		for s := range c.Servers() {
			boots = append(boots, Boot{Name: s.Name, Address: fmt.Sprintf("m%d:%d", int(s.ID)%hosts, 7000+s.ID), Intact: true})
		}
		if g := c.must(Delta{Boots: boots}); c.Codes(g) != codes {
			t.Errorf("on %d hosts: want Codes to be %v", hosts, codes)
		}
	}
}
