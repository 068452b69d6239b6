package owner

import (
	"cmp"
	"errors"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/pace"
)

// These bound the work for a page, for each key that it may hold.
const (
	examinedPerKey = 8
	bytesPerKey    = 256
)

// scan is one page of a scan, as its source builds it.
type scan struct {
	owner   *Owner
	page    int // how many keys the answer holds
	urgency pace.Urgency
	under   []wire.Under
	spans   []record.Span
	reply   wire.ScanReply
	places  map[record.Key]int // in reply.Digests
	leftOut bool               // some entry has not changed after its route's cursor
}

// begin admits every route, and waits once for all their fences.
func (o *Owner) begin(under []wire.Under, how access) (*scan, error) {
	s := &scan{owner: o, urgency: how != follow, under: under, places: map[record.Key]int{}}
	var newest config.Version
	for _, u := range under {
		newest = max(newest, u.Config)
	}
	o.Feed.Await(newest, configWait)
	admitted := make([]admission, len(under))
	for i, u := range pace.Paced(o.Store.Pacer, s.urgency, under) {
		o.mu.Lock()
		admitted[i] = o.admit(u, how)
		o.mu.Unlock()
	}
	for _, a := range admitted {
		if a.Status == wire.OK {
			if err := a.synced.Wait(); err != nil {
				return nil, err
			}
		}
		s.reply.Routes, s.spans = append(s.reply.Routes, a.ScanVerdict), append(s.spans, a.span)
	}
	return s, nil
}

// end withdraws the routes whose admission has lapsed during the read.
func (s *scan) end() *wire.Reply {
	for i, u := range pace.Paced(s.owner.Store.Pacer, s.urgency, s.under) {
		if v := &s.reply.Routes[i]; v.Status == wire.OK {
			s.owner.recheck(u, v)
		}
	}
	return &wire.Reply{Scan: &s.reply}
}

// Scan is the source's side of rules 5 and 6: it says which entries have changed since each route's cursor.
func (o *Owner) Scan(req *wire.Scan) *wire.Reply {
	how := follow
	if req.Pull {
		how = pull
	}
	return o.scan(req, how, o.Page)
}

func (o *Owner) scan(req *wire.Scan, how access, page int) *wire.Reply {
	under := make([]wire.Under, len(req.Routes))
	for i, r := range req.Routes {
		under[i] = r.Under
	}
	s, err := o.begin(under, how)
	if err != nil {
		return Failure(err)
	}
	s.page = page
	// The fences are synced, so every commit admitted under an earlier window lies at or before head.
	head := o.Store.Head()
	s.placeCursors(req, head)
	if err := s.readLog(head); err != nil {
		return Failure(err)
	}
	began := o.Runtime.Elapsed()
	if err := s.readByName(head); err != nil {
		return Failure(err)
	}
	if s.leftOut { // the reader paces itself only by what it is shown
		env.Sleep(o.Runtime, o.Store.Pacer.Pause(s.urgency, o.Runtime.Elapsed()-began))
	}
	for i := range s.reply.Routes {
		v := &s.reply.Routes[i]
		v.Done = v.Status == wire.OK && !v.Cursor.Partial && v.Cursor.Log.Seq == head.Seq
	}
	return s.end()
}

// placeCursors starts each route from its cursor or the look-back span, whichever is earlier.
// A route whose cursor this log does not continue is read whole, and its log from here on. So is one whose part of the
// log has been trimmed, but each row has the place of its last change, so only what the log would have shown is sent.
func (s *scan) placeCursors(req *wire.Scan, head record.Position) {
	st := s.owner.Store
	trimmed, lookBack := st.Trimmed(), head.Seq
	if req.LookBack {
		lookBack = st.SeqBefore(s.owner.Feed.Current().Settings.LookBack)
	}
	for i, r := range req.Routes {
		c := r.Cursor
		continues := st.Continues(c.Log)
		switch {
		// A whole read that has yet to begin has no use for the log so far.
		case continues && c.Log.Seq >= trimmed && (!c.Partial || c.Rest != ""):
			c.Log.Run = head.Run
			if !c.Partial { // which would only bring it close to the trimmed end
				c.Log.Seq = min(c.Log.Seq, lookBack)
			}
		case !continues || s.owner.Feed.Current().Format < format.Seven:
			c = wire.Cursor{Log: head, Partial: true}
		case c.Partial:
			c = wire.Cursor{Log: head, Partial: true, After: c.After}
		default:
			c = wire.Cursor{Log: head, Partial: true, After: c.Log.Seq}
		}
		assert.That(c.After <= head.Seq, "a read leaves out the changes up to %d, in a log that ends at %d", c.After, head.Seq)
		s.reply.Routes[i].Cursor = c
	}
}

func (s *scan) add(d record.Digest) {
	if i, ok := s.places[d.Key]; ok {
		s.reply.Digests[i] = d
		return
	}
	s.places[d.Key] = len(s.reply.Digests)
	s.reply.Digests = append(s.reply.Digests, d)
}

// readByName carries on the routes that are being read whole. One that is behind in the log catches up there first,
// since it must begin again if the log is trimmed past its cursor.
func (s *scan) readByName(head record.Position) error {
	var buckets []record.BucketID
	routes := map[record.BucketID][]int{}
	for i, span := range s.spans {
		if v := &s.reply.Routes[i]; v.Status != wire.OK || !v.Cursor.Partial || v.Cursor.Log.Seq < head.Seq {
			continue
		}
		if routes[span.Bucket] == nil {
			buckets = append(buckets, span.Bucket)
		}
		routes[span.Bucket] = append(routes[span.Bucket], i)
	}
	left := budget{keys: s.page, rows: s.page * examinedPerKey}
	for _, bucket := range buckets {
		if left.isSpent() {
			break
		}
		if err := s.readBucket(bucket, routes[bucket], &left); err != nil {
			return err
		}
	}
	return nil
}

// budget is how many more keys a page may show, and how many more rows it may read for that.
type budget struct{ keys, rows int }

func (b *budget) isSpent() bool { return b.keys <= 0 || b.rows <= 0 }

// readBucket reads on in some routes of one bucket, given by their places in the scan. Their keys are mingled in the
// index, so one pass serves them all. It begins with the route that is furthest behind, and the others join on the way.
func (s *scan) readBucket(bucket record.BucketID, routes []int, left *budget) error {
	rest := func(i int) string { return s.reply.Routes[i].Cursor.Rest }
	from := rest(routes[0])
	for _, i := range routes {
		from = min(from, rest(i))
	}
	var unread *string // the first name that is left for another page
	err := s.owner.Store.Digests(record.Key{Bucket: bucket, Name: from}, func(changed record.Seq, d record.Digest) bool {
		if left.isSpent() {
			unread = new(d.Key.Name)
			return false
		}
		left.rows--
		hash := record.Hash(d.Key.Name)
		at := slices.IndexFunc(routes, func(i int) bool { return s.spans[i].HasHash(hash) && d.Key.Name >= rest(i) })
		if at < 0 {
			return true
		}
		if after := s.reply.Routes[routes[at]].Cursor.After; after > 0 && changed <= after {
			s.leftOut = true
		} else {
			s.reply.Digests = append(s.reply.Digests, d) // the log has shown only names before the route's Rest
			left.keys--
		}
		return true
	})
	for _, i := range routes {
		c := &s.reply.Routes[i].Cursor
		if unread == nil {
			*c = wire.Cursor{Log: c.Log}
		} else {
			c.Rest = max(c.Rest, *unread)
		}
	}
	return err
}

// readLog reads the change log once for all the routes. One that is being read whole needs it for the names that it has passed.
func (s *scan) readLog(head record.Position) error {
	byBucket := map[record.BucketID][]int{}
	var reading []int
	from := head.Seq
	for i, v := range s.reply.Routes {
		if v.Status == wire.OK {
			reading = append(reading, i)
			byBucket[s.spans[i].Bucket] = append(byBucket[s.spans[i].Bucket], i)
			from = min(from, v.Cursor.Log.Seq)
		}
	}
	reached, examined := head.Seq, 0
	err := s.owner.Store.Changes(from, head.Seq, func(seq record.Seq, d record.Digest) bool {
		if slices.ContainsFunc(byBucket[d.Key.Bucket], func(i int) bool {
			c := &s.reply.Routes[i].Cursor
			return seq > c.Log.Seq && s.spans[i].Has(d.Key) && (!c.Partial || d.Key.Name < c.Rest)
		}) {
			s.add(d)
		}
		examined++
		if len(s.reply.Digests) < s.page && examined < s.page*examinedPerKey {
			return true
		}
		reached = seq
		return false
	})
	for _, i := range reading {
		v := &s.reply.Routes[i]
		v.Cursor.Log.Seq = max(v.Cursor.Log.Seq, reached)
	}
	return err
}

// Touched lists the buckets with changes after a place in the present run of the log.
// It returns nil for any other place, and if that takes more than a page's work.
func (o *Owner) Touched(since record.Position) *wire.Touched {
	if head := o.Store.Head(); since.Run != head.Run || since.Seq > head.Seq {
		return nil
	}
	var buckets []record.BucketID
	end, all := o.ChangedKeys(since.Seq, func(k record.Key) bool {
		buckets = append(buckets, k.Bucket)
		return len(buckets) < o.Page*examinedPerKey
	})
	if !all {
		return nil
	}
	touched := &wire.Touched{UpTo: end, Changes: len(buckets)}
	slices.Sort(buckets)
	touched.Buckets = slices.Compact(buckets)
	return touched
}

func (s *scan) fail(k record.Key) {
	for i, span := range s.spans {
		if span.Has(k) {
			s.reply.Routes[i].Status = wire.Failed
		}
	}
}

func lacksBody(e record.Entry) bool { return e.Record.LacksInline() }

// Collect answers with the whole entries of keys that a scan showed. Asked under no route, it shows what this server
// itself holds of them, and borrows no body. Such an answer about one key is proof that a body is not here, so it fails if the
// device cannot read that.
func (o *Owner) Collect(req *wire.Collect) *wire.Reply {
	s, err := o.begin(req.Routes, follow)
	if err != nil {
		return Failure(err)
	}
	entries, size := make([]record.Entry, 0, min(len(req.Keys), o.Page)), 0
	var failed error
	err = o.Store.GetEach(req.Keys, func(e record.Entry, err error) bool {
		inDoubt := errors.Is(err, records.ErrUnreadable) && len(req.Routes) == 0 && len(req.Keys) == 1
		if inDoubt || err != nil && !LacksOnlyBody(&e, err) {
			failed = err
			return false
		}
		failed = o.fillCarry(&e, len(req.Routes) > 0)
		s.passOnIfClaimed(&e)
		entries, size = append(entries, e), size+e.Msgsize()
		if e.Record.LacksInline() {
			size += int(e.Record.Size)
		}
		return failed == nil && size < o.Page*bytesPerKey
	})
	if err := cmp.Or(err, failed); err != nil {
		return Failure(err)
	}
	if len(req.Routes) > 0 && slices.ContainsFunc(entries, lacksBody) {
		o.BorrowBodies(entries)
	}
	for _, e := range entries {
		if lacksBody(e) {
			s.fail(e.Key) // only its own route has to wait for the body to be healed
		}
	}
	reply := s.end()
	reply.Entries = entries
	return reply
}
