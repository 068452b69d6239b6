package owner

import (
	"slices"
	"strings"

	"baton.example/baton/internal/record"
	"baton.example/baton/internal/wire"
)

const (
	// maxListed bounds one page of a listing.
	maxListed = 2000
	// Stepping over this many entries costs about as much as seeking past them.
	maxSteps = 6
)

// List answers with a run of the route's synced entries.
func (o *Owner) List(l *wire.List) *wire.Reply {
	a, err := o.enter(l.Under, nil)
	return o.read(l.Under, a, err, func(reply *wire.Reply) (err error) {
		run := listing{List: l, span: a.span, limit: min(max(l.Limit, 1), maxListed), reply: reply, seek: true, from: max(l.From, l.Prefix)}
		for run.seek && err == nil {
			run.seek = false
			err = o.Store.Entries(record.Key{Bucket: a.span.Bucket, Name: run.from}, run.take)
		}
		return err
	})
}

// listing fills in the reply to a List.
type listing struct {
	*wire.List
	span  record.Span
	limit int
	reply *wire.Reply

	from  string // entries below it are in a folder that has shown a live one
	steps int    // over such entries
	seek  bool   // the scan has stopped only to start again at from
}

func (l *listing) take(e *record.Entry) bool {
	name := e.Key.Name
	switch {
	case name < l.from:
		l.steps++
		l.seek = l.steps > maxSteps
		return !l.seek
	case !strings.HasPrefix(name, l.Prefix) || record.Internal(name) != record.Internal(l.Prefix):
		return false
	case len(l.reply.Entries) == l.limit:
		l.reply.More = true
		return false
	case !l.span.Has(e.Key):
		return true
	}
	if m := e.Record.Manifest; m != nil {
		e.Record.Manifest = &record.Manifest{Upload: m.Upload}
	}
	if len(l.reply.Entries) == 64 {
		l.reply.Entries = slices.Grow(l.reply.Entries, l.limit-64) // it is probably a full page
	}
	l.reply.Entries = append(l.reply.Entries, *e)
	if folder := l.Passes(e); folder != "" {
		l.from, l.steps = record.PastFolder(folder), 0
	}
	return true
}
