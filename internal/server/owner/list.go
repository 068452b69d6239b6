package owner

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/records"
)

const (
	// maxListed bounds the entries in one answer, and maxRead the rows that are read for it.
	maxListed = 2000
	maxRead   = 8192
	// An answer ends once its parts name maxListedBlobs, since each part may name thousands.
	maxListedBlobs = 1 << 15
	// Stepping over this many entries costs about as much as seeking past them.
	maxSteps = 6
)

// List answers with a run of the routes' synced entries. It reads the bucket once, however many routes are asked for.
func (o *Owner) List(l *wire.List, left time.Duration) *wire.Reply {
	verdicts, spans, err := o.enterAll(l.Routes)
	if err != nil {
		return Failure(err)
	}
	run := listing{List: l, spans: spans, from: max(l.From, l.Prefix), reply: &wire.Reply{List: &wire.ListReply{Routes: verdicts}}}
	if len(spans) > 0 {
		if err := o.readInTurn(&run, left); err != nil {
			return Failure(err)
		}
	}
	for i, u := range l.Routes {
		if verdicts[i].Status == wire.OK {
			o.recheck(u, &verdicts[i])
		}
	}
	return run.reply
}

// enterAll is enter for a read of several routes, whose fences share a sync. It returns the spans of those that it admits.
func (o *Owner) enterAll(routes []wire.Under) (verdicts []wire.ScanVerdict, spans []record.Span, err error) {
	var needed config.Version
	for _, u := range routes {
		needed = max(needed, u.Config)
	}
	o.Feed.Await(needed, configWait)
	var tickets []*records.Ticket
	o.mu.Lock()
	for _, u := range routes {
		a := o.admit(u, serve)
		verdicts = append(verdicts, a.ScanVerdict)
		if a.Status == wire.OK {
			spans, tickets = append(spans, a.span), append(tickets, a.synced)
		}
	}
	o.mu.Unlock()
	for _, t := range tickets {
		if err := t.Wait(); err != nil {
			return nil, nil, err
		}
	}
	return verdicts, spans, nil
}

// listing fills in the reply to a List.
type listing struct {
	*wire.List
	spans       []record.Span // in order
	reply       *wire.Reply
	live, files int // in the reply
	blobs, text int // likewise

	from  string // entries below it are in a folder that has shown a live one
	steps int    // over such entries
	seek  bool   // the scan has stopped only to start again at from
}

// read returns how many rows that took.
func (l *listing) read(s *records.Store) (rows int, _ error) {
	skim := records.Skim{Bucket: l.spans[0].Bucket, End: pastPrefix(l.Prefix), Rows: maxRead, Hide: !l.Tombstones, FilesOnly: l.FilesOnly()}
	for {
		l.seek = false
		next, err := s.Skim(&skim, l.from, l.take)
		if err != nil {
			return 0, err
		}
		if !l.seek {
			next = max(next, l.from)
			l.reply.More, l.reply.List.Next, l.reply.List.Hid = next < skim.End, next, skim.Hid
			return maxRead - skim.Rows, nil
		}
	}
}

// pastPrefix returns the least name above all that a listing with the prefix shows.
func pastPrefix(prefix string) string {
	for n := len(prefix); n > 0; n-- {
		if prefix[n-1] != 0xff {
			return prefix[:n-1] + string([]byte{prefix[n-1] + 1})
		}
	}
	return record.FirstInternal
}

func (l *listing) covers(k record.Key) bool {
	if l.spans[0].Whole() {
		return true
	}
	hash := record.Hash(k.Name)
	i := sort.Search(len(l.spans), func(i int) bool { return l.spans[i].To >= hash })
	return i < len(l.spans) && l.spans[i].From <= hash
}

func (l *listing) take(e *record.Entry) bool {
	switch {
	case e.Key.Name < l.from:
		l.steps++
		l.seek = l.steps > maxSteps
		return !l.seek
	case !l.covers(e.Key):
		return true
	case l.live >= max(l.Limit, 1), l.files >= max(l.Files, 1), len(l.reply.Entries) == maxListed, l.blobs >= maxListedBlobs:
		return false
	case l.text >= cmp.Or(l.Bytes, wire.ListBytes):
		return false
	}
	e.Record.Abridge()
	if m := e.Record.Manifest; m != nil {
		e.Record.Manifest = &record.Manifest{Upload: m.Upload}
	}
	if !l.Blobs && !record.IsPart(e.Key.Name) {
		e.Record.Blobs = nil // only parts are read from a listing
	}
	l.blobs += len(e.Record.Blobs)
	l.text += len(e.Key.Name) + e.Record.Meta.Msgsize()
	if len(l.reply.Entries) == 64 {
		l.reply.Entries = slices.Grow(l.reply.Entries, max(min(l.Files, maxListed)-64, 0)) // it is probably a full page
	}
	l.reply.Entries = append(l.reply.Entries, *e)
	if folder := l.Passes(e); folder != "" {
		l.from, l.steps = record.PastFolder(folder), 0
		l.live++
	} else if l.Shows(e.Key.Name, &e.Record) {
		l.files++
		l.live++
	}
	return true
}
