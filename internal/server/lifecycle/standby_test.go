package lifecycle

import (
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
)

func TestAStandbyAppliesNoRule(t *testing.T) {
	for _, standby := range []bool{false, true} {
		options := config.Options{Lifecycle: []config.LifecycleRule{{Days: 1}}}
		d := config.Delta{
			Format: format.Five, Site: &config.SiteChange{Standby: standby},
			Boots:         []config.Boot{{Name: "a"}, {Name: "b"}, {Name: "c"}},
			CreateBuckets: []config.NewBucket{{Name: "x", Owners: config.Owners{1, 2, 3}}},
			Options:       []config.OptionsChange{{Bucket: 1, Options: options}},
		}
		c, _, err := new(config.Config).Apply(d.Encode())
		if err != nil {
			t.Fatal(err)
		}
		if rules := policyOf(c, 1).rules; (len(rules) == 0) != standby {
			t.Errorf("standby is %v, and the rules in force are %v", standby, rules)
		}
	}
}
