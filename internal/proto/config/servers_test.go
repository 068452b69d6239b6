package config

import (
	"testing"

	"baton.example/baton/internal/proto/format"
)

func TestAPlainServerThatStaysEndsEncryption(t *testing.T) {
	c := apply(t, new(Config),
		Delta{Format: format.Five, Boots: []Boot{{Name: "old"}, {Name: "new", Encryption: Protected}}})
	if _, _, err := c.Apply((&Delta{Encrypted: true}).Encode()); err == nil {
		t.Error("a cluster with a plain server was declared encrypted")
	}
	c = apply(t, c, Delta{Leave: []Leaving{{Server: 1, At: 1}}, Encrypted: true}, Delta{Boots: []Boot{{Name: "old"}}})
	if c.RefusesPlain(c.Server(1)) || !c.RefusesPlain(c.Server(2)) || !c.RefusesPlain(nil) {
		t.Error("a server that is leaving, and no other, may be plain")
	}
	if apply(t, c, Delta{Leave: []Leaving{{Server: 1}}}).Encrypted {
		t.Error("a cluster with a plain server is still encrypted")
	}
}
