package config

import "testing"

func TestAConfigKnowsItsRevocationsOnlyIfItHasRecordedThemAll(t *testing.T) {
	id := KeyID{Born: 2, Token: 7}
	create, revoke := Delta{CreateKeys: []Key{{ID: id, Admin: true}}}, Delta{RevokeKeys: []KeyID{id}}
	for name, history := range map[string][]Delta{
		"new":      {{Format: RevokedFormat}, create, revoke},
		"upgraded": {{Format: RevokedFormat - 1}, create, revoke, {Format: RevokedFormat}},
	} {
		var err error
		c := new(Config)
		for _, d := range history {
			if c, _, err = c.Apply(d.Encode()); err != nil {
				t.Fatal(err)
			}
		}
		if c, err = Decode(c.Encode()); err != nil {
			t.Fatal(err)
		}
		if want := name == "new"; c.HasRevoked(id) != want || c.KnowsEveryRevocation() != want {
			t.Errorf("the %s cluster remembers the key: %v, and knows every revocation: %v", name, c.HasRevoked(id), c.KnowsEveryRevocation())
		}
	}
}
