package coord

import (
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// rivalDates is what a write's queries have shown of the dates of the key's other values, stored or on their way.
// Of any two writes, the higher hears of the lower before it commits, on an owner that both have asked.
type rivalDates struct {
	write  record.WriteID // 0 unless the request is a write
	latest int64
	// saved is the latest date of a file that an owner has shown.
	saved int64
	// forgotten is set if the write's reservation does not say what its announcement heard.
	forgotten bool
	// marked is the origin under which the value was last marked. All that is sent under one origin is the same.
	marked record.Ballot
}

// Second says whether an earlier write to the key may be dated in the same second as a reserved ballot.
type Second uint8

// Tokens carry these numbers.
const (
	UnknownSecond Second = iota // the token is from before format 5
	OwnSecond
	SharedSecond
)

func startOfSecond(date int64) int64 { return date - date%int64(time.Second) }

// secondOf decides for a ballot that has just been announced. Later writes count past it, and mark themselves.
func (d *rivalDates) secondOf(b record.Ballot) Second {
	if d.latest >= startOfSecond(b.Date()) {
		return SharedSecond
	}
	return OwnSecond
}

// recall takes what the announcement of a reserved ballot has heard. r may be nil.
func (d *rivalDates) recall(r *Reservation) {
	if r == nil || r.Swap {
		return
	}
	d.forgotten = r.Second == UnknownSecond
	if r.Second == SharedSecond {
		d.latest = r.Ballot.Date()
	}
}

func (d *rivalDates) hear(r *wire.Reply) {
	stored := &r.Entries[0].Record
	d.latest = max(d.latest, int64(r.Rival), stored.Origin.Date(), stored.Meta.Modified)
	if stored.Live {
		d.saved = max(d.saved, stored.Origin.Date())
	}
}

// markDate notes in a file that is about to be sent whether clients, who see whole seconds, may know another by its date.
func (w *writer) markDate() {
	if w.dates.marked == w.Value.Origin || w.Removal != nil || w.Copy {
		return
	}
	meta := &w.Value.Meta
	w.dates.marked = w.Value.Origin
	second := startOfSecond(meta.Modified)
	meta.SharedSecond = w.Value.Live && (w.dates.latest >= second || w.remadeSince(config.Time(second)))
}

// remadeSince reports whether the bucket may follow one of its name that was deleted at or after a time.
func (o *op) remadeSince(t config.Time) bool {
	b := o.config.Bucket(o.key.Bucket)
	return b.Created >= t && o.config.Passed(config.CallOn(b.Name, t-1), b.Created, new(config.Delta))
}
