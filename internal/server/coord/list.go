package coord

import (
	"sort"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// Selection is the files with a prefix, from a name on. With a delimiter, a page has only its first file of each folder.
type Selection struct {
	Prefix, Delimiter, From string
	Limit                   int
	// Spans, if there are any, limit it to the routes whose first hash lies in one of them. They are in order.
	Spans []record.Span
	// Abandoned, when set, reports whether the client has stopped waiting.
	Abandoned func() bool
	// Markers also selects the keys whose current version is a delete marker.
	Markers bool
	// Within, unless it is zero, ends the page with the first survey after that time, even if it is short or empty.
	Within time.Duration

	blobs bool
}

// List returns a page of Limit files, or fewer if it is the last or has run out of time.
// Each is as a read would have returned it.
func (c *Coordinator) List(bucket string, s Selection) (Page, error) {
	return c.newOp(Named(bucket, "")).list(s)
}

// ListByID is List in one bucket, and never in a later one of the same name.
func (c *Coordinator) ListByID(bucket record.BucketID, s Selection) (Page, error) {
	return c.newOp(ByID(record.Key{Bucket: bucket})).list(s)
}

// ListBlobs is List for an audit. The records have their blobs, though not the parts of their manifests.
func (c *Coordinator) ListBlobs(bucket record.BucketID, s Selection) (Page, error) {
	s.blobs = true
	return c.ListByID(bucket, s)
}

func (s *Selection) leavesOut(r config.RouteRef) bool {
	i := sort.Search(len(s.Spans), func(i int) bool { return s.Spans[i].To >= r.From })
	return len(s.Spans) > 0 && (i == len(s.Spans) || s.Spans[i].From > r.From)
}

// lister fills one page, in as many surveys as that takes. Its From moves on as it goes.
type lister struct {
	*op
	Selection
	page   Page
	routes map[config.RouteID]*op

	// askAll is set once an owner has hidden tombstones. The next surveys will then need every owner too.
	askAll bool
	// misses counts the surveys in a row that needed an owner who did not answer. After each, as many ask for every tombstone.
	misses, plainLeft int
}

func (o *op) list(s Selection) (page Page, err error) {
	err = o.peeking(func() (bool, error) {
		page, err = o.fillPage(s)
		return len(page.Files) > 0, err
	})
	return page, err
}

func (o *op) fillPage(s Selection) (Page, error) {
	l := lister{op: o, Selection: s, routes: map[config.RouteID]*op{}}
	began := o.Runtime.Elapsed()
	isLate := func() bool { return l.Within > 0 && l.From > s.From && o.Runtime.Elapsed()-began >= l.Within }
	for !l.page.Last && len(l.page.Files) < l.Limit && !isLate() {
		var s *survey
		err := o.run(func() (err error) {
			s, err = l.survey()
			return err
		})
		if err == nil && l.accept(s) {
			err = l.collect(s)
		}
		if err != nil {
			return Page{}, err
		}
		o.progressed()
	}
	l.page.Next, l.page.Bucket = l.From, o.key.Bucket
	return l.page, nil
}

func (l *lister) abandoned() bool { return l.Abandoned != nil && l.Abandoned() }

// accept reports whether a survey can be used, and chooses how the next will ask.
func (l *lister) accept(s *survey) bool {
	switch {
	case l.plainLeft > 0:
		l.plainLeft--
	case s.lacksAnOwner():
		l.misses++
		l.askAll, l.plainLeft = true, l.misses
		return false
	default:
		l.askAll, l.misses = s.hid(), 0
	}
	return true
}

// collect adds a survey's files to the page. It stops at the first name that some answer did not reach,
// since that server might hold a higher ballot of it, or a tombstone.
func (l *lister) collect(s *survey) error {
	next, last := s.reach()
	exposed, err := l.readExposed(s)
	if err != nil {
		return err
	}
	for c := range s.candidates() {
		if c.Name < l.From {
			continue // its folder has been shown
		}
		if !last && c.Name >= next {
			break
		}
		if len(l.page.Files) == l.Limit {
			next, last = c.Name, false
			break
		}
		if read, ok := exposed[c.Name]; ok {
			c.Record, c.confirmed = read, true
		}
		if err := l.confirm(&c, l.peek); err != nil {
			return err
		}
		if s.list.Shows(c.Name, &c.Record) {
			if err := l.add(c.Listed); err != nil {
				return err
			}
			if folder := record.Folder(c.Name, l.Prefix, l.Delimiter); folder != "" {
				l.From = record.PastFolder(folder)
			}
		} else if c.lastHeard {
			// That server took this file to be live, so no quorum has been heard about the names after it.
			next, last = record.Key{Name: c.Name}.Next().Name, false
		}
	}
	l.From, l.page.Last = max(l.From, next), last
	return nil
}

func (l *lister) add(f Listed) error {
	l.page.Files = append(l.page.Files, f)
	if l.listing == nil {
		return nil
	}
	return l.listing(&l.page.Files[len(l.page.Files)-1])
}

func (l *lister) confirm(c *candidate, p *peek) (err error) {
	if c.confirmed {
		return nil
	}
	if l.abandoned() {
		return ErrAbandoned
	}
	r := reader{op: l.newOp(ByID(record.Key{Bucket: l.key.Bucket, Name: c.Name}))}
	r.closing, r.peek = l.closing, p
	c.Record, err = r.resolve()
	c.Record.Inline = nil
	return err
}

// Each yields the live records of ref's bucket that have a prefix, in order from a name on, each as a read would have returned it.
// Internal names are on the route of their file, which ref must then be on too.
func (c *Coordinator) Each(ref Ref, prefix, from string, pageSize int, yield func(Listed) bool) error {
	return c.newOp(ref).each(prefix, from, pageSize, yield)
}

func (o *op) each(prefix, from string, pageSize int, yield func(Listed) bool) error {
	for {
		page, err := o.list(Selection{Prefix: prefix, From: from, Limit: pageSize})
		if err != nil {
			return err
		}
		for _, f := range page.Files {
			if !yield(f) {
				return nil
			}
		}
		if page.Last {
			return nil
		}
		from = page.Next
	}
}
