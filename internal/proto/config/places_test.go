package config

import "testing"

func TestZonesAndHostsAreUnderstoodOrRefused(t *testing.T) {
	for typed, want := range map[string]string{"z1": "z1", " Z1\r\n": "Z1", "\ufeffrack\u00a0 7": "rack 7", "": "", " \u200b": "", "a\x1b[0m": "", "\xff": ""} {
		if got, err := ParseZone(typed); got != want || (err != nil) != (want == "") {
			t.Errorf("the zone %q gives %q and %v", typed, got, err)
		}
	}
	for typed, want := range map[string]string{
		"M1.test. ": "M1.test.", "10.0.0.1": "10.0.0.1", "[fd00::1]": "fd00::1", "fd00::1": "fd00::1", " ": "", "m1:9000": "", "http://m1": "", "m 1": "", "m1,m2": "",
	} {
		if got, err := ParseHost(typed); got != want || (err != nil) != (want == "") {
			t.Errorf("the host %q gives %q and %v", typed, got, err)
		}
	}
}

func TestSpellingsThatAConfigAlreadyHasNameOnePlace(t *testing.T) {
	c, _, err := new(Config).Apply((&Delta{Boots: []Boot{{Name: "s1", Zone: "z1 "}, {Name: "s2", Zone: "Z1"}, {Name: "s3", Zone: "z2"}}}).Encode())
	if err != nil {
		t.Fatal(err)
	}
	if got := c.ShardsInOneZone([]ServerID{1, 2, 3}); got != 2 {
		t.Errorf("%d shards are in one zone, want 2", got)
	}
	if got := c.SpellZone(Boot{Name: "s4", Zone: "Z1"}); got != "z1" {
		t.Errorf("a new server's zone is spelt %q", got)
	}
	for _, same := range [][2]string{{"M1.test.:1", "m1.test:2"}, {"[FD00:0::1]:1", "[fd00::1]:2"}, {"[::ffff:10.0.0.1]:1", "10.0.0.1:2"}} {
		if a, b := (&Server{Address: same[0]}).Host(), (&Server{Address: same[1]}).Host(); a != b {
			t.Errorf("%v are the hosts %q and %q", same, a, b)
		}
	}
}

func TestACodeThatSavesNoSpaceIsRefused(t *testing.T) {
	for code, saves := range map[string]bool{"2+4": false, "3+6": false, "4+7": false, "3+5": true, "2+3": true} {
		if _, err := ParseOverrides([]string{"code=" + code}); (err == nil) != saves {
			t.Errorf("code=%s: %v", code, err)
		}
	}
}
