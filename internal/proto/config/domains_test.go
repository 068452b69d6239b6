package config

import (
	"slices"
	"testing"
)

func TestADomainLastsWhileAServerBringsIt(t *testing.T) {
	c := new(Config)
	for _, step := range []struct {
		change Delta
		want   []string
	}{
		{Delta{Boots: []Boot{{Name: "s1", Endpoint: "https://One.test:9000", Domains: []string{"a.test"}}, {Name: "s2", Domains: []string{"b.test"}}}},
			[]string{"localhost", "one.test", "a.test", "b.test"}},
		{Delta{}, []string{"localhost", "one.test", "a.test", "b.test"}},
		{Delta{Leave: []Leaving{{Server: 2, At: 1}}}, []string{"localhost", "one.test", "a.test", "b.test"}},
		{Delta{Boots: []Boot{{Name: "s1"}}}, []string{"localhost", "b.test"}},
	} {
		var err error
		if c, _, err = c.Apply(step.change.Encode()); err != nil {
			t.Fatal(err)
		}
		decoded, err := Decode(c.Encode())
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range []string{"localhost", "one.test", "a.test", "b.test", ""} {
			if want := slices.Contains(step.want, name); c.HasDomain(name) != want || decoded.HasDomain(name) != want {
				t.Errorf("version %d: HasDomain(%q) is not %v", c.Version, name, want)
			}
		}
	}
}

func TestParseDomains(t *testing.T) {
	if got, err := ParseDomains([]string{" S3.Example.com.", "files:9000"}); err != nil || !slices.Equal(got, []string{"s3.example.com", "files"}) {
		t.Errorf("got %q, %v", got, err)
	}
	for _, bad := range []string{"", "*.example.com", "https://s3.example.com", ".example.com", "a b"} {
		if _, err := ParseDomains([]string{bad}); err == nil {
			t.Errorf("%q was taken", bad)
		}
	}
}
