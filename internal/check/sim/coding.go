package sim

import (
	"io"
	"slices"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// The marks that only RunCoding reaches.
const (
	codedInStorm      Mark = "copies dropped for shards in a storm"
	codedNine         Mark = "blob coded in nine shards"
	codedByAnother    Mark = "blob coded by another than the group's coder"
	codingRedirected  Mark = "coder met a later epoch"
	codingOvertaken   Mark = "coder met a release"
	shardFetched      Mark = "shard fetched for repair"
	rebuiltByAnother  Mark = "shard rebuilt for another holder"
	parityRead        Mark = "read of a parity shard"
	wideSlotMoved     Mark = "slot of a wide group moved"
	wideGivenUp       Mark = "member of a wide group given up"
	severalSlots      Mark = "server with several slots"
	holdersDestroyed  Mark = "m holders lost their pieces at once"
	stripeCheckedWide Mark = "stripe checked while a slot was moving"
)

// ExpectedOfCoding is Expected for RunCoding.
func ExpectedOfCoding() []Mark {
	return []Mark{
		codedInStorm, codedNine, codedByAnother, codingRedirected, codingOvertaken, shardFetched, parityRead,
		wideSlotMoved, wideGivenUp, severalSlots, holdersDestroyed, stripeCheckedWide, rebuiltByAnother,
	}
}

// RunCoding is a storm in a cluster that codes each blob within seconds. In the end m holders lose their pieces at once.
func RunCoding(seed uint64, trace io.Writer) Result {
	return run(seed, trace, drawCodingProfile, func(s *sim) []func() {
		return []func(){s.begin, s.codeFirstFiles, s.storm, s.outlastOneFault, s.recover, s.destroyHolders}
	})
}

func drawCodingProfile(w *world.World) profile {
	p := drawPlainProfile(w)
	if w.Chance(0.3) {
		p = drawPlainDiskProfile(w)
	}
	p.isDrill, p.zones, p.servers, p.settings.Code = false, 3, world.Pick(w, 6, 7, 8, 9), config.AutoCode
	if w.Chance(0.25) {
		p.servers, p.settings.Code = world.Pick(w, 9, 10), world.Pick(w, config.ChooseCode(5, 4), config.ChooseCode(6, 3))
	}
	p.settings.CodeAfter, p.settings.ReplaceAfter = world.Pick(w, 100*ms, 500*ms, 2*time.Second), world.Pick(w, time.Second, time.Second, time.Hour)
	p.settings.ReplaceRoutes = 256
	p.files, p.prefilled, p.pBlob, p.writes = world.Pick(w, 2, 4), true, 1, 40
	p.length, p.think = world.Pick(w, 8*time.Second, 16*time.Second), world.Pick(w, 300*ms, time.Second)
	p.pDrain, p.pCoderRaced = world.Pick(w, 0, 0.3, 0.7), world.Pick(w, 0, 0.02, 0.1)
	if len(p.faults) == 0 {
		p.faults = []fault{crash}
	}
	p.faultGap = world.Pick(w, 4*time.Second, 10*time.Second) // coding rests while a holder is in trouble
	return p.varied(w)
}

// codeFirstFiles has most storms begin with coded blobs. In the others the groups widen during the storm.
func (s *sim) codeFirstFiles() {
	if s.Chance(0.7) {
		s.Run(s.settings.CodeAfter + 3*time.Second)
	}
}

// raceCoder meddles with a shard on its way from a coder, or with the word that a blob is coded.
func (s *sim) raceCoder(p *world.Packet) {
	if !s.Chance(s.pCoderRaced) {
		return
	}
	coder, holder := s.nodeNamed(p.From), s.nodeNamed(p.To)
	switch s.IntN(6) {
	case 0:
		s.drop(p)
	case 1:
		p.Repeat = s.Between(1, 2*s.long)
	case 2:
		s.jolt(world.Pick(s.World, coder, holder), 1)
	case 3:
		s.during(s.UpTo(s.long), s.pause(coder.process))
	default:
		p.Delay += s.Between(0, s.long)
		s.during(0, world.Pick(s.World, s.request, s.operate))
	}
}

// fetchesPieces reports whether a request is one by which repair gets pieces.
func fetchesPieces(req *wire.Request) bool {
	return req.FetchPiece != nil || req.FetchPieces != nil || req.MakeShards != nil
}

// observeCoding sees every answer.
func (s *sim) observeCoding(p *world.Packet) {
	req, status := p.Request, p.Reply.Status
	switch {
	case req.PutShard != nil, req.PutShards != nil:
		s.reachIf(codingRedirected, status == wire.Redirect)
		s.reachIf(codingOvertaken, status == wire.Absent || slices.Contains(p.Reply.Stored, wire.Absent))
	case status != wire.OK:
	case req.Coded != nil:
		s.reachIf(codedInStorm, s.storming)
		if g := s.config.Group(req.Coded.Group); g != nil && g.Epoch == req.Coded.Epoch {
			s.reachIf(codedNine, len(g.Holders) == 9)
			s.reachIf(codedByAnother, g.Holders[g.ID%config.Copies] != req.From.Server)
		}
	case req.FetchPiece != nil:
		s.reachIf(shardFetched, req.FetchPiece.Blob.IsShard())
	case req.FetchPieces != nil:
		s.reachIf(shardFetched, slices.ContainsFunc(req.FetchPieces.IDs, record.BlobID.IsShard))
	case req.MakeShards != nil:
		s.reach(rebuiltByAnother)
	case req.GetCopy != nil:
		g := s.config.Group(req.GetCopy.Blob.Group())
		s.reachIf(parityRead, g != nil && g.IsWide() && req.GetCopy.Blob.Kind().Number() >= g.Code.K)
	}
}

// followWideGroups sees each change to the config.
func (s *sim) followWideGroups(d *config.Delta) {
	for _, m := range d.MoveSlots {
		if g := s.config.Group(m.Group); g != nil && g.IsWide() {
			s.reach(wideSlotMoved)
			s.reachIf(severalSlots, g.SlotsOf(m.To).Count() > 1)
			s.reachIf(wideGivenUp, len(g.GivenUp) > 0)
		}
	}
}

// destroyHolders deletes all the pieces of m servers of a tidy cluster in which all is coded. Every file must
// still be read, and once the operator has agreed, the cluster must become tidy again.
func (s *sim) destroyHolders() {
	spare := config.MaxSlots
	for g := range s.config.Groups() {
		if g.IsWide() && !s.config.Codes(g) {
			return
		} else if g.IsWide() {
			spare = min(spare, g.Code.M)
		}
	}
	if spare == config.MaxSlots || s.hasCopies() || slices.ContainsFunc(s.nodes, func(n *node) bool { return n.rotten }) {
		return
	}
	s.reach(holdersDestroyed)
	for _, i := range s.Perm(len(s.nodes))[:spare] {
		n := s.nodes[i]
		s.Logf("%s loses all its pieces", n.name)
		n.pieceLoss = pieceLoss{process: n.process, step: s.Steps()}
		s.kill(n)
		for _, d := range n.disks() {
			d.Folder(piecesFolder).Empty()
		}
		n.frozenPieces = nil
		s.boot(n)
	}
	p := &prober{sim: s, limit: restartLimit}
	p.everyKey(p.read)
	s.await("reporting the losses", restartLimit, func() bool { return !slices.ContainsFunc(s.nodes, func(n *node) bool { return !n.serving() }) })
	s.Run(2 * time.Second)
	s.salvaging = true
	s.outside.Do(time.Minute, func() {
		done, err := s.operator().Salvage(api.Salvage{Confirm: true})
		s.Logf("operator: salvage: %+v, error %v", done, err)
	})
	s.recover()
}

func (s *sim) hasCopies() (some bool) {
	for _, n := range s.nodes {
		for _, id := range n.pieces.Groups() {
			info, _ := n.pieces.Group(id) // the cluster is tidy
			some = some || info.Count(record.Copy) > 0
		}
	}
	return some
}
