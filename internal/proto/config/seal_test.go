package config

import (
	"testing"

	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
)

func TestAGroupIsDeletedOnlyAfterASealedEpochHasCompleted(t *testing.T) {
	c, first := &Config{}, []record.GroupID{1}
	change := func(what string, allowed bool, d Delta) {
		t.Helper()
		next, _, err := c.Apply(d.Encode())
		if err == nil {
			c, err = Decode(next.Encode())
		}
		if (err == nil) != allowed {
			t.Fatalf("%s: got %v", what, err)
		}
	}
	complete := func() { change("completing", true, Delta{CompleteGroups: []GroupEpoch{{1, c.Group(1).Epoch}}}) }
	create := []NewGroup{{Holders: []ServerID{1, 2, 3}}}
	change("creating", true, Delta{
		Format: 2, Boots: []Boot{{Name: "s1", Formats: format.Spoken()}, {Name: "s2", Formats: format.Spoken()}, {Name: "s3", Formats: format.Spoken()}},
		CreateGroups: create, PutPlans: []Plan{{ID: 1, Groups: []GroupHandover{{Group: 1, From: Owners{1, 2, 3}, To: Owners{3, 2, 1}}}}},
	})
	change("sealing in format 2", false, Delta{SealGroups: first})
	change("deleting a group that is not sealed", false, Delta{DeleteGroups: first})
	change("sealing", true, Delta{Format: format.Newest, SealGroups: first})
	change("deleting before the epoch is complete", false, Delta{DeleteGroups: first})
	complete()
	change("opening", true, Delta{CloseGroups: []GroupClosing{{Group: 1}}})
	complete()
	change("deleting a group that has opened again", false, Delta{DeleteGroups: first})
	change("sealing again", true, Delta{SealGroups: first})
	complete()
	change("deleting", true, Delta{DeleteGroups: first})
	if !c.GroupDeleted(1) || c.GroupDeleted(2) || len(c.Plan(1).Groups) > 0 {
		t.Fatalf("the group is %+v, and its plan %+v", c.Group(1), c.Plan(1))
	}
	change("creating another", true, Delta{CreateGroups: create})
	if !c.GroupDeleted(1) || c.Group(2) == nil {
		t.Fatal("an id was used again")
	}
}
