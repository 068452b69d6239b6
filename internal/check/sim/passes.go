package sim

import (
	"errors"
	"io"
	"slices"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/gateway/direct"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/s3/ext"
	"baton.example/baton/internal/s3/sealed"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/env"
)

const (
	// passLife is what rule G2 allows.
	passLife = 10 * time.Second
	// hugeFile has enough blobs for passes in a range that cuts some.
	hugeFile = 9*record.MaxBlobSize + 1
	// ownKey is the gateway's access key, and otherKey that of one whose passes it has stolen.
	ownKey, otherKey = "own", "other"
)

// gateway reads files by passes. It runs the production code, on connections that are the simulator's own.
type gateway struct {
	*sim
	process *world.Process
	holders *direct.Holders
	lent    int64
	// issued has every pass, by its seal. seals has those in order.
	issued map[string]issuedPass
	seals  []string
	// pStingy is the chance that it has no memory for a blob, or no budget for a hedge.
	pStingy float64
	// cutOff keeps it from every holder, though it reaches the server of its GET.
	cutOff bool
	active int
}

type issuedPass struct {
	blob    record.Blob
	gateway string
	at      time.Time // by its server's copy of the cluster's time
}

// RunPasses is Run with a gateway that reads files by passes, and pauses, dies, repeats itself and lies.
func RunPasses(seed uint64, trace io.Writer) Result {
	return run(seed, trace, drawPassesProfile, func(s *sim) []func() {
		g := &gateway{sim: s, issued: map[string]issuedPass{}}
		return []func(){s.begin, g.storm, s.recover, g.outlastTroubles, g.raceSaves, g.checkMemory}
	})
}

func drawPassesProfile(w *world.World) profile {
	p := drawDownloadsProfile(w)
	p.hasGateway, p.pNoFetch = true, world.Pick(w, 0, 0.2, 0.6)
	return p
}

func (g *gateway) start() {
	g.process = g.NewProcess("gateway")
	g.holders, g.lent, g.active = direct.New(g.process), 0, 0
}

func (g *gateway) storm() {
	g.start()
	g.pStingy = world.Pick(g.World, 0, 0.2)
	anySize := func() int64 {
		return world.Pick[int64](g.World, 100_000, record.MaxBlobSize, longFile, hugeFile, hugeFile)
	}
	g.putFile(anySize())
	g.during(g.Between(0, g.length), func() {
		if n := g.coordinator(nil); n != nil {
			g.writeFile(n, anySize(), func(bool) {})
		}
	})
	g.repeat(time.Second, func() {
		if n := g.coordinator(nil); n != nil && g.active < 3 {
			process := g.process
			g.get(n, g.Chance(0.5), func() { env.Sleep(process, g.UpTo(g.long/4)) })
		}
	})
	g.repeat(200*ms, g.lie)
	g.repeat(4*time.Second, func() {
		if g.Chance(0.3) {
			g.Logf("the gateway is killed")
			g.process.Kill()
			g.start()
		} else {
			g.After(g.UpTo(2*passLife), g.pause(g.process))
		}
	})
	g.sim.storm()
	g.pStingy = 0
}

func (g *gateway) writeFile(n *node, size int64, done then) {
	c := g.newWrite(g.keys[0], false, false)
	c.size = size
	g.write(n, c, done)
}

func (g *gateway) putFile(size int64) {
	p := &prober{sim: g.sim, limit: refusalLimit}
	p.insist("a put", func(n *node, done then) { g.writeFile(n, size, done) }, func() {})
	p.finish()
}

// lie shows some holder an old pass, perhaps for another blob, as another gateway, or altered.
func (g *gateway) lie() {
	if len(g.seals) == 0 {
		return
	}
	seal := world.Pick(g.World, g.seals...)
	asked, key := g.issued[seal].blob, ownKey
	switch g.IntN(4) {
	case 0:
		asked = g.issued[world.Pick(g.World, g.seals...)].blob
	case 1:
		key = otherKey
	case 2:
		seal = seal[:len(seal)-8] + "AAAAAAAA"
	}
	for _, id := range g.membersOf(asked.ID) {
		call := &wire.HolderCall{Seal: seal, Get: &wire.GetCopy{Blob: asked.ID, To: 1}}
		g.ask(g.node(id), key, call, func(reply *wire.Reply, _ error) {
			g.reachIf(passRefused, reply != nil && reply.Status == wire.Failed)
			reply.Release()
		})
	}
}

func (g *gateway) passesOf(n *node, key string) *ext.Passes {
	return &ext.Passes{Keys: sealed.Keys{[]byte("key")}, Gateway: key, Now: n.coord.Records.Peers.ClusterTime, Holder: n.server}
}

// carry runs f as a task of a process, after a trip on the network.
func (g *gateway) carry(to *world.Process, f func()) {
	trip := g.Between(ms/10, ms)
	if g.storming && g.Chance(g.pSlow) {
		trip += g.UpTo(g.long)
	}
	g.After(trip, func() { to.Go(f) })
}

// ask is a call to a holder, which must give no piece without a valid pass (rule G2). It may arrive twice.
func (g *gateway) ask(n *node, key string, call *wire.HolderCall, done func(*wire.Reply, error)) {
	process, ended := g.process, false
	end := func(reply *wire.Reply, err error) {
		if ended {
			reply.Release()
		} else {
			ended = true
			done(reply, err)
		}
	}
	g.After(peers.FetchTimeout, func() { process.Go(func() { end(nil, wire.ErrTimeout) }) })
	if !n.serving() || g.cutOff || g.storming && g.Chance(g.pNoFetch) {
		if g.Chance(0.5) {
			g.carry(process, func() { end(nil, world.ErrReset) })
		}
		return
	}
	passes := g.passesOf(n, key)
	serve := func() {
		pass, now := g.issued[call.Seal], passes.Now()
		reply := passes.Answer(call)
		defer reply.Release()
		if reply.Payload.Len() > 0 && (pass.gateway != key || pass.blob.ID != call.Get.Blob.Blob() || now.Sub(pass.at) > passLife) {
			g.failf(Access, "%s gave the gateway %q a piece of %x for the pass %+v, at %v", n.name, key, call.Get.Blob, pass, now)
		}
		copied, payload := *reply, slices.Clone(reply.Payload.Bytes())
		g.carry(process, func() {
			copied.Payload = process.Buffers().Copy(payload)
			end(&copied, nil)
		})
	}
	g.carry(n.process, serve)
	if g.storming && g.Chance(g.pRepeat) {
		holder := n.process
		g.After(g.UpTo(2*passLife), func() { holder.Go(serve) })
	}
}

// outlastTroubles has downloads meet one trouble each in a healthy cluster. Each must end whole (rules G3 and G6).
func (g *gateway) outlastTroubles() {
	g.await("the storm's downloads", settleLimit, func() bool { return g.active == 0 })
	for _, size := range []int64{100_000, longFile} {
		g.outlast("holders that are out of reach", size, 0, func() { g.cutOff = true })
		g.outlast("a pause in which its file is replaced", size, g.Int64N(size/record.MaxBlobSize+1), func() {
			resume := g.pause(g.process)
			g.putFile(size)
			g.Run(passLife + g.UpTo(passLife))
			resume()
		})
	}
}

// outlast causes a trouble once a download has some more passes than its first.
func (g *gateway) outlast(what string, size, passes int64, trouble func()) {
	g.putFile(size)
	g.holders = direct.New(g.process)
	before := len(g.seals)
	var d *passedDownload
	for _, n := range g.nodes { // some have the file at hand
		d = g.get(n, true, func() {})
		g.await("a download's passes", refusalLimit, func() bool { return d.ended || len(g.seals) > before+int(passes) })
		if !d.ended {
			trouble()
			break
		}
	}
	g.await("a download that met "+what, refusalLimit, func() bool { return d.ended })
	g.cutOff = false
	if d.err != nil {
		g.failf(Stuck, "a download of %d bytes broke off after %s: %v", size, what, d.err)
	}
}

// raceSaves reads a file of one blob while it is replaced, so that owners differ, and some early passes are wrong (rule G7).
func (g *gateway) raceSaves() {
	const size, saves, mostReads = 100_000, 3, 100
	g.putFile(size)
	for range saves {
		saved := false
		g.writeFile(g.coordinator(nil), size, func(bool) { saved = true })
		for reads := 0; !saved && reads < mostReads; reads++ {
			g.get(world.Pick(g.World, g.nodes...), true, func() {})
			g.Run(g.UpTo(ms))
		}
		g.await("downloads beside a save", settleLimit, func() bool { return saved && g.active == 0 })
	}
}

func (g *gateway) checkMemory() {
	g.Run(releaseLimit)
	g.lie() // with passes that have expired
	g.Run(releaseLimit)
	if err := g.process.Buffers().Leaks(); err != nil || g.lent != 0 {
		g.failf(Leaked, "the gateway has borrowed %d bytes, and %v", g.lent, err)
	}
}

// get downloads the file, or a range of it. That may break off, but all that arrives must be of the record that it answers with.
func (g *gateway) get(n *node, whole bool, pause func()) *passedDownload {
	d := &passedDownload{gateway: g, call: g.newCall(g.keys[0], history.Get), whole: whole, pause: pause}
	g.active++
	g.process.Go(func() {
		d.err = d.attempt(n, true)
		if errors.Is(d.err, direct.ErrRepeat) {
			g.reach(passRepeated)
			d.err = d.attempt(n, false)
		}
		g.Logf("gateway: a download from %s ends at %d: error %v", n.name, d.got.offset, d.err)
		d.ended = true
		g.active--
	})
	return d
}
