package config

import "testing"

func TestANewDiskLeavesTheMarkOfSalvagesAsItIs(t *testing.T) {
	c := new(Config)
	apply := func(d Delta) uint64 {
		var err error
		if c, _, err = c.Apply(d.Encode()); err != nil {
			t.Fatal(err)
		}
		return c.SalvageMark()
	}
	apply(Delta{Format: SalvagedAtFormat, Boots: []Boot{{Name: "s1"}, {Name: "s2"}, {Name: "s3"}}})
	apply(Delta{CreateBuckets: []NewBucket{{Name: "b", Owners: Owners{1, 2, 3}}}})
	before := apply(Delta{Boots: []Boot{{Name: "s1"}, {Name: "s2"}}})
	salvaged := apply(Delta{WriteOff: []WriteOff{{Route: 1, Window: 1}}})
	if swapped := apply(Delta{Boots: []Boot{{Name: "s1"}}}); before != 0 || salvaged == 0 || swapped != salvaged {
		t.Errorf("the mark went from %d to %d at the salvage, and to %d with a new disk", before, salvaged, swapped)
	}
}
