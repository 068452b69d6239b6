package config

import (
	"testing"

	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
)

func TestAConfigKnowsItsRemovalsOnlyIfItHasRecordedThemAll(t *testing.T) {
	create := func(name string, restoring bool) NewBucket {
		return NewBucket{Name: name, Owners: Owners{1, 2, 3}, Restoring: restoring}
	}
	for _, founded := range []format.Level{FoundedFormat, FoundedFormat - 1} {
		var err error
		c := new(Config)
		for _, d := range []Delta{
			{Format: founded, Boots: []Boot{{Name: "s1"}, {Name: "s2"}, {Name: "s3"}}},
			{CreateBuckets: []NewBucket{create("remade", false), create("restored", false)}},
			{DeleteBuckets: []record.BucketID{1, 2}},
			{CreateBuckets: []NewBucket{create("remade", false), create("restored", true)}},
		} {
			if c, _, err = c.Apply(d.Encode()); err != nil {
				t.Fatal(err)
			}
		}
		if c, err = Decode(c.Encode()); err != nil {
			t.Fatal(err)
		}
		if want := founded == FoundedFormat; c.HasRemoved(WholeBucket, "remade") != want || c.KnowsEveryRemoval() != want || c.HasRemoved(WholeBucket, "restored") {
			t.Errorf("a cluster that was founded in format %d remembers %d removals", founded, c.removed.Len())
		}
	}
}

func TestAFormerStandbyDoesNotKnowWhatItsSourceHadRemoved(t *testing.T) {
	var err error
	c := new(Config)
	for _, d := range []Delta{
		{Format: format.Six, Boots: []Boot{{Name: "s1"}, {Name: "s2"}, {Name: "s3"}}},
		{Site: &SiteChange{Standby: true}},
		{Site: &SiteChange{}},
		{CreateBuckets: []NewBucket{{Name: "revived", Owners: Owners{1, 2, 3}, Restoring: true}}},
	} {
		if c, _, err = c.Apply(d.Encode()); err != nil {
			t.Fatal(err)
		}
	}
	if c.KnowsEveryRemoval() || !c.HasRemoved(ItsPolicy, "revived") || !c.HasRemoved(ItsLifecycle, "revived") {
		t.Error("an import could bring back what the other site had removed")
	}
}

func TestARemovalOutlastsARestoreOfFormat5(t *testing.T) {
	var err error
	c, owners := new(Config), Owners{1, 2, 3}
	apply := func(d Delta) {
		if c, _, err = c.Apply(d.Encode()); err != nil {
			t.Fatal(err)
		}
	}
	apply(Delta{Format: format.Five, Boots: []Boot{{Name: "s1"}, {Name: "s2"}, {Name: "s3"}}})
	apply(Delta{CreateBuckets: []NewBucket{{Name: "ink", Owners: owners}, {Name: "paper", Owners: owners}}})
	for _, rules := range [][]LifecycleRule{{{}}, nil} {
		var d Delta
		d.ChangeOptions(c.BucketNamed("ink"), ItsLifecycle, func(o *Options) { o.Lifecycle = rules })
		apply(d)
	}
	if !c.HasRemoved(ItsLifecycle, "ink") {
		t.Fatal("the removal was never recorded")
	}
	apply(Delta{DeleteBuckets: []record.BucketID{1}})
	apply(Delta{CreateBuckets: []NewBucket{{Name: "ink", Owners: owners, Restoring: true}}})
	apply(Delta{Format: format.Six})
	if !c.HasRemoved(ItsLifecycle, "ink") {
		t.Error("an import would bring the rule back")
	}
	if c.HasRemoved(ItsLifecycle, "paper") {
		t.Error("a bucket that no restore has created could import no rule")
	}
}
