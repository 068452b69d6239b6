package pieces

import (
	"cmp"
	"fmt"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/turns"
)

// A disk does its work in order of arrival, so all that is under way delays the next piece. It is given just enough to
// stay busy. The rest waits in turns, where a bucket that asks for little passes one that asks for much.
const (
	// busyBytes under way keep a disk busy, if its syncs are quick. Reads and writes each get so much.
	busyBytes = 8 << 20
	// A quick device writes a byte in quickByte, and a slow one in slowByte.
	quickByte, slowByte = time.Nanosecond, 20 * time.Nanosecond
	// pieceWork stands for the costs of a read or a write that do not depend on its size.
	pieceWork  = 64 << 10
	fewWaiters = 16
)

// Asker says in whose turn a read or a put is served, and how long it may wait for that.
// With no Patience, a read waits until its disk would count as stalled, and a put until it would have failed.
type Asker struct {
	Bucket   record.BucketID
	Patience time.Duration
}

// diskTurns are the queues in front of one disk.
type diskTurns struct {
	reads, puts *turns.Queue
	// syncTime is what a sync takes beyond the writing of its bytes. Two syncs' worth is what a quick device writes in twice that.
	syncTime env.Usual
}

// init lets puts wait until they expire or fill the memory. Their writers refuse an overload, a whole blob at a time.
// Holders that each refused some copies would leave many blobs to repair.
func (d *diskTurns) init(rt env.Runtime, queueBytes int64) {
	d.reads = turns.New(rt, turns.Options{Fits: turns.Width(busyBytes), FewWaiters: fewWaiters, MostWaiters: maxCalls})
	d.puts = turns.New(rt, turns.Options{
		Fits: func(underWay, _ turns.Work) bool {
			return int64(underWay) < min(max(busyBytes, int64(2*d.syncTime.Time()/quickByte)), queueBytes)
		},
		MostWaiters: maxQueued, MostWaiting: turns.Work(2 * queueBytes),
	})
}

// noteSync is told how long the commit of some changes took.
func (d *diskTurns) noteSync(changes []*change, took time.Duration) {
	bytes := 0
	for _, c := range changes {
		bytes += c.piece.Data.Len()
	}
	d.syncTime.Observe(max(took-time.Duration(bytes)*slowByte, 0))
}

// await returns once a turn has begun. Its error is ErrBusy, and also the queue's.
func (a Asker) await(q *turns.Queue, t *turns.Turn, longest time.Duration) error {
	t.Bucket, t.Patience = uint64(a.Bucket), cmp.Or(a.Patience, longest)
	if err := q.Await(*t); err != nil {
		return fmt.Errorf("%w: %w", ErrBusy, err)
	}
	return nil
}

// PutTurn is the right to put some pieces now.
type PutTurn struct {
	queue *turns.Queue
	work  turns.Work
}

// AwaitTurn comes before a PutAll of pieces of one group. If it returns nil, Leave must follow.
func (s *Store) AwaitTurn(batch []Piece, a Asker) (PutTurn, error) {
	s.mu.Lock()
	var home *volume
	if g := s.groups[batch[0].ID.Group()]; g != nil && len(g.parts) > 0 {
		home = g.home()
	} else {
		home = s.firstHome()
	}
	s.mu.Unlock()
	t := turns.Turn{Begun: true}
	for _, p := range batch {
		t.Work += turns.Work(pieceWork + p.Data.Len())
	}
	err := a.await(home.turns.puts, &t, hungTicks*tick)
	return PutTurn{home.turns.puts, t.Work}, err
}

// Leave ends the turn.
func (t PutTurn) Leave() { t.queue.Leave(&turns.Turn{Work: t.work}) }

// serveRead runs a client's read in its caller's task, which saves two wake-ups. A disk that hangs keeps such callers,
// but only as many as have turns. Other reads are of a size that is not known before.
func (v *volume) serveRead(r reading) (content, error) {
	read, t := func() (content, error) { return v.read(r) }, turns.Turn{Work: pieceWork}
	if r.forClient {
		t.Work += turns.Work(min(r.length, record.MaxBlobSize))
	}
	if err := r.asker.await(v.turns.reads, &t, stalledTicks*tick); err != nil {
		return content{}, err
	}
	defer v.turns.reads.Leave(&t)
	if r.forClient {
		return serveInPlace(v, read)
	}
	c, err := serve(v, read)
	v.turns.reads.Charge(t.Bucket, turns.Work(c.blocks.Buffer.Len()))
	return c, err
}
