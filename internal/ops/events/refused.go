package events

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"baton.example/baton/internal/proto/record"
)

// If a post were repeated until it is taken, one file that the app cannot handle would stop every team's events.
// So an event that the webhook refuses by itself is set aside in the state, and posted again from there until it is taken.

const (
	// refusedTable, like postedTable, begins no row of knownFiles. The rest of a row's key is a row of those.
	refusedTable = 0xfe
	// retryEvery is the least pause between two rounds over the events that have been set aside.
	retryEvery = 10 * time.Second
	// Posts that are refused again take one part in retryShare of the time at most.
	retryShare = 10
)

// event is a record, and its key among the refused.
type event struct {
	Record
	row []byte
}

func eventOf(bucket record.BucketID, key string, r Record) event {
	return event{r, append(refusedRows(bucket, record.Hash(key)), key...)}
}

func refusedRows(bucket record.BucketID, hash uint64) []byte {
	return append([]byte{refusedTable}, placeOf(bucket, hash)...)
}

func (e event) logged() []any {
	return []any{"event", e.Name, "bucket", e.S3.Bucket.Name, "key", e.S3.Object.Key}
}

// refusedEvents has the latest event of each file that the webhook has refused.
type refusedEvents struct {
	db    *pebble.DB
	count int
	// The next retry is due at a time, and posts the events from a row on.
	due  time.Time
	from []byte
}

func openRefused(db *pebble.DB) (*refusedEvents, error) {
	r := &refusedEvents{db: db}
	err := r.each(refusedRows(0, 0), []byte{refusedTable + 1}, func(event) bool { r.count++; return true })
	return r, err
}

// each visits the events in a span of rows, until visit returns false.
func (r *refusedEvents) each(from, to []byte, visit func(event) bool) error {
	rows, err := r.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	for more := rows.First(); more; more = rows.Next() {
		e := event{row: append([]byte(nil), rows.Key()...)}
		if err = json.Unmarshal(rows.Value(), &e.Record); err != nil || !visit(e) {
			break
		}
	}
	return errors.Join(err, rows.Close())
}

// compare reports whether an event of the same file has been set aside, and whether that is a later one.
func (r *refusedEvents) compare(e event) (found, later bool, _ error) {
	err := r.each(e.row, append(e.row[:len(e.row):len(e.row)], 0), func(kept event) bool {
		found, later = true, kept.S3.Object.Sequencer > e.S3.Object.Sequencer
		return false
	})
	return found, later, err
}

// add syncs, since the checkpoint may then pass the event.
func (r *refusedEvents) add(e event) error {
	found, later, err := r.compare(e)
	if err != nil || later {
		return err
	}
	if !found {
		r.count++
	}
	encoded, _ := json.Marshal(e.Record) // it has only strings and numbers
	return r.db.Set(e.row, encoded, pebble.Sync)
}

// remove forgets what the given events are, or replace. A crash can only repeat one.
func (r *refusedEvents) remove(events []event) error {
	for i := 0; i < len(events) && r.count > 0; i++ {
		found, later, err := r.compare(events[i])
		if found && !later {
			r.count--
			err = r.db.Delete(events[i].row, pebble.NoSync)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// offer posts events, and outlasts an outage of the webhook. It returns the webhook's refusal, if it gives one.
func (f *follower) offer(ctx context.Context, events []event) (refusal, _ error) {
	records := make([]Record, len(events))
	for i, e := range events {
		records[i] = e.Record
	}
	err := f.persist(ctx, "post to the webhook", func() error {
		if refusal = f.Webhook.post(ctx, records); isOutage(refusal) {
			return refusal
		}
		return nil
	})
	if err != nil || refusal != nil {
		return refusal, err
	}
	return nil, f.refused.remove(events)
}

// post returns once each event has been taken or set aside. It halves a post that is refused, to find the events at fault.
func (f *follower) post(ctx context.Context, events []event) error {
	switch refusal, err := f.offer(ctx, events); {
	case err != nil || refusal == nil:
		return err
	case len(events) == 1:
		f.Log.Warn("the webhook has refused an event, which is kept to be posted again", append(events[0].logged(), "error", refusal)...)
		return f.refused.add(events[0])
	}
	if err := f.post(ctx, events[:len(events)/2]); err != nil {
		return err
	}
	return f.post(ctx, events[len(events)/2:])
}

// retryRefused posts some of the events that have been set aside, if that is due. Its posts grow while they are taken.
// It reports whether more are due at once.
func (f *follower) retryRefused(ctx context.Context) (more bool, _ error) {
	r, began := f.refused, time.Now()
	if r.count == 0 || began.Before(r.due) {
		return false, nil
	}
	var wasted, rest time.Duration
	for size := 1; rest == 0 && time.Since(began) < listFor; {
		var events []event
		from := append([]byte{refusedTable}, r.from...)
		if err := r.each(from, []byte{refusedTable + 1}, func(e event) bool { events = append(events, e); return len(events) < size }); err != nil {
			return false, err
		}
		if len(events) == 0 {
			r.from, rest = nil, retryEvery
			break
		}
		sent := time.Now()
		refusal, err := f.offer(ctx, events)
		if err != nil {
			return false, err
		}
		if refusal == nil || len(events) == 1 {
			r.from = append(events[len(events)-1].row[1:], 0)
		}
		size = min(2*size, maxBatch)
		if refusal != nil {
			size, wasted = 1, wasted+time.Since(sent)
			f.warnOfRefused(events[0], refusal)
		}
	}
	rest = max(rest, (retryShare-1)*wasted)
	r.due = time.Now().Add(rest)
	return rest == 0, nil
}

func (f *follower) warnOfRefused(e event, refusal error) {
	if time.Since(f.warnedOfRefused) >= lagWarning {
		f.warnedOfRefused = time.Now()
		f.Log.Warn("the webhook still refuses some events", append(e.logged(), "error", refusal, "kept", f.refused.count)...)
	}
}

// dropRefused is for a deleted bucket, whose events would pass for those of a new one of its name. Its Resync stands for them.
func (f *follower) dropRefused(bucket record.BucketID) (err error) {
	errEach := f.refused.each(refusedRows(bucket, 0), refusedRows(bucket+1, 0), func(e event) bool {
		f.Log.Warn("a refused event is dropped, since its bucket has been deleted", e.logged()...)
		err = f.refused.remove([]event{e})
		return err == nil
	})
	return errors.Join(err, errEach)
}
