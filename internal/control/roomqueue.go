package control

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// roomQueue deals the garbage that is about to be released to the blobs that wait for room, in the order of their coming.
// Those that get none are refused at once. Writers keep to the order: a holder takes whatever fits.
type roomQueue struct {
	waits        []wire.RoomWait
	sum, largest int64 // of the servers' garbage
	uncounted    bool
}

func (q *roomQueue) add(u wire.Usage, waits []wire.RoomWait) {
	q.waits = append(q.waits, waits...)
	q.sum, q.largest = q.sum+u.Garbage, max(q.largest, u.Garbage)
	q.uncounted = q.uncounted || u.Releasing && u.Garbage == 0
}

// deal returns the fields of a wire.ReportReply.
func (q *roomQueue) deal() (rationed bool, roomFor []wire.RoomWait) {
	const mostNamed = 256                                     // every server is sent them
	left := max(q.sum/int64(len(config.Owners{})), q.largest) // every owner of a key counts its garbage
	slices.SortStableFunc(q.waits, func(a, b wire.RoomWait) int { return cmp.Compare(a.Since, b.Since) })
	for _, w := range q.waits {
		if q.uncounted || w.Bytes <= left+w.Room {
			left, roomFor = left-w.Bytes, append(roomFor, w)
		}
	}
	rationed = len(roomFor) < len(q.waits) && len(roomFor) <= mostNamed
	return rationed, roomFor[:min(len(roomFor), mostNamed)]
}
