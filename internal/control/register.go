package control

import (
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// register records a boot (rule 8).
func register(d *core.Draft, req *wire.Register) *wire.Reply {
	boot := req.Boot
	if boot.Name == "" {
		return wire.Fail(errors.New("a server needs a name"))
	}
	if err := config.CheckWeight(boot.Weight); err != nil {
		return wire.Fail(err)
	}
	if len(d.Delta.GiveUp) > 0 || slices.ContainsFunc(d.Delta.Boots, func(b config.Boot) bool { return b.Name == boot.Name }) {
		return nil
	}
	switch s := d.Config.ServerNamed(boot.Name); {
	case boot.Encryption == config.Plain && d.Config.RefusesPlain(s) && (!req.Restored || s == nil || !d.AdmitsRestored(s.ID)):
		return wire.Fail(errors.New("the cluster is encrypted, and this server has a plain folder"))
	case s != nil && req.Previous == s.Boot && s.Address != boot.Address && d.Health[s.ID] != place.Down:
		// Only a process at the same address shows, by holding the port, that the earlier one has ended.
		return core.NotReady(fmt.Sprintf("a process at %s is still reporting as %s: stop it, or give this one another name", s.Address, s.Name))
	case s == nil && req.Previous == 0, s != nil && req.Previous == s.Boot:
		boot.Zone = d.Config.SpellZone(boot)
		d.Delta.Boots = append(d.Delta.Boots, boot)
		return &wire.Reply{}
	case s != nil && req.Previous < s.Boot && s.Log == boot.Log:
		return &wire.Reply{Version: s.Boot}
	}
	return &wire.Reply{Status: wire.Conflict}
}
