package control

import (
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

func TestAZoneInSeveralSpellingsIsOneZone(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		for i, zone := range []string{"z1 ", "Z2", "\tz0"} {
			id := config.ServerID(4 + i)
			req := c.registration(id, true)
			req.Register.Boot.Zone = zone
			equal(c, "the answer to Register", c.call(req).Status, wire.OK)
			equal(c, "the zone", c.config().Server(id).Zone, c.config().Server(id-3).Zone)
		}
		c.create(20)
		quiesce()
		equal(c, "groups with two copies in a zone", len(c.groups(func(g *config.Group) bool { return !spansZones(g) })), 0)
	})
}

// setCode has the other member take over with another code.
func (c *cluster) setCode(code config.CodeChoice) {
	c.members[1].Stop()
	c.members[1] = c.start(c.ledgers[1], Options{Overrides: config.Overrides{"code": int64(code)}})
	c.failOver()
	quiesce()
}

func TestNewFilesKeepCopiesWhileTheCodeIsShownAsNone(t *testing.T) {
	// The first needs more servers. The second saves no space, and only an older release accepts it.
	for _, code := range []config.CodeChoice{config.ChooseCode(6, 3), config.ChooseCode(2, 4)} {
		withCodedGroups(t, 6, config.AutoCode, func(c *cluster) {
			c.setCode(code)
			equal(c, "the code", c.storage().Code, "none")
			equal(c, "it says why", c.storage().WhyCopies != "", true)
			equal(c, "open groups that code", len(c.groups(func(g *config.Group) bool { return !g.Closed && c.config().Codes(g) })), 0)
			equal(c, "some group is open", c.openOn(1) > 0, true)
		})
	}
}
