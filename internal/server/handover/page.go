package handover

import (
	"errors"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/pace"
)

// page is one exchange with a source: it shows digests, and this server collects the entries that it lacks.
// Most entries are here already, since writes go to all three owners, so their bodies are not sent again.
type page struct {
	source *source
	boot   config.Version // of the source, when it showed the digests
	began  time.Duration
	// links, spans, request.Routes, verdicts and brought line up. A verdict turns bad when the route's answer must be discarded.
	links    []*link
	request  wire.Scan
	verdicts []wire.ScanVerdict
	brought  []int // how many entries have been collected
	config   *config.Config
	spans    []record.Span
	byBucket map[record.BucketID][]int // places in links
}

var errMalformed = errors.New("the answer does not match the request")

// overtaken reports whether the page should give way to a pull.
func (p *page) overtaken() bool { return !p.request.Pull && p.source.pullWaits.Load() }

// batch is how many entries the page collects at a time.
func (p *page) batch() int {
	if p.source.isCopier {
		return copyKeys
	}
	return collectKeys
}

// read runs a page. Cursors move only at its end, when all that it brought is synced.
func (h *Handover) read(p *page) error {
	p.began = h.Runtime.Elapsed()
	if err := h.prepare(p); err != nil || len(p.links) == 0 {
		return err
	}
	reply, err := h.callInTurn(p.source, wire.Request{Scan: &p.request})
	if err != nil {
		return err
	}
	if reply.Scan == nil || len(reply.Scan.Routes) != len(p.links) {
		return errMalformed
	}
	p.verdicts, p.brought = append(p.verdicts, reply.Scan.Routes...), make([]int, len(p.links))
	p.discardUncounted()
	p.boot = reply.From.Boot
	if err := h.catchUp(p, reply.Scan.Digests); err != nil {
		return err
	}
	h.conclude(p)
	return nil
}

// prepare fills in the request. A pull's own fence is synced before it asks anyone (rule 5).
func (h *Handover) prepare(p *page) error {
	p.config, p.byBucket = h.Feed.Current(), make(map[record.BucketID][]int, len(p.links))
	candidates := p.links
	p.links = nil
	var tickets []*owner.Ticket
	for _, l := range pace.Paced(h.Peers.Pacer, pace.Urgency(p.request.Pull), candidates) {
		if p.overtaken() {
			return errYield
		}
		u := l.assignment.under
		ticket := h.Owner.Prepare(u, p.request.Pull)
		r := p.config.Route(u.Route)
		if ticket == nil || r == nil {
			h.mu.Lock()
			h.setBack(p.source, l)
			h.mu.Unlock()
			continue
		}
		p.byBucket[r.Span.Bucket], p.spans = append(p.byBucket[r.Span.Bucket], len(p.links)), append(p.spans, r.Span)
		p.links, tickets = append(p.links, l), append(tickets, ticket)
		l.diskFull = l.diskFull && h.Owner.Full()
		if !l.diskFull && !l.passedOver {
			l.readAhead = h.Owner.Cursor(u.Route, p.source.id)
		}
		p.request.Routes = append(p.request.Routes, wire.ScanRoute{Under: u, Cursor: l.readAhead})
	}
	return waitAll(tickets)
}

func waitAll(tickets []*owner.Ticket) error {
	for _, t := range tickets {
		if err := t.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// discardUncounted ignores an owner that has restarted since the window was fixed (rule 8), except in a pull,
// which may need it for an earlier or later window and weighs it when it has been read to the end.
func (p *page) discardUncounted() {
	for i, l := range p.links {
		r := p.config.Route(l.assignment.under.Route)
		if r == nil || p.request.Pull {
			continue
		}
		w := r.Window(l.assignment.under.Window)
		if v := &p.verdicts[i]; v.Status == wire.OK && w != nil && w.Owners.Has(p.source.id) && !w.Counts(p.source.id, v.Since) {
			v.Status = wire.NotReady
		}
	}
}

// place returns where in the page a key's route is, if its answer still stands.
func (p *page) place(k record.Key) (int, bool) {
	hash := record.Hash(k.Name)
	for _, i := range p.byBucket[k.Bucket] {
		if p.spans[i].HasHash(hash) {
			return i, p.verdicts[i].Status == wire.OK
		}
	}
	return 0, false
}

// conclude moves the cursors, and decides when each link is next due.
func (h *Handover) conclude(p *page) {
	for i, l := range pace.Paced(h.Peers.Pacer, pace.Urgency(p.request.Pull), p.links) {
		v, a := p.verdicts[i], l.assignment
		h.mu.Lock()
		switch {
		case a.state == ended && p.source.isCopier: // the route's next link may have moved the cursor further
		case v.Status == wire.OK && l.diskFull:
			l.readAhead, l.lookedBack, a.level.turnedAway = v.Cursor, true, true
			if v.Done {
				p.source.setDue(l, h.Runtime.Elapsed()+repairEvery)
			}
		case v.Status != wire.OK || !h.readOn(p.source, l, v.Cursor):
			a.opened = max(a.opened, v.Fence)
			h.setBack(p.source, l)
		case a.state == ended || !v.Done:
			l.lookedBack = true
			p.source.setDue(l, h.Runtime.Elapsed())
			if a.state != ended && !p.source.isCopier && (v.Cursor.Partial || p.brought[i] >= collectKeys) {
				h.leaveToCopier(p.source, l)
			}
		case h.hear(a, config.Voter{Server: p.source.id, Since: v.Since}):
			l.lookedBack, l.scanned, l.reached = true, v.Cursor.Log, v.Cursor.Log
			p.source.setDue(l, env.Forever)
			a.noteLevel(p.source.id, p.began)
		default:
			l.lookedBack = true
			p.source.setDue(l, h.Runtime.Elapsed()+retryAfter)
		}
		h.mu.Unlock()
	}
}

// readOn sets where a link's next page begins. It reports false if the scan must be discarded.
func (h *Handover) readOn(s *source, l *link, to wire.Cursor) bool {
	under := l.assignment.under
	if l.passedOver {
		l.readAhead, to = to, h.Owner.Cursor(under.Route, s.id)
	}
	return h.Owner.Advance(under, s.id, to)
}

// setBack tries a refused link again later, and has its assignment looked at meanwhile. The caller holds the lock.
func (h *Handover) setBack(s *source, l *link) {
	s.setDue(l, h.Runtime.Elapsed()+retryAfter)
	h.Changed.Add(l.assignment.under.Route)
}
