package standby

import (
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
)

func TestADoubtWaitsForTheStandbysUpgrade(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		p.a.create("x")
		p.expectEqual()
		p.a.idle.Store(true)
		p.a.boot(1, true)
		p.a.boot(2, true)
		source, old := p.a.config(), *p.b.config()
		old.Format = format.Five
		v := &view{teams: &teams{Source: source, Standby: &old, Break: p.last.nextBreak(source, &old)}}
		p.expect(v.Break == config.Doubted, "a doubt is a break for a standby that has yet to be upgraded")
		v.breaks = breaksOf(v.teams)
		var all [partitions]summary
		for part := range all {
			all[part] = summary{Breaks: v.breaks, Compared: true}
		}
		p.b.check(p.b.settleDoubt(v, all))
		p.expect(p.b.config().Site.BreakOf(source) == config.Doubted, "an older controller is told to end the doubt")
		v.Standby = p.b.config()
		p.b.check(p.b.settleDoubt(v, all))
		p.expect(p.b.config().Site.Trusts(source), "the doubt outlasts the upgrade")
	})
}
