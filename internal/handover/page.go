package handover

import (
	"errors"
	"fmt"
	"time"

	"baton.example/baton/internal/config"
	"baton.example/baton/internal/env"
	"baton.example/baton/internal/record"
	"baton.example/baton/internal/store"
	"baton.example/baton/internal/wire"
)

// page is one exchange with a source: it shows digests, and this server collects the entries that it lacks.
// Most entries are here already, since writes go to all three owners, so their bodies are not sent again.
type page struct {
	source config.ServerID
	boot   config.Version // of the source, when it showed the digests
	// links, request.Routes and verdicts line up. A verdict turns bad when the route's answer must be discarded.
	links    []*link
	request  wire.Scan
	verdicts []wire.ScanVerdict
	config   *config.Config
	index    map[config.RouteID]int
}

var errMalformed = errors.New("the answer does not match the request")

// read runs a page. Cursors move only at its end, when all that it brought is synced.
func (h *Handover) read(p *page) error {
	began := h.Runtime.Elapsed()
	if err := h.prepare(p); err != nil || len(p.links) == 0 {
		return err
	}
	reply, err := h.Peers.Call(p.source, wire.Request{Scan: &p.request}, scanTimeout)
	if err != nil {
		return err
	}
	if reply.Scan == nil || len(reply.Scan.Routes) != len(p.links) {
		return errMalformed
	}
	p.verdicts = append(p.verdicts, reply.Scan.Routes...)
	p.discardUncounted()
	p.boot = reply.From.Boot
	if err := h.catchUp(p, reply.Scan.Digests); err != nil {
		return err
	}
	h.conclude(p, h.Peers.Pacer.Rest(h.Runtime.Elapsed()-began))
	return nil
}

// catchUp returns once this server has synced all that the digests show, or something higher.
func (h *Handover) catchUp(p *page, digests []record.Digest) error {
	wanted, err := h.lacking(p, digests)
	if err != nil {
		return err
	}
	mine, theirs, others, release := h.claims.claim(wanted)
	err = h.collectAll(p, mine)
	if release(); err != nil {
		return err
	}
	deadline := h.Runtime.Elapsed() + claimWait
	for _, other := range others {
		if left := deadline - h.Runtime.Elapsed(); left > 0 {
			other.Wait(h.Runtime, left)
		}
	}
	if wanted, err = h.lacking(p, theirs); err != nil {
		return err
	}
	return h.collectAll(p, wanted)
}

func (h *Handover) collectAll(p *page, wanted []record.Digest) (err error) {
	keys := make([]record.Key, len(wanted))
	for i, d := range wanted {
		keys[i] = d.Key
	}
	for err == nil && len(keys) > 0 {
		keys, err = h.collect(p, keys)
	}
	return err
}

// prepare fills in the request. A pull's own fence is synced before it asks anyone (rule 5).
func (h *Handover) prepare(p *page) error {
	p.config, p.index = h.Feed.Current(), make(map[config.RouteID]int, len(p.links))
	candidates := p.links
	p.links = nil
	var tickets []*store.Ticket
	for _, l := range candidates {
		u := l.duty.under
		ticket := h.Owner.Prepare(u, p.request.Pull)
		if ticket == nil {
			h.mu.Lock()
			h.setBack(l)
			h.mu.Unlock()
			continue
		}
		p.index[u.Route] = len(p.links)
		p.links, tickets = append(p.links, l), append(tickets, ticket)
		p.request.Routes = append(p.request.Routes, wire.ScanRoute{Under: u, Cursor: h.Owner.Cursor(u.Route, p.source)})
	}
	return waitAll(tickets)
}

func waitAll(tickets []*store.Ticket) error {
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
		r := p.config.Route(l.duty.under.Route)
		if r == nil || p.request.Pull {
			continue
		}
		w := r.Window(l.duty.under.Window)
		if v := &p.verdicts[i]; v.Status == wire.OK && w != nil && w.Owners.Has(p.source) && !w.Counts(p.source, v.Since) {
			v.Status = wire.NotReady
		}
	}
}

// place returns where in the page a key's route is, if its answer still stands.
func (p *page) place(k record.Key) (int, bool) {
	r := p.config.RouteOf(k)
	if r == nil {
		return 0, false
	}
	i, ok := p.index[r.ID]
	return i, ok && p.verdicts[i].Status == wire.OK
}

// lacking returns the digests that show something higher than this server has.
func (h *Handover) lacking(p *page, digests []record.Digest) (wanted []record.Digest, err error) {
	for _, d := range digests {
		if _, ok := p.place(d.Key); !ok {
			continue
		}
		mine, err := h.Store.Get(d.Key, false)
		if err != nil {
			return nil, err
		}
		if d.Version.Above(mine.Record.Version) || d.Promise.Above(mine.Promise) {
			wanted = append(wanted, d)
		}
	}
	return wanted, nil
}

// collect fetches and merges the entries of some of the keys, and returns the others.
func (h *Handover) collect(p *page, keys []record.Key) ([]record.Key, error) {
	req := &wire.Collect{}
	var places []int
	slots := map[int]int{} // from a place in the page to one in req.Routes
	for _, k := range keys {
		i, ok := p.place(k)
		if !ok {
			continue
		}
		if _, ok := slots[i]; !ok {
			slots[i] = len(places)
			places, req.Routes = append(places, i), append(req.Routes, p.links[i].duty.under)
		}
		req.Keys = append(req.Keys, k)
	}
	if len(req.Keys) == 0 {
		return nil, nil
	}
	reply, err := h.Peers.Call(p.source, wire.Request{Collect: req}, scanTimeout)
	switch {
	case err != nil:
		return nil, err
	case reply.From.Boot != p.boot:
		return nil, fmt.Errorf("server %d has restarted", p.source)
	case reply.Scan == nil || len(reply.Scan.Routes) != len(places) || len(reply.Entries) == 0 || len(reply.Entries) > len(req.Keys):
		return nil, errMalformed
	}
	for slot, v := range reply.Scan.Routes {
		if v.Status != wire.OK {
			p.verdicts[places[slot]] = v
		}
	}
	entries := make([][]record.Entry, len(places))
	for _, e := range reply.Entries {
		if i, ok := p.place(e.Key); ok {
			entries[slots[i]] = append(entries[slots[i]], e)
		}
	}
	var tickets []*store.Ticket
	for slot, i := range places {
		if len(entries[slot]) == 0 {
			continue
		}
		if ticket := h.merge(p.links[i].duty, entries[slot]); ticket != nil {
			tickets = append(tickets, ticket)
		} else {
			p.verdicts[i].Status = wire.NotReady
		}
	}
	return req.Keys[len(reply.Entries):], waitAll(tickets)
}

// merge queues entries unless their duty has ended. The lock keeps a pull from ending in between.
func (h *Handover) merge(d *duty, entries []record.Entry) *store.Ticket {
	h.mu.Lock()
	defer h.mu.Unlock()
	if d.ended {
		return nil
	}
	return h.Owner.Merge(d.under, entries)
}

// conclude moves the cursors, and decides when each link is next due. Unless it is a pull, it rests before its next page.
func (h *Handover) conclude(p *page, rest time.Duration) {
	for i, l := range p.links {
		v, d := p.verdicts[i], l.duty
		h.mu.Lock()
		switch {
		case v.Status != wire.OK || !h.Owner.Advance(d.under, p.source, v.Cursor):
			d.opened = max(d.opened, v.Fence)
			h.setBack(l)
		case d.ended || !v.Done:
			if l.lookedBack = true; d.stage != pulling {
				l.due = h.Runtime.Elapsed() + rest
			}
		case h.hear(d, config.Voter{Server: p.source, Since: v.Since}):
			l.lookedBack, l.due, l.reached = true, env.Forever, v.Cursor.Log
		default:
			l.lookedBack, l.due = true, h.Runtime.Elapsed()+retryAfter
		}
		h.mu.Unlock()
	}
}

// setBack tries a refused link again later, and has its duty looked at meanwhile. The caller holds the lock.
func (h *Handover) setBack(l *link) {
	l.due = h.Runtime.Elapsed() + retryAfter
	h.Changed.Add(l.duty.under.Route)
}
