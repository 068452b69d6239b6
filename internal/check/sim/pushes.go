package sim

import (
	"crypto/subtle"
	"io"
	"slices"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
)

// pushBytes lets one connection have two whole blobs in a holder's pool.
const pushBytes = 4 * record.MaxBlobSize

// RunPushes is Run with a gateway that pushes the blobs of uploads, and pauses, dies, repeats itself and lies.
func RunPushes(seed uint64, trace io.Writer) Result {
	return run(seed, trace, drawPushesProfile, func(s *sim) []func() { return []func(){s.begin, s.storm, s.outlastOneFault, s.recover} })
}

func drawPushesProfile(w *world.World) profile {
	p := drawProfile(w)
	p.isDrill, p.hasGateway, p.pushes, p.pBlob, p.pBadPush = false, true, true, 1, world.Pick(w, 0, 0.2, 0.6)
	return p
}

// pusher is a body whose blobs are pushed as its server reads them.
type pusher struct {
	blob.Body
	*wire.Suggestion
	sim   *sim
	blobs int
	dead  bool
}

// push has a gateway push a write's blobs, if its server suggests that. The simulator's small files stand for larger ones.
func (s *sim) push(co *session, w object.Write) object.Write {
	if !s.pushes || w.Body == nil {
		return w
	}
	suggested := co.Blobs.Suggest(max(w.Size, record.MaxBlobSize))
	if suggested == nil {
		return w
	}
	if s.Chance(s.pBadPush / 4) { // its group may be another, sealed or none
		suggested.Name = wire.NewPushName(suggested.Name.Group()+record.GroupID(s.outside.Uint64()%5)-2, s.outside.Uint64()%2)
	}
	w.Body, w.Pushes = &pusher{Body: w.Body, Suggestion: suggested, sim: s}, &blob.Pushes{Name: suggested.Name}
	return w
}

// awaitTail has a gateway's upload stored while the gateway renews its reservation, or pauses.
func (s *sim) awaitTail(co *session, staged object.Staged) {
	staged.Hasten()
	if s.storming && s.Chance(s.pBadPush/4) {
		env.Sleep(co.Blobs.Runtime, s.UpTo(s.long))
	}
}

func (p *pusher) Next(pool *buffer.Pool, size int64) (buffer.Buffer, error) {
	return p.push(p.Body.Next(pool, size))
}

func (p *pusher) TryNext(pool *buffer.Pool, size int64) (buffer.Buffer, error) {
	return p.push(p.Body.TryNext(pool, size))
}

func (p *pusher) push(data buffer.Buffer, err error) (buffer.Buffer, error) {
	if data.Len() > 0 {
		for _, endpoint := range p.Endpoints {
			p.dead = p.dead || p.sim.Chance(p.sim.pBadPush/4)
			if !p.dead {
				p.sim.pushTo(p.sim.nodeNamed(endpoint), p.Name.OfBlob(p.blobs), slices.Clone(data.Bytes()))
			}
		}
		p.blobs++
	}
	return data, err
}

func (s *sim) pushTo(n *node, name wire.PushName, data []byte) {
	if !n.serving() {
		return
	}
	times, delay := 1, s.UpTo(ms)
	var failure error
	if s.Chance(s.pBadPush) {
		world.Pick(s.World,
			func() { times = world.Pick(s.World, 0, 2) },
			func() { delay = s.UpTo(world.Pick(s.World, 30*ms, 300*ms, 6*time.Second)) },
			func() { data = nil },
			func() { data, failure = make([]byte, len(data)), world.ErrReset },
			func() { forge(data) },
		)()
	}
	process, inlet := n.process, n.server.Pushes().NewInlet()
	for range times {
		process.Go(func() {
			env.Sleep(process, delay/2)
			_ = inlet.Receive(name, len(data), func(to []byte) error { // the failure is the connection's
				env.Sleep(process, delay/2)
				copy(to, data)
				return failure
			})
		})
	}
}

// forge changes some bytes and keeps their checksums, by adding the polynomial of CRC-32C.
func forge(data []byte) { subtle.XORBytes(data, data, []byte{0xf1, 0x76, 0xec, 0x05, 0x01}) }
