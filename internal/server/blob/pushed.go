package blob

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const (
	// A push and its order cost about as much as sending smallestPushed bytes on.
	smallestPushed = 32 << 10
	// Uploads above largestPushed are bulk transfers. Pushes would leave those a third of their gateway's link,
	// and keep them from spreading over many disks.
	largestPushed = 4 * record.MaxBlobSize
	// These bound the wait for a push. After 500 ms its holder would fetch the blob as well.
	leastPushWait, mostPushWait = 20 * time.Millisecond, 300 * time.Millisecond
)

// Suggest chooses a group for an upload's blobs, to whose holders a gateway may push them (rule G4). It may return nil.
func (c *Client) Suggest(size int64) *wire.Suggestion {
	cfg := c.Feed.Current()
	if size <= smallestPushed || size > largestPushed {
		return nil
	}
	g, fit := c.choose(cfg, true, int(min(size, record.MaxBlobSize)))
	if g == nil || !takesPushes(cfg, g, fit) {
		return nil
	}
	s := &wire.Suggestion{Name: wire.NewPushName(g.ID, c.Runtime.Uint64()), Size: size}
	for _, id := range g.Holders[:config.Copies] {
		if id != c.Peers.Self {
			s.Endpoints = append(s.Endpoints, cfg.Server(id).Endpoint)
		}
	}
	return s
}

func takesPushes(cfg *config.Config, g *config.Group, fit fitness) bool {
	return cfg.Format >= format.Seven && !g.Sealed && !g.Closed && fit.unfit == 0
}

// Pushes are those that a gateway makes of one upload's blobs.
type Pushes struct {
	Name   wire.PushName
	wasted atomic.Bool
}

// Wasted reports whether some blob has been sent in spite of its push, so far.
func (p *Pushes) Wasted() bool { return p.wasted.Load() }

// pushedGroup returns the group to which the blob has been pushed, if that is still fit. Otherwise it forgets the push.
func (s *staging) pushedGroup(cfg *config.Config) *config.Group {
	if s.pushes == nil {
		return nil
	}
	if g := cfg.Group(s.pushes.Name.Group()); g != nil && takesPushes(cfg, g, s.judge(g, s.data.Len())) {
		return g
	}
	s.pushes.wasted.Store(true)
	s.pushes = nil
	return nil
}

// sendCopy takes a PutCopy to a holder. It is as Peers.Send.
type sendCopy func(to config.ServerID, put wire.Request, timeout time.Duration, done func(*wire.Reply, error))

// carrier returns the way in which one round's copies go, whose acknowledgements are counted in acks.
// The first round orders the pushes stored, if there are any (rule G5).
func (s *staging) carrier(put *wire.PutCopy, acks *atomic.Int32) sendCopy {
	if s.pushes == nil {
		return s.Peers.Send
	}
	o := &order{Client: s.Client, pushes: s.pushes, flight: s.flight, acks: acks, began: s.Runtime.Elapsed()}
	o.message = wire.PutPush{Copy: *put, Name: s.pushes.Name.OfBlob(s.index), Size: int64(s.data.Len())}
	binary.BigEndian.PutUint64(o.message.Key[:], s.Runtime.Uint64())
	binary.BigEndian.PutUint64(o.message.Key[8:], s.Runtime.Uint64())
	o.message.MAC = o.message.Key.MAC(s.data.Bytes())
	s.pushes = nil
	return o.send
}

// order has one blob's pushes stored. It may outlive the upload, as a slow third copy does.
//
// No call waits for a late push. The holder answers within moments that it has none, the blob gives up its place in the
// window, and the holder is asked again after a rest.
// Otherwise one slow gateway would make holders look slow, and fill the windows that all uploads share.
type order struct {
	*Client
	message wire.PutPush
	pushes  *Pushes
	flight  *flight
	acks    *atomic.Int32
	began   time.Duration
}

// send is a sendCopy. A holder whose push is late or wrong is sent the bytes (rule G6).
func (o *order) send(to config.ServerID, put wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	if to == o.Peers.Self {
		o.Peers.Send(to, put, timeout, done)
		return
	}
	put.Payload = put.Payload.Share()
	flight := o.flight
	var answered func(*wire.Reply, error)
	ask := func() { o.Peers.Send(to, wire.Request{PutPush: &o.message}, timeout, answered) }
	answered = func(reply *wire.Reply, err error) {
		waited := o.Runtime.Elapsed() - o.began
		switch rest := waited / 4; {
		case err != nil || reply.Status != wire.Awaited && reply.Status != wire.Absent:
			done(reply, err)
		case reply.Status == wire.Absent || waited+rest >= o.patience():
			o.pushes.wasted.Store(true)
			o.Peers.Send(to, put, timeout, done)
		default:
			flight.answered()
			flight = nil
			o.Runtime.Go(func() {
				env.Sleep(o.Runtime, rest)
				ask()
			})
			return
		}
		put.Payload.Release()
	}
	ask()
}

// patience is that of a hedge while a client waits. To give up sooner would send the bytes twice just when links are full.
func (o *order) patience() time.Duration {
	if o.acks.Load() >= config.Quorum {
		return mostPushWait
	}
	return min(max(2*time.Duration(o.usualWait.Load()), leastPushWait), mostPushWait)
}
