package owner

import (
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/records"
)

// hintBytesPerKey bounds a page of hints, for each key that a page of a scan may hold.
const hintBytesPerKey = 128

// Hints reads the change log for the change feed. It obeys no fence, since a hint shows no record, and the log keeps
// its lines when a route leaves.
func (o *Owner) Hints(req *wire.Hints) *wire.Reply {
	o.Feed.Await(req.Config, configWait)
	// A query can show a record a moment before the head has passed its line.
	if err := o.Store.Submit(records.Batch{}).Wait(); err != nil {
		return Failure(err)
	}
	head := o.Store.Head()
	cfg := o.Feed.Current() // it is read second, so it has the window of every stamp up to the head
	if cfg.Version < req.Config || cfg.Server(o.Self).Boot != o.Boot {
		return &wire.Reply{Status: wire.NotReady}
	}
	page := &wire.HintsReply{Cursor: head, Proven: cfg.Server(o.Self).Proven()}
	after := req.After.Seq
	switch trimmed := o.Store.Trimmed(); {
	case req.FromHead:
		after = head.Seq
	case o.Store.Continues(req.After) && after >= trimmed:
	case trimmed == 0:
		after, page.Restarted = 0, true
	default:
		after, page.Restarted, page.Gap = head.Seq, true, cfg.Version
	}
	lines, size := 0, 0
	err := o.Store.Hints(after, head.Seq, func(seq record.Seq, h record.Hint) bool {
		if !h.Ballot.IsZero() && req.Scope.Has(h.Key) {
			if h.Stamp == 0 && cfg.Bucket(h.Key.Bucket) != nil {
				h.Stamp = cfg.RouteOf(h.Key).Last().Num // too high a stamp only keeps the hint open for longer
			}
			page.Hints, size = append(page.Hints, h), size+h.Msgsize()
		}
		lines++
		full := size >= o.Page*hintBytesPerKey || lines >= o.Page*examinedPerKey
		if full {
			page.Cursor.Seq = seq
		}
		return !full
	})
	if err != nil {
		return Failure(err)
	}
	page.AtHead = page.Cursor == head
	return &wire.Reply{Hints: page}
}
