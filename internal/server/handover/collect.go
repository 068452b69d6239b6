package handover

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/pace"
)

const (
	// collectKeys bounds a batch, which a request's commit may have to wait behind in the journal.
	collectKeys = 128
	// copyKeys is the same for a copier, whose speed is a batch for each round trip and sync.
	copyKeys = 512
	// Within nearBoundary of a boundary, a source rests for at most hurriedRest times as long as it has worked.
	nearBoundary = 30 * time.Second
	hurriedRest  = 8
)

// errYield ends a page of background work because a pull is waiting for its source. What it has merged stays merged.
var errYield = errors.New("a pull comes first")

// catchUp returns once this server has synced all that the digests show, or something higher,
// for each route whose verdict is still good and whose entries a full disk has not turned away.
//
// It takes on one batch at a time. A route's other sources show the same keys, and so bring the next meanwhile.
func (h *Handover) catchUp(p *page, digests []record.Digest) error {
	var theirs []record.Digest
	var others []*env.Latch
	err := h.eachLacking(p, digests, func(wanted []record.Digest) error {
		mine, taken, takers, release := h.inFlight.take(wanted)
		defer release()
		theirs, others = append(theirs, taken...), append(others, takers...)
		return h.collectAll(p, mine)
	})
	if err != nil {
		return err
	}
	deadline := h.Runtime.Elapsed() + inFlightWait
	for _, other := range others {
		if left := deadline - h.Runtime.Elapsed(); left > 0 {
			other.Wait(h.Runtime, left)
		}
	}
	return h.eachLacking(p, theirs, func(wanted []record.Digest) error { return h.collectAll(p, wanted) })
}

// eachLacking hands on, in batches, the digests whose entries this server must collect.
func (h *Handover) eachLacking(p *page, digests []record.Digest, collect func([]record.Digest) error) error {
	var wanted []record.Digest
	var failed error
	urgency := pace.Urgency(p.request.Pull)
	loop := h.Peers.Pacer.Begin(urgency)
	err := h.Owner.LocalDigests(keysOf(digests), func(i int, mine record.Digest) bool {
		var lacks bool
		lacks, failed = h.lacks(p, mine, digests[i])
		if lacks {
			wanted = append(wanted, digests[i])
		}
		loop.Step()
		if len(wanted) == p.batch() {
			failed, wanted = collect(wanted), wanted[:0]
			loop = h.Peers.Pacer.Begin(urgency)
		}
		return failed == nil
	})
	if err := cmp.Or(err, failed); err != nil || len(wanted) == 0 {
		return err
	}
	return collect(wanted)
}

func keysOf(digests []record.Digest) []record.Key {
	keys := make([]record.Key, len(digests))
	for i, d := range digests {
		keys[i] = d.Key
	}
	return keys
}

// lacks reports whether the source's digest shows something that this server must collect.
func (h *Handover) lacks(p *page, mine, d record.Digest) (bool, error) {
	i, ok := p.place(d.Key)
	switch {
	case p.overtaken():
		return false, errYield
	case !ok:
		return false, nil
	case d.Ballot.Above(mine.Ballot) || d.Promise.Above(mine.Promise):
		if !p.links[i].assignment.onlyTracks(h.self, p.source.id) {
			return true, nil
		}
		p.verdicts[i].Status = wire.NotReady // until a fellow owner has supplied it, or a floor has dropped it
	case p.mayHaveMissed(h.self, i, mine, d):
		stored, err := h.Owner.LocalEntry(d.Key, false)
		return err == nil && stored.Record.Stamp >= p.links[i].assignment.under.Window, err
	}
	return false, nil
}

// mayHaveMissed reports whether a pull shows this new owner an earlier window's record that it has since replaced.
// If a write under the new window did that, the old owners never see the write. So unless the record is merged here,
// nobody notes its blobs (rule B4).
func (p *page) mayHaveMissed(self config.ServerID, i int, mine, d record.Digest) bool {
	a := p.links[i].assignment
	if !p.request.Pull || d.Ballot.IsZero() || d.Ballot.Window >= a.under.Window {
		return false
	}
	return mine.Ballot.Above(d.Ballot) && !a.windows[0].Owners.Has(self)
}

// collectAll collects the entries a batch at a time. Unless it is a pull, it may rest between batches.
func (h *Handover) collectAll(p *page, wanted []record.Digest) (err error) {
	for keys := keysOf(wanted); len(keys) > 0; {
		began := h.Runtime.Elapsed()
		if keys, err = h.collect(p, keys); err != nil {
			return err
		}
		if p.request.Pull {
			continue
		}
		if rest := h.rest(p, h.Runtime.Elapsed()-began); rest > 0 {
			p.source.wake.Wait(rest)
		}
		if h.Tasks.Stopped() || len(keys) > 0 && p.overtaken() {
			return errYield
		}
	}
	return nil
}

// rest paces the pages that read routes whole. What a page puts off falls due in the next pull, all at once.
// So those that follow the log do not rest, and those whose boundary is near rest less.
func (h *Handover) rest(p *page, worked time.Duration) (rest time.Duration) {
	for i, v := range p.verdicts {
		route := p.request.Routes[i]
		if v.Status != wire.OK || !v.Cursor.Partial && !route.Cursor.Partial && (route.Cursor != wire.Cursor{}) {
			continue
		}
		if v.Cursor.Partial && v.Cursor.Rest != "" && v.Cursor.Rest == route.Cursor.Rest {
			return 0 // it is behind in the log, which may be trimmed
		}
		rest = h.Peers.Pacer.Rest(worked)
		r := p.config.Route(route.Under.Route)
		if ahead := windowsFrom(r, h.openWindow(r)); len(ahead) > 1 && ahead[1].Start < h.Peers.Now()+config.Time(nearBoundary) {
			rest = min(rest, hurriedRest*worked)
		}
		break
	}
	return rest
}

// collect fetches and merges the entries of some of the keys, and returns the others.
func (h *Handover) collect(p *page, keys []record.Key) ([]record.Key, error) {
	req := &wire.Collect{}
	var places []int
	slots := map[int]int{} // from a place in the page to one in req.Routes
	asked := min(len(keys), p.batch())
	var sources []int // for each of req.Keys, its place in keys
	for n, k := range keys[:asked] {
		i, ok := p.place(k)
		if !ok {
			continue
		}
		if _, ok := slots[i]; !ok {
			slots[i] = len(places)
			places, req.Routes = append(places, i), append(req.Routes, p.links[i].assignment.under)
		}
		req.Keys, sources = append(req.Keys, k), append(sources, n)
	}
	if len(req.Keys) == 0 {
		return keys[asked:], nil
	}
	reply, err := h.Peers.Call(p.source.id, wire.Request{Collect: req}, scanTimeout)
	switch {
	case err != nil:
		return nil, err
	case reply.From.Boot != p.boot:
		return nil, fmt.Errorf("server %d has restarted", p.source.id)
	case reply.Scan == nil || len(reply.Scan.Routes) != len(places) || len(reply.Entries) == 0 || len(reply.Entries) > len(req.Keys):
		return nil, errMalformed
	}
	if needless := h.needless(p, reply.Entries); len(needless) > 0 {
		// The source has failed those entries' routes for want of a body, which may be gone for good.
		// So it is asked again without them.
		return slices.DeleteFunc(keys, func(k record.Key) bool { return slices.Contains(needless, k) }), nil
	}
	h.suspect(reply.Entries)
	for slot, v := range reply.Scan.Routes {
		if v.Status != wire.OK {
			p.verdicts[places[slot]] = v
		}
	}
	entries := make([][]record.Entry, len(p.links))
	for _, e := range reply.Entries {
		if i, ok := p.place(e.Key); ok {
			entries[i] = append(entries[i], e)
			p.brought[i]++
		}
	}
	return keys[sources[len(reply.Entries)-1]+1:], h.mergeAll(p, places, entries)
}

// needless returns the keys of the entries that have come without their bodies, and that the page can do without.
func (h *Handover) needless(p *page, entries []record.Entry) (keys []record.Key) {
	for _, e := range entries {
		i, ok := p.place(e.Key)
		switch {
		case h.isMoot(e):
			keys = append(keys, e.Key)
		case ok && e.Record.LacksInline() && h.mayPassOver(p, i):
			p.links[i].passedOver = true
			keys = append(keys, e.Key)
		}
	}
	return keys
}

// isMoot reports whether an entry is a small file that has come without its body, and that this server has since replaced.
// It was asked for only in case it had blobs: see mayHaveMissed.
func (h *Handover) isMoot(e record.Entry) bool {
	if !e.Record.LacksInline() {
		return false
	}
	mine, err := h.Owner.LocalEntry(e.Key, false)
	return err == nil && mine.Record.Ballot.Above(e.Record.Ballot) && !e.Promise.Above(mine.Promise)
}

// mergeAll syncs the entries of the routes at some places in the page. One route's trouble leaves the others alone.
func (h *Handover) mergeAll(p *page, places []int, entries [][]record.Entry) error {
	tickets := make([]*owner.Ticket, len(places))
	for n, i := range places {
		if len(entries[i]) == 0 {
			continue
		}
		tickets[n] = h.merge(p.links[i].assignment, entries[i], false)
		if tickets[n] == nil {
			p.verdicts[i].Status = wire.NotReady
		}
	}
	for n, i := range places {
		if tickets[n] == nil {
			continue
		}
		err := tickets[n].Wait()
		if errors.Is(err, owner.ErrFull) && slices.ContainsFunc(entries[i], hasBody) {
			err = h.mergeWhenFull(p, i, entries[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mergeWhenFull merges a route's entries without the bodies that two other servers hold. The few others go into the
// reserve in a pull, which must end, and otherwise wait. Once the reserve is spent, no body goes in, and no new small
// file. Deletes do, since they are what will make room, even those that came with an old version's body.
func (h *Handover) mergeWhenFull(p *page, i int, entries []record.Entry) error {
	l := p.links[i]
	merge := func(entries []record.Entry, essential bool) error {
		ticket := h.merge(l.assignment, entries, essential)
		if ticket == nil {
			p.verdicts[i].Status = wire.NotReady
			return nil
		}
		return ticket.Wait()
	}
	light := slices.Clone(entries)
	h.dropSharedBodies(p.config.Route(l.assignment.under.Route), p.source.id, light)
	var unrefusable []record.Entry
	for n, e := range light {
		if !hasBody(entries[n]) || !hasBody(e) && !e.Record.IsNewFile() {
			unrefusable = append(unrefusable, e)
		}
	}
	if !p.request.Pull && slices.ContainsFunc(light, hasBody) {
		l.diskFull, light = true, slices.DeleteFunc(light, hasBody)
	}
	if err := merge(light, true); !errors.Is(err, owner.ErrFull) {
		return err
	}
	l.diskFull = true
	return merge(unrefusable, false)
}

func hasBody(e record.Entry) bool { return len(e.Record.Inline)+len(e.Record.CarriedBody()) > 0 }

// merge queues entries unless their assignment has ended. The lock keeps a pull from ending in between.
func (h *Handover) merge(a *assignment, entries []record.Entry, essential bool) *owner.Ticket {
	h.Owner.AwaitTurns(a.under.Route, entries)
	h.mu.Lock()
	defer h.mu.Unlock()
	if a.state == ended {
		return nil
	}
	if essential {
		return h.Owner.MergeEssential(a.under, entries)
	}
	return h.Owner.Merge(a.under, entries)
}
