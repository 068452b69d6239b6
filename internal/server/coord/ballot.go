package coord

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

func (c *Coordinator) newWriteID() record.WriteID { return record.WriteID(c.Runtime.Uint64()) }

// counterSpread parts the writes in a line that have counted past the same ballot. Of two with one counter, the second
// would lose its place.
const counterSpread = 1 << 12

// choose returns a ballot above all that the request has seen. Its counter is the cluster time if that is high enough.
// The time dates the file, and makes it likely that a ballot chosen before any query is already the highest.
func (o *op) choose(id record.WriteID, attempt uint32) record.Ballot {
	now := uint64(max(o.Now().UnixNano(), 0))
	o.counter = max(nextCounter(o.counter, now), now)
	if o.counter > now && o.versioned() {
		o.counter += uint64(id) % counterSpread
	}
	if o.ending != nil {
		o.counter += uint64(*o.ending - uint16(o.counter))
	}
	return record.Ballot{Window: o.window.Num, Counter: o.counter, Write: id, Attempt: attempt}
}

// nextCounter counts past the highest counter seen. If that is a date from clocks that were ahead, clients may have cached it,
// in whole seconds. So the first write after it goes on to the next second. Later ones stay near that second's start,
// or a busy key's date would run away from the time.
func nextCounter(seen, now uint64) uint64 {
	const second, farAhead, nearStart = uint64(time.Second), uint64(3 * time.Second), uint64(time.Millisecond)
	if seen > now+farAhead && seen%second >= nearStart {
		return seen - seen%second + second
	}
	return seen + 1
}

// announce returns a ballot that two owners of the window have heard of. It is above every ballot that was announced,
// promised or committed before the call. So a write that begins later counts past it, however late its record is sent.
//
// The first query proposes a guess. If the owners know of nothing as high, that is the only round trip.
func (o *op) announce(id record.WriteID, attempt uint32, q question) (record.Ballot, *findings, error) {
	q.intent, q.ballot, q.guess = wire.Propose, o.choose(id, attempt), true
	t, err := o.query(q)
	if err != nil || q.ballot.Counter > t.counter() {
		return q.ballot, t, err
	}
	// What the second query finds above the new ballot began after this call did, and may win.
	q.ballot, q.guess = o.choose(id, attempt), false
	t, err = o.query(q)
	return q.ballot, t, err
}

// id returns the id that all retries of a client's call share. The content is part of it,
// so a client that uses one name for two different writes is not told that the second has happened.
func (c Call) id(value *record.Record) record.WriteID {
	if c.Whole {
		value = new(record.Record)
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %t %d %q %q", c.Name, value.Live, value.Size, value.Meta.ETag, value.Meta.Headers))
	return record.WriteID(binary.BigEndian.Uint64(sum[:]))
}
