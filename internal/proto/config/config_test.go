package config

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
)

// history is a valid run that uses every part of a Delta.
func history() []Delta {
	settings, first, second := DefaultSettings(), Owners{1, 2, 3}, Owners{4, 2, 3}
	return []Delta{
		{Settings: &settings, Boots: []Boot{{Name: "s1"}, {Name: "s2"}, {Name: "s3"}, {Name: "s4"}}},
		{CreateBuckets: []NewBucket{{"a", 10, first, 0, false, "", "", 0, false}, {"b", 10, first, 0, false, "", "", 0, false}, {"c", 10, first, 0, false, "", "", 0, false}}},
		{
			PutPlans: []Plan{{ID: 1, Handovers: []Handover{{record.Span{Bucket: 1, To: 1<<64 - 1}, first, second}}}, {ID: 2}},
			Plan:     []Planning{{1, Planned{Plan: 1, Start: 20, Owners: second}}, {1, Planned{Plan: 1, Start: 90, Owners: first}}},
		},
		{Unplan: []Unplanning{{1, 1, 20}}, Fix: []Fix{{Route: 1, Start: 20, Owners: second}, {Route: 2, Start: 5, Owners: first}}},
		{Settle: []Progress{{2, 2}}, AllPulled: []Progress{{2, 2}}, Complete: []Progress{{2, 2}}, ForgetPlans: []PlanID{2}},
		{Boots: []Boot{{Name: "s2", Intact: true}}, DeleteBuckets: []record.BucketID{3}},
		{Vouch: []Vouching{{Route: 1, Server: 2}}, Fix: []Fix{{Route: 2, Start: 50, Owners: second, Loan: true}}, Open: []Progress{{2, 3}}},
	}
}

func apply(t testing.TB, c *Config, deltas ...Delta) *Config {
	t.Helper()
	for _, d := range deltas {
		var err error
		if c, _, err = c.Apply(d.Encode()); err != nil {
			t.Fatal(err)
		}
	}
	return c
}

func sample(t testing.TB) *Config { return apply(t, &Config{}, history()...) }

func TestApplyLeavesOlderConfigsAloneAndResumesFromASnapshot(t *testing.T) {
	configs, encoded := []*Config{{}}, [][]byte{new(Config).Encode()}
	for _, d := range history() {
		next := apply(t, configs[len(configs)-1], d)
		configs, encoded = append(configs, next), append(encoded, next.Encode())
	}
	for v, c := range configs {
		if !bytes.Equal(c.Encode(), encoded[v]) {
			t.Errorf("version %d was changed by a later delta", v)
		}
		decoded, err := Decode(encoded[v])
		if err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(apply(t, decoded, history()[v:]...).Encode(), encoded[len(encoded)-1]) {
			t.Errorf("resuming from a snapshot of version %d gave another config", v)
		}
	}
}

func TestApplyListsEachChangedRouteOnce(t *testing.T) {
	d := Delta{Settle: []Progress{{2, 3}}, Open: []Progress{{2, 3}}, DeleteBuckets: []record.BucketID{1}}
	if _, changed, err := sample(t).Apply(d.Encode()); err != nil || !slices.Equal(changed, []RouteID{1, 2}) {
		t.Errorf("got %v, %v", changed, err)
	}
}

func TestApplyRefuses(t *testing.T) {
	for name, d := range map[string]Delta{
		"a negative setting":            {Settings: &Settings{RenewEvery: time.Hour, Grace: -1}},
		"a server with no name":         {Boots: []Boot{{}}},
		"a bucket name in use":          {CreateBuckets: []NewBucket{{"a", 0, Owners{1, 2, 3}, 0, false, "", "", 0, false}}},
		"an owner named twice":          {Fix: []Fix{{Route: 1, Owners: Owners{1, 2, 2}}}},
		"an unknown owner":              {Plan: []Planning{{1, Planned{Owners: Owners{1, 2, 5}}}}},
		"a deleted route":               {Fix: []Fix{{Route: 3, Owners: Owners{1, 2, 3}}}},
		"settling a window not fixed":   {Settle: []Progress{{1, 3}}},
		"settling backwards":            {Settle: []Progress{{2, 1}}},
		"opening a window not fixed":    {Open: []Progress{{1, 3}}},
		"all pulled before it settles":  {AllPulled: []Progress{{1, 2}}},
		"completing before all pulled":  {Settle: []Progress{{1, 2}}, Complete: []Progress{{1, 2}}},
		"completing an earlier window":  {Complete: []Progress{{2, 2}}},
		"completing a loan":             {Settle: []Progress{{2, 3}}, AllPulled: []Progress{{2, 3}}, Complete: []Progress{{2, 3}}},
		"unplanning what has been done": {Unplan: []Unplanning{{1, 1, 20}}},
		"using a plan id again":         {PutPlans: []Plan{{ID: 2}}},
		"vouching for a stranger":       {Vouch: []Vouching{{Route: 1, Server: 9}}},
	} {
		if _, _, err := sample(t).Apply(d.Encode()); err == nil {
			t.Error("accepted", name)
		}
	}
}

func TestDecodeRefuses(t *testing.T) {
	for name, spoil := range map[string]func(*Config){
		"an empty entry":               func(s *Config) { s.servers[0] = nil },
		"a gap in the servers":         func(s *Config) { s.servers[3].ID = 9 },
		"a server name used twice":     func(s *Config) { s.servers[1].Name = "s1" },
		"a boot from the future":       func(s *Config) { s.servers[0].Boot = s.Version + 1 },
		"a bucket name used twice":     func(s *Config) { s.Bucket(2).Name = "a" },
		"a route id used twice":        func(s *Config) { s.routes.edit(s).Set(9, s.Route(1)) },
		"too many earlier versions":    func(s *Config) { s.earlier.edit(s).Set(99, 1) },
		"a bucket id to be given out":  func(s *Config) { s.LastBucket = 1 },
		"a route id to be given out":   func(s *Config) { s.LastRoute = 1 },
		"a plan id to be given out":    func(s *Config) { s.LastPlan = 0 },
		"a bucket with no route":       func(s *Config) { s.routes.edit(s).Delete(1) },
		"a route with no bucket":       func(s *Config) { s.buckets.edit(s).Delete(1) },
		"hashes that no route covers":  func(s *Config) { s.Route(1).Span.To-- },
		"a route with no window":       func(s *Config) { s.Route(1).Windows = nil },
		"a gap in the windows":         func(s *Config) { s.Route(1).Windows[1].Num++ },
		"a start that falls":           func(s *Config) { s.Route(1).Windows[1].Start = 0 },
		"an unknown owner":             func(s *Config) { s.Route(1).Windows[0].Owners[0] = 9 },
		"an unknown planned owner":     func(s *Config) { s.Route(1).Planned[0].Owners[0] = 9 },
		"an unknown owner to go back":  func(s *Config) { s.Plan(1).Handovers[0].From[0] = 9 },
		"settled below the floor":      func(s *Config) { s.Route(2).Settled = 1 },
		"opened above the last window": func(s *Config) { s.Route(1).Opened = 3 },
		"a vouch for a stranger":       func(s *Config) { s.Route(1).Vouched[0].Server = 9 },
	} {
		var s Config
		if err := decode(sample(t).Encode(), &s); err != nil {
			t.Fatal(err)
		}
		spoil(&s)
		if _, err := Decode(encode(&s)); err == nil {
			t.Error("accepted", name)
		}
	}
}

func TestAVouchStopsAtALostDiskAndLapsesAtTheNextBoot(t *testing.T) {
	c := sample(t)
	expect := func(route RouteID, want Version) {
		t.Helper()
		if got := c.Since(c.Route(route), 2); got != want {
			t.Errorf("route %d: counts since %d, want %d", route, got, want)
		}
	}
	expect(1, 1)
	expect(2, 6)
	c = apply(t, c, Delta{Boots: []Boot{{Name: "s2"}}}, Delta{Boots: []Boot{{Name: "s2", Intact: true}}})
	expect(1, 9)
	c = apply(t, c, Delta{Vouch: []Vouching{{Route: 1, Server: 2}}})
	expect(1, 8)
}

func TestCurrent(t *testing.T) {
	c := sample(t)
	for _, test := range []struct {
		route        RouteID
		now          Time
		opened, want record.WindowNum
	}{{1, 0, 0, 1}, {1, 19, 0, 1}, {1, 20, 0, 2}, {1, 0, 2, 2}, {1, 0, 7, 2}, {2, 0, 0, 3}} {
		if got := c.Route(test.route).Current(test.now, test.opened).Num; got != test.want {
			t.Errorf("%+v: got window %d", test, got)
		}
	}
}

func TestOverrides(t *testing.T) {
	o, err := ParseOverrides([]string{"grace=0m", "look-back=2s", "grace=0s"})
	want := DefaultSettings()
	want.Grace, want.LookBack = 0, 2*time.Second
	if got := o.On(DefaultSettings()); err != nil || got != want {
		t.Errorf("got %+v, %v", got, err)
	}
	for bad, want := range map[string]string{
		"gracee=1s": "one of look-back", "grace": "a duration", "grace=5": "a duration", "grace=-1s": "between", "renew-every=0s": "between",
		"split-bytes=1,5GB": "a size", "grace=1m grace=0s": "two different values",
	} {
		if _, err := ParseOverrides(strings.Fields(bad)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", bad, err, want)
		}
	}
}

func TestALargeConfigIsCompressed(t *testing.T) {
	var d Delta
	const buckets = 5000
	for i := range buckets {
		d.CreateBuckets = append(d.CreateBuckets, NewBucket{Name: "team-" + strconv.Itoa(i), Owners: Owners{1, 2, 3}})
	}
	c := apply(t, sample(t), d)
	encoded := c.Encode()
	if len(encoded) > 40*buckets {
		t.Errorf("%d buckets take %d bytes", buckets, len(encoded))
	}
	if again, err := Decode(encoded); err != nil || again.Hash != c.Hash || again.BucketNamed("team-4999") == nil {
		t.Errorf("it does not decode as it was: %v", err)
	}
	if _, err := Decode(encoded[:len(encoded)/2]); err == nil {
		t.Error("half a snapshot was accepted")
	}
}
