package config

import (
	"reflect"
	"strings"
	"testing"

	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
)

func TestChangesOfOptionsAddUpInEitherFormat(t *testing.T) {
	for _, level := range []format.Level{format.Five - 1, format.Five} {
		c := apply(t, new(Config), Delta{
			Format: level, Boots: []Boot{{Name: "s1"}, {Name: "s2"}, {Name: "s3"}},
			CreateBuckets: []NewBucket{{Name: "a", Owners: Owners{1, 2, 3}, Restoring: true}, {Name: "b", Owners: Owners{1, 2, 3}}},
		})
		want := Options{Quota: Quota{Bytes: 1, Files: 2}, CORS: []CORSRule{{ID: "rule"}}}
		var d Delta
		d.ChangeOptions(c.Bucket(1), ItsQuota, func(o *Options) { o.Quota.Bytes = 1 })
		d.ChangeOptions(c.Bucket(1), ItsCORS, func(o *Options) { o.CORS = want.CORS })
		d.ChangeOptions(c.Bucket(2), ItsCORS, func(o *Options) { o.CORS = nil })
		d.ChangeOptions(c.Bucket(1), NotExported, func(o *Options) { o.Restoring = false })
		d.ChangeOptions(c.Bucket(1), ItsQuota, func(o *Options) { o.Quota.Files = 2 })
		if level < format.Five { // as that format stored it
			d = Delta{Quotas: []QuotaChange{{1, want.Quota}}, CORS: []CORSChange{{1, want.CORS}, {2, nil}}, EndRestores: []record.BucketID{1}}
		}
		c = apply(t, c, d)
		if got := c.Bucket(1).Options; !reflect.DeepEqual(got, want) {
			t.Errorf("in format %d the options are %+v", level, got)
		}
		if !c.HasRemoved(ItsCORS, "b") || c.HasRemoved(ItsQuota, "b") || c.HasRemoved(ItsCORS, "a") {
			t.Errorf("in format %d the config remembers other removals than that of b's rules", level)
		}
	}
}

func TestAChangeOfAllOptionsWaitsForFormat5(t *testing.T) {
	c := apply(t, apply(t, new(Config), Delta{Format: format.Five - 1}), history()...)
	if _, _, err := c.Apply((&Delta{Options: []OptionsChange{{Bucket: 1}}}).Encode()); err == nil {
		t.Error("a change is accepted that 0.4.0 would skip")
	}
}

func TestALimitNeedsFormat7(t *testing.T) {
	c := apply(t, new(Config), Delta{Format: format.Six, Boots: []Boot{{Name: "s1"}, {Name: "s2"}, {Name: "s3"}}})
	c = apply(t, c, Delta{CreateBuckets: []NewBucket{{Name: "ink", Owners: Owners{1, 2, 3}}}})
	var d Delta
	d.ChangeOptions(c.Bucket(1), ItsLimit, func(o *Options) { o.Limit.Calls = 5 })
	if _, _, err := c.Apply(d.Encode()); err == nil || !strings.Contains(err.Error(), "limits need format 7") {
		t.Errorf("in format 6: %v", err)
	}
	if got := apply(t, c, Delta{Format: format.Seven}, d).Bucket(1).Limit; got.Calls != 5 {
		t.Errorf("in format 7 the limit is %+v", got)
	}
}
