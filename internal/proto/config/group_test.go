package config

import (
	"slices"
	"testing"
)

func TestAGroupKeepsItsFormerHoldersUntilItsLatestEpochCompletes(t *testing.T) {
	c := &Config{}
	change := func(d Delta) error {
		next, _, err := c.Apply(d.Encode())
		if err == nil {
			c, err = Decode(next.Encode())
		}
		return err
	}
	want := func(d Delta, complete bool, members, givenUp []ServerID) {
		t.Helper()
		if err := change(d); err != nil {
			t.Fatal(err)
		}
		if g := c.Group(1); g.IsComplete() != complete || !slices.Equal(g.Members(), members) || !slices.Equal(g.GivenUp, givenUp) {
			t.Fatalf("after %+v the group is %+v", d, g)
		}
	}
	boots := []Boot{{Name: "s1"}, {Name: "s2"}, {Name: "s3"}, {Name: "s4"}, {Name: "s5"}}
	want(Delta{Boots: boots, CreateGroups: []NewGroup{{Holders: []ServerID{1, 2, 3}}}}, true, []ServerID{1, 2, 3}, nil)
	want(Delta{Boots: boots[3:]}, true, []ServerID{1, 2, 3}, nil)
	want(Delta{Boots: boots[:1]}, false, []ServerID{1, 2, 3}, nil)
	earlier := c.Group(1).Epoch
	want(Delta{MoveSlots: []SlotMove{{Group: 1, Slot: 0, To: 4}}, GiveUpMembers: []GroupMember{{1, 1}}}, false, []ServerID{4, 2, 3, 1}, []ServerID{1})
	want(Delta{MoveSlots: []SlotMove{{Group: 1, Slot: 1, To: 1}}}, false, []ServerID{4, 1, 3, 2}, nil)
	if change(Delta{CompleteGroups: []GroupEpoch{{1, earlier}}}) == nil {
		t.Fatal("an epoch completed that is not the latest")
	}
	want(Delta{CompleteGroups: []GroupEpoch{{1, c.Group(1).Epoch}}}, true, []ServerID{4, 1, 3}, nil)
}
