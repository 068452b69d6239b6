package activity

import (
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const (
	maxTaps   = 16
	maxListed = 1000
	// maxLease bounds how long the tap of an operator who has gone costs anything.
	maxLease = time.Hour
)

// Call is what the Recorder needs of every S3 call.
type Call struct {
	Bucket, Key string
	Wait        time.Duration
	Bytes       int64
	Refused     bool
	// Repeat says that the client's call is counted elsewhere, since a gateway has given up this attempt.
	Repeat bool
}

// Recorder follows the S3 calls of one server, in bounded memory. It is safe for concurrent use.
type Recorder struct {
	*Meter

	mu              sync.Mutex
	served, refused slowest
	taps            []*tap
}

// NewRecorder takes what NewMeter does.
func NewRecorder(rt env.Runtime, dirs []string) *Recorder {
	return &Recorder{Meter: NewMeter(rt, dirs)}
}

// Note takes a call that has ended. Its account costs more, so it is asked for only if it will be kept.
func (r *Recorder) Note(c Call, account func() wire.TracedCall) {
	now, kept := r.rt.Elapsed(), &r.served
	if c.Refused {
		kept = &r.refused
	}
	var followers []*tap
	r.mu.Lock()
	slow := kept.shelf(now, c.Bucket).takes(c.Wait)
	r.closeOldTaps(now)
	for _, t := range r.taps {
		if t.note(&c) {
			followers = append(followers, t)
		}
	}
	r.mu.Unlock()
	if !slow && followers == nil {
		return
	}
	traced := account()
	r.mu.Lock()
	defer r.mu.Unlock()
	kept.shelf(now, c.Bucket).add(traced)
	for _, t := range followers {
		t.calls = append(t.calls, traced)
	}
}

func (r *Recorder) closeOldTaps(now time.Duration) {
	r.taps = slices.DeleteFunc(r.taps, func(t *tap) bool { return t.until <= now })
}

// Answer takes what returns the totals of this server's calls to its peers.
func (r *Recorder) Answer(asked wire.Activity, peerTotals func() []wire.PeerCalls) *wire.Reply {
	asked.Most = min(max(asked.Most, 0), maxListed)
	var peers []wire.PeerCalls
	if asked.Counts {
		peers = peerTotals()
	}
	now, answer := r.rt.Elapsed(), &wire.ActivityReply{}
	if asked.Tap == 0 {
		answer.Calls = r.recent(now, &asked)
	} else if old, err := r.renewTap(now, asked, peers); err != nil {
		return wire.Fail(err)
	} else if old != nil {
		answer = old.answer(now, peers)
	}
	answer.Timings = r.Timings()
	if !asked.Keys {
		answer.Keys = nil
		for i := range answer.Calls {
			answer.Calls[i].Key, answer.Calls[i].Session = "", ""
		}
	}
	return &wire.Reply{Activity: answer}
}

func (r *Recorder) recent(now time.Duration, asked *wire.Activity) []wire.TracedCall {
	r.mu.Lock()
	found := append(r.served.find(now, asked), r.refused.find(now, asked)...)
	r.mu.Unlock()
	return wire.Notable(found, asked.Most)
}

// renewTap returns a copy of what the tap had gathered, or nil if it was not open.
func (r *Recorder) renewTap(now time.Duration, asked wire.Activity, peers []wire.PeerCalls) (old *tap, _ error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closeOldTaps(now)
	fresh := tap{
		asked: asked, since: now, until: now + min(asked.Lease, maxLease),
		buckets: loads{}, keys: loads{}, seed: maphash.MakeSeed(), peersBefore: peers,
	}
	switch i := slices.IndexFunc(r.taps, func(t *tap) bool { return t.asked.Tap == asked.Tap }); {
	case i >= 0:
		old = new(*r.taps[i])
		*r.taps[i] = fresh // in place, since a Note may be about to add a call
	case len(r.taps) == maxTaps:
		return nil, fmt.Errorf("%d others are watching this server already", maxTaps)
	default:
		r.taps = append(r.taps, &fresh)
	}
	return old, nil
}
