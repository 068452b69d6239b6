package reclaim

import (
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/sys/env"
)

const (
	// maxReads bounds the keys of one page that are read one by one, and readers how many of them at once.
	maxReads       = 256
	readers        = 8
	confirmTimeout = time.Second
)

// outcome is what examining a note has found.
type outcome struct {
	verdict verdict
	// unread says that the owners know of no download of the blobs.
	unread bool
}

// examine asks the owners about a page of notes, and returns an outcome for each.
func (r *Reclaimer) examine(cfg *config.Config, notes []*record.Note) map[*record.Note]outcome {
	outcomes := make(map[*record.Note]outcome, len(notes))
	var open []*query
	var untested []*record.Note
	for _, n := range notes {
		switch route := cfg.RouteOf(n.Key); {
		case n.State == record.Dead:
			outcomes[n] = outcome{dead, true}
		case bucketDeleted(cfg, n.Key.Bucket):
			outcomes[n] = outcome{dead, r.Owner.UnreadInDeletedBucket(n.Key)}
		case route == nil:
		default:
			open = append(open, r.openQuery(n, route))
		}
	}
	r.inspect(cfg, open, false)
	confirmed := r.confirm(open)
	for _, q := range open {
		winner, isConfirmed := confirmed[q]
		switch n := q.note; {
		case n.State == record.Swept:
			outcomes[n] = outcome{dead, heardEnough(q.windows, q.answers) && unread(q.answers)}
		case isConfirmed && winner.Names:
			outcomes[n] = outcome{verdict: live} // keeping needs no mark, so the sweep asks for one only where it may drop
		case n.State == record.Untested:
			untested = append(untested, n)
		case !isConfirmed:
		case releaseVerdict(n.Origin, winner) == undecided:
			// The record lost to an older value, or the tombstone above it has been forgotten. Only the sweep's test can tell.
			untested = append(untested, n)
		default:
			outcomes[n] = outcome{releaseVerdict(n.Origin, winner), unread(q.answers)}
		}
	}
	r.testAsSweep(r.Feed.Current(), untested, outcomes)
	return outcomes
}

// testAsSweep adds the outcomes of rule B5's test.
func (r *Reclaimer) testAsSweep(cfg *config.Config, notes []*record.Note, outcomes map[*record.Note]outcome) {
	var queries []*query
	for _, n := range notes {
		if q := r.sweepQuery(n, cfg.RouteOf(n.Key)); q != nil {
			queries = append(queries, q)
		}
	}
	r.inspect(cfg, queries, true)
	for _, q := range queries {
		outcomes[q.note] = outcome{sweepVerdict(&q.windows[0], q.answers), unread(q.answers)}
	}
}

// confirm returns the confirmed record for each query, where one can be had. Owners disagree while a key is being written,
// or after a write has failed. For a displaced note such a key is read as a client would, which writes its winner back.
func (r *Reclaimer) confirm(queries []*query) map[*query]wire.Finding {
	confirmed := make(map[*query]wire.Finding, len(queries))
	type read struct {
		queries []*query // of one key
		winner  *record.Record
	}
	var reads []*read
	byKey := map[record.Key]*read{}
	for _, q := range queries {
		winner, ok := confirmedRecord(q.windows, q.answers)
		switch k := q.note.Key; {
		case ok:
			confirmed[q] = winner
		case q.note.State != record.Displaced, !heardEnough(q.windows, q.answers):
		case byKey[k] != nil:
			byKey[k].queries = append(byKey[k].queries, q)
		case len(reads) < maxReads:
			byKey[k] = &read{queries: []*query{q}}
			reads = append(reads, byKey[k])
		}
	}
	var failures atomic.Int32
	env.Each(r.Runtime, reads, readers, func(rd *read) {
		if failures.Load() >= readers || r.Tasks.Stopped() {
			return // each failure takes a timeout, and the page must end
		}
		if winner, err := r.Confirmed(rd.queries[0].note.Key, confirmTimeout); err != nil {
			failures.Add(1)
		} else {
			rd.winner = &winner
		}
	})
	for _, rd := range reads {
		for _, q := range rd.queries {
			if w := rd.winner; w != nil {
				confirmed[q] = wire.Finding{Version: w.Version, Origin: w.Origin, Names: owner.NamesAny(w, q.note.Blobs)}
			}
		}
	}
	return confirmed
}
