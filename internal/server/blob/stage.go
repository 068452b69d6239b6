package blob

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
)

const (
	// copyTimeout doubles with each time that a blob is sent again, so a slow holder is heard in the end.
	copyTimeout = 2 * time.Second
	// firstRest doubles likewise. Sending a copy costs both ends nearly as much as storing it,
	// so prompt repeats would keep a busy cluster busy.
	firstRest = 200 * time.Millisecond
	// lookEvery is how often a blob that is held up looks for a fitter group or a newer epoch.
	lookEvery = 50 * time.Millisecond
	// hastyMoves is how often a blob may be sent elsewhere without a rest.
	hastyMoves = 3
	// configWait is how long to wait for a config that a holder is known to have.
	configWait  = time.Second
	dropTimeout = 10 * time.Second
)

// staging is one blob on its way to a group (rule B1). It borrows its data.
// A slow third copy outlives the upload, under the network's own reference.
type staging struct {
	*Client
	key       record.Key
	data      buffer.Buffer
	preferOwn bool
	follows   bool // other blobs of its upload have been sent
	// pushes is nil unless a gateway has pushed the blob, which has that index in its upload, and nothing has been sent.
	pushes *Pushes
	index  int

	// These belong to the attempt under one epoch of one group. group is nil before the first.
	id      record.BlobID
	sums    record.Sums
	group   *config.Group
	answers *env.Mailbox[peers.Answer]
	copies  [config.Copies]copyState

	// named says that await has returned the blob, so a record may name it, and it must stay where it is.
	named bool

	// flight is set while the first attempt is being sent. refusal is why the blob got no turn.
	flight  *flight
	refusal error

	rounds    int
	restUntil time.Duration
	problem   error
	// fullSince is zero until it waits for room. lastTry says that no garbage was left when it was last sent.
	fullSince time.Duration
	lastTry   bool
	wait      wire.RoomWait
	hope      hope
	// onWait, if it is set, is called as a wait for room begins.
	onWait func()
}

type copyState uint8

const (
	unsent copyState = iota // or refused, or lost
	underWay
	refusedAsFull
	acknowledged
)

func (s *staging) count(state copyState) (n int) {
	for _, c := range s.copies {
		if c == state {
			n++
		}
	}
	return n
}

func (s *staging) blob() record.Blob { return record.Blob{ID: s.id, Size: int64(s.data.Len())} }

func (s *staging) durable() bool { return s.count(acknowledged) >= config.Quorum }

// send starts the first attempt, if there is a group for it.
func (s *staging) send() {
	if s.group != nil || s.refusal != nil {
		return
	}
	s.flight, s.refusal = s.takeOff()
	if s.refusal != nil {
		return
	}
	cfg := s.Feed.Current()
	g := s.pushedGroup(cfg)
	if g == nil {
		g, _ = s.choose(cfg, s.preferOwn, s.data.Len())
	}
	if g != nil {
		s.restart(cfg, g)
	}
	for range config.Copies - s.count(underWay) {
		s.flight.answered()
	}
	s.flight, s.pushes = nil, nil
}

// restart makes a new blob in a group, and gives up any earlier one.
func (s *staging) restart(cfg *config.Config, g *config.Group) {
	if s.group != nil {
		s.release([]record.Blob{s.blob()})
	}
	s.id = record.NewBlobID(g.ID, cfg.Era(), s.Runtime.Uint64())
	s.sums = record.SumBlob(s.id, s.data.Bytes())
	s.enter(g)
}

// enter sends the copies under the group's epoch. What was acknowledged under another epoch counts for nothing.
func (s *staging) enter(g *config.Group) {
	s.group, s.answers, s.copies = g, env.NewMailbox[peers.Answer](s.Runtime), [config.Copies]copyState{}
	s.sendMissing()
}

// sendMissing sends the body only where there may be room, and nowhere unless that is enough to make it durable.
func (s *staging) sendMissing() {
	needed := s.data.Len() + s.promised()
	for slot, id := range s.group.Holders[:config.Copies] {
		switch {
		case s.copies[slot] != unsent && s.copies[slot] != refusedAsFull:
		case s.Peers.LacksRoom(id, needed):
			s.copies[slot], s.problem = refusedAsFull, fmt.Errorf("server %d has no room", id)
		default:
			s.copies[slot] = unsent
		}
	}
	if s.count(refusedAsFull) >= config.Quorum {
		return
	}
	// A release frees room on all holders at once, and the third's last word may be older than that. Blobs with only
	// two copies would take more than the garbage that was dealt, and their repair the room of those that wait on.
	if third := slices.Index(s.copies[:], refusedAsFull); third >= 0 && s.fullSince != 0 {
		s.copies[third] = unsent
	}
	put := wire.Request{PutCopy: &wire.PutCopy{Blob: s.id, Epoch: s.group.Epoch, Key: s.key, Sums: s.sums}, Payload: s.data}
	answers, timeout := s.answers, copyTimeout<<min(s.rounds, 3)
	s.restUntil = s.Runtime.Elapsed() + firstRest<<min(s.rounds, 3)
	s.rounds++
	client, flight, began, acks := s.Client, s.flight, s.Runtime.Elapsed(), new(atomic.Int32)
	send := s.carrier(put.PutCopy, acks)
	for slot, id := range s.group.Holders[:config.Copies] {
		if s.copies[slot] == unsent {
			s.copies[slot] = underWay
			send(id, put, timeout, func(reply *wire.Reply, err error) {
				if err == nil && reply.Status == wire.OK && acks.Add(1) == config.Quorum {
					client.usualWait.Add((int64(client.Runtime.Elapsed()-began) - client.usualWait.Load()) / 16)
				}
				flight.answered()
				answers.Put(peers.Answer{From: id, Reply: reply, Err: err})
			})
		}
	}
}

// await returns once two holders have acknowledged the blob under one epoch. The third copy is never cancelled.
func (s *staging) await() error {
	began := s.Runtime.Elapsed()
	defer s.endWaitForRoom()
	s.send()
	if s.refusal != nil {
		return s.refusal
	}
	for s.group == nil || !s.collect() {
		if s.Runtime.Elapsed()-began >= patience {
			if s.fullSince != 0 {
				return s.errFull()
			}
			return fmt.Errorf("%w: %w", ErrUnavailable, cmp.Or(s.problem, wire.ErrTimeout))
		}
		if s.cutOff(s.Runtime.Elapsed() - began) {
			return fmt.Errorf("%w: this server reaches too few holders of any group", ErrUnavailable)
		}
		if err := s.reconsider(); err != nil {
			return err
		}
	}
	s.named = true
	return nil
}

// cutOff reports whether a blob that has been held for some time has no group within reach.
func (c *Client) cutOff(held time.Duration) bool {
	open := c.currentChoices(c.Feed.Current()).open
	return len(open) > 0 && !slices.ContainsFunc(open, func(g *config.Group) bool {
		return !c.Peers.OutOfReach(g.Holders[:config.Copies], config.Quorum, held)
	})
}

// collect takes answers until the blob is durable, and then reports true, or until it is time to reconsider.
func (s *staging) collect() bool {
	look := s.Runtime.Elapsed() + lookEvery
	for {
		wait := look - s.Runtime.Elapsed()
		if s.durable() {
			wait = 0 // only for the third holder's answer, if it has come
		}
		a, ok := s.answers.Take(wait)
		if !ok {
			return s.durable()
		}
		s.take(a)
		switch alive := s.count(acknowledged) + s.count(underWay); {
		case alive < config.Quorum:
			return false
		case alive < config.Copies:
			s.moveForThirdCopy()
		}
	}
}

// moveForThirdCopy follows the failure of one copy. Its holder may be down or full for minutes, and the blob would have
// two copies for that long. So it starts again in a group whose holders are all fit, if there is one, and only once.
func (s *staging) moveForThirdCopy() {
	if s.named || s.rounds > 1 || s.judge(s.group, s.data.Len()).unfit == 0 {
		return
	}
	cfg := s.Feed.Current()
	if best, fit := s.choose(cfg, s.preferOwn, s.data.Len()); best != nil && fit.unfit == 0 {
		s.restart(cfg, best)
	}
}

func (s *staging) take(a peers.Answer) {
	slot := slices.Index(s.group.Holders[:], a.From)
	assert.True(slot >= 0 && s.copies[slot] == underWay, "each answer is to a copy that is under way in this attempt")
	problem := a.Problem()
	if problem == nil {
		s.copies[slot] = acknowledged
		return
	}
	s.copies[slot], s.problem = unsent, problem
	switch {
	case a.Err != nil:
	case a.Reply.Status == wire.Full:
		s.copies[slot] = refusedAsFull
	case a.Reply.Status == wire.Redirect && !s.durable():
		s.Feed.Await(a.Reply.From.Config, configWait)
	}
}

// reconsider follows a wait in which the blob did not become durable. It moves the blob to a fitter group if there is one,
// and otherwise sends again what is missing. Copies that are merely slow are left alone.
func (s *staging) reconsider() error {
	cfg := s.Feed.Current()
	// While holders are slow, a choice judges hundreds of groups. Each waiting upload must not make one at every look.
	if s.group != nil && s.count(underWay)+s.count(acknowledged) == config.Copies {
		if present := cfg.Group(s.group.ID); present != nil && !present.Sealed {
			return nil
		}
	}
	best, fit := s.choose(cfg, s.preferOwn, s.data.Len())
	switch {
	case best == nil:
		s.problem = errors.New("the cluster has no group yet")
		s.Feed.Await(cfg.Version+1, configWait)
		return nil
	case s.group == nil:
		s.restart(cfg, best)
		return nil
	}
	present, rested := cfg.Group(s.group.ID), s.Runtime.Elapsed() >= s.restUntil
	switch {
	case present == nil || present.Sealed:
		s.restart(cfg, best)
	case !rested && s.rounds > hastyMoves && s.fullSince == 0:
	case fit.unfit < s.judge(present, s.data.Len()).unfit:
		s.restart(cfg, best)
	case !s.hasHolders(present) && !slices.ContainsFunc(s.currentChoices(cfg).open, s.hasHolders):
		return fmt.Errorf("%w: too many holders of every group are down", ErrUnavailable)
	case present.Epoch != s.group.Epoch:
		s.enter(present)
	case s.count(refusedAsFull) >= config.Quorum:
		return s.waitForRoom()
	case rested:
		s.sendMissing()
	}
	return nil
}

// hasHolders reports whether a group has a quorum of holders of copies that are not known to be down.
func (s *staging) hasHolders(g *config.Group) bool {
	return len(slices.DeleteFunc(slices.Clone(g.Holders[:config.Copies]), s.Peers.Gone)) >= config.Quorum
}

// release drops blobs that no record has named (rule B4). A member that misses the message drops them in its sweep.
func (c *Client) release(blobs []record.Blob) {
	ids := make([]record.BlobID, len(blobs))
	for i, b := range blobs {
		ids[i] = b.ID
	}
	c.Peers.SendEach(wire.Drops(c.Feed.Current(), ids), dropTimeout)
}
