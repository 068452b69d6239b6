package sim

import (
	"slices"

	"baton.example/baton/internal/check/memtip"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// tip is a machine's server.Tip, and has those of its disks of pieces. A power cut clears it.
type tip struct {
	last, noted          record.Position
	pieces               memtip.Tips
	lastCeiling, ceiling ceiling
}

type ceiling struct {
	run     record.Run
	counter uint64
}

func (t *tip) LastCeiling() (record.Run, uint64) { return t.lastCeiling.run, t.lastCeiling.counter }

func (t *tip) NoteCeiling(run record.Run, counter uint64) { t.ceiling = ceiling{run, counter} }

func (t *tip) Last() record.Position { return t.last }

func (t *tip) Note(p record.Position) { t.noted = p }

// handOn returns the tip of a machine's next process. t is nil if the machine has been off.
func (t *tip) handOn() *tip {
	if t == nil {
		return &tip{}
	}
	return &tip{t.noted, t.noted, t.pieces, t.ceiling, t.ceiling}
}

// inDoubt reports whether a route needs both of its other owners on account of this server, or will once it has booted.
func (s *sim) inDoubt(n *node) bool {
	if !n.serving() && (n.tip == nil || n.tip.noted.Run == 0 || n.tip.noted.Run != n.shown.Run) {
		return true
	}
	doubted := s.config.Server(n.id).Doubted
	return !s.everyRoute(func(r *config.Route) bool {
		return !slices.ContainsFunc(r.Consulted(r.Last().Num), func(w config.Window) bool { return w.Owners.Has(n.id) && w.FixedAt <= doubted })
	})
}

// awaitNoDoubt waits until only the faulty server may be in doubt. Any other is a second fault, beside which its routes must refuse.
// Meanwhile every server is up, and every key must be served.
func (p *prober) awaitNoDoubt() {
	over := func() bool {
		return !slices.ContainsFunc(p.nodes, func(n *node) bool { return n != p.faulty && p.inDoubt(n) })
	}
	if !over() {
		p.everyKey(p.read)
		p.await("the end of the doubt about disks", restartLimit, over)
	}
}

// vouched checks that no vouch reaches behind a loss, whether or not anybody saw it.
func (s *sim) vouched(v config.Vouching) {
	n, r := s.node(v.Server), s.config.Route(v.Route)
	if r != nil && slices.ContainsFunc(r.Windows, func(w config.Window) bool {
		return w.FixedAt <= n.forgotAt && w.Counts(n.id, s.config.Since(r, n.id))
	}) {
		s.failf(Restart, "the controller vouched for %s, whose disk has gone back\n%s", n.name, s.describeRoutes())
	}
}

// answeredUnbooted checks that no server answers under an earlier boot, if its disk has gone back since that boot.
func (s *sim) answeredUnbooted(n *node, shown record.Position) {
	s.reach(interimOwnerAnswered)
	if n.unregistered != nil && n.unregistered.behind(n.sent) {
		s.failf(Restart, "%s answers under its last boot, and its disk has gone back", n.name)
	}
	n.sent = shown
}
