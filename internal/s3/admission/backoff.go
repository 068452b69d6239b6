package admission

import (
	"cmp"
	"time"
)

const (
	// Peers that answer within timely hold nothing back. A call makes several round trips, and repeats one that takes a second or two.
	timely = 200 * time.Millisecond
	// lateFor is how long peers must stay late. The answers that a stall has held up are soon followed by prompt ones.
	lateFor = time.Second
	// mostBackoff keeps some calls going, whose answers show a recovery.
	mostBackoff = 800 * time.Millisecond
	// The backoff follows the lateness by a quarter at each look, or one prompt answer would let the whole queue in.
	lookEvery, looksToFollow = 100 * time.Millisecond, 4
	forgetAfter              = 2 * time.Second
)

// backoff lengthens each pass by as much as most peers are late. One task uses it at a time.
//
// A pass shows only that this process has caught up. Most of a call's work is at peers, and if that piles up there, round trips
// time out and are repeated until nothing finishes. With the backoff a pass takes about one round trip, so calls start as others end.
type backoff struct {
	roundTrip         func() time.Duration
	looked, lateSince time.Duration
	length            time.Duration
}

func (b *backoff) at(now time.Duration) time.Duration {
	if b.roundTrip == nil || now-b.looked < lookEvery {
		return b.length
	}
	if now-b.looked > forgetAfter {
		b.lateSince, b.length = 0, 0
	}
	b.looked = now
	late := min(max(b.roundTrip()-timely, 0), mostBackoff)
	b.lateSince = cmp.Or(b.lateSince, now)
	if late == 0 {
		b.lateSince = 0
	}
	if b.length > 0 || now-b.lateSince >= lateFor {
		b.length += (late - b.length) / looksToFollow
	}
	if b.length < grain {
		b.length = 0
	}
	return b.length
}
