package standby

import (
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/wire"
)

func TestTheTeamsAdvanceWhileBucketsKeepBeingDeleted(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		name := func(i int) string { return fmt.Sprint("team", i) }
		for i := range 6 {
			p.a.create(name(i))
		}
		p.expectEqual()
		var v view
		var looks []time.Time
		look := func() {
			var err error
			time.Sleep(teamsEvery)
			looks = append(looks, now())
			v.teams, err = p.pair().carryTeams(p.Context(), v.teams)
			p.b.check(err)
			v.noteTeams(looks[len(looks)-1])
		}
		look()
		for i := range 6 {
			p.a.remove(name(i))
			if i >= 2 { // the standby takes two looks for each
				p.b.remove(name(i - 2))
			}
			look()
			p.expect(!v.hasTeams, "a switch would not wait for the deleted buckets")
			if want := looks[max(0, i-1)]; !v.teamsUntil.Equal(want) {
				t.Fatalf("after %d deletions the standby has the teams until %v, want %v", i+1, v.teamsUntil, want)
			}
		}
	})
}

// afterAnswer is a network that does something while each answer is on its way.
type afterAnswer struct {
	wire.Network
	do func()
}

func (n *afterAnswer) Send(address string, req *wire.Request, wait time.Duration, done func(*wire.Reply, error)) {
	n.Network.Send(address, req, wait, func(reply *wire.Reply, err error) {
		n.do()
		done(reply, err)
	})
}

func TestACommandTakesNoWorkersLaterPointForABreak(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		p.expectEqual()
		slow := &afterAnswer{p.a, func() {
			p.a.create(fmt.Sprint("team", p.a.config().Version))
			p.last, _ = p.pair().carryTeams(p.Context(), p.last)
		}}
		source := &Site{Name: p.a.Name, Admin: admin.NewClient(p.a.rt, slow, []string{p.a.Name})}
		from, to, err := Pair{From: source, To: p.b.Site}.configs(p.Context())
		p.b.check(err)
		p.expect(to.Site.Trusts(from), "a whole history seems to have a break")
	})
}
