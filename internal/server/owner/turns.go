package owner

import (
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/turns"
)

// Reads of the store take turns by bucket, so that one whose keys are cold, or which lists without pause, mostly
// delays itself. Work is counted in rows. Nothing else that waits is done during a turn.
const (
	// lookUpsAtOnce keeps a disk busy.
	lookUpsAtOnce = 64
	// A listing costs as much as listRows more than it reads. A full page has pageRows.
	listRows, pageRows      = 64, 1000
	fewWaiters, mostWaiters = 16, 8192
)

// queues keeps listings apart, so that no query waits for a page to end.
type queues struct{ lookUps, listings *turns.Queue }

// newQueues gives listings half of the cores. Their coordinators need more than the other half to use the answers.
func newQueues(o Options) queues {
	queue := func(width int) *turns.Queue {
		return turns.New(o.Runtime, turns.Options{Fits: turns.Width(turns.Work(width)), FewWaiters: fewWaiters, MostWaiters: mostWaiters})
	}
	return queues{lookUps: queue(lookUpsAtOnce), listings: queue(max(o.Cores/2, 1) * pageRows)}
}

// turnFor returns the place of a query in the queue of look-ups.
func turnFor(req *wire.Request) turns.Turn {
	t := turns.Turn{Bucket: uint64(req.Team()), Work: 1, Urgent: req.Urgent()}
	if !t.Urgent {
		t.Patience = req.Left
	}
	return t
}

func (o *Owner) lookUp(q *wire.Query, t turns.Turn) (record.Entry, error) {
	if err := o.queues.lookUps.Await(t); err != nil {
		assert.True(!t.Urgent, "a round that has begun is never refused")
		return record.Entry{}, err
	}
	defer o.queues.lookUps.Leave(&t)
	return o.Store.Get(q.Key, q.Inline)
}

// readInTurn charges the rows that were passed over too, such as tombstones and other routes' keys.
func (o *Owner) readInTurn(l *listing, left time.Duration) error {
	wanted := min(max(l.Files, 1), maxListed)
	t := turns.Turn{Bucket: uint64(l.spans[0].Bucket), Work: turns.Work(listRows + wanted), Patience: left}
	if err := o.queues.listings.Await(t); err != nil {
		return err
	}
	defer o.queues.listings.Leave(&t)
	rows, err := l.read(o.Store)
	o.queues.listings.Charge(t.Bucket, turns.Work(rows-wanted))
	return err
}
