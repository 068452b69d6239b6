package owner

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/record"
)

// A line that gets more writes than it can take would grow until every client leaves before its turn, and then serve
// nobody. So a line that stays crowded refuses new writes, before they have a place in it (rule V19).

const (
	// A line is crowded if it has over crowdWrites writes, whose waits so far add up to over crowdWaits. The first keeps
	// a slow disk from closing a short line. The second keeps a long line open while it moves quickly.
	crowdWrites = 32
	crowdWaits  = 16 * time.Second
	// burstSpan is how long a crowded line goes on taking writes. A burst that ends within it is waited out.
	burstSpan = time.Second
	// A line is also crowded by crowdSaves saves that share rounds, or writes that have yet to bid. Such a line is limited
	// by its owners' cores, and each further write costs those more. Not even a burst adds to mostSaves of them.
	crowdSaves, mostSaves = 3 * record.MostInvited, 1024
)

// crowding is the last run of writes that have found one of a route's lines crowded, with no gap of burstSpan.
type crowding struct{ began, until time.Duration }

// refuses reports whether a key's line turns a write away.
func (p *proposals) refuses(subject uint64, write record.WriteID, now time.Duration) bool {
	saves := p.savesBefore(subject, write, now)
	if saves < crowdSaves && !p.isCrowdedFor(subject, write, now) {
		return false
	}
	if now >= p.crowding.until {
		p.crowding.began = now
	}
	p.crowding.until = now + burstSpan
	return now-p.crowding.began > burstSpan || saves >= mostSaves
}

// savesBefore is zero for a write that has a place in the line already.
func (p *proposals) savesBefore(subject uint64, write record.WriteID, now time.Duration) (saves int) {
	for _, q := range p.of(subject) {
		switch {
		case !q.holdsPlace(now):
		case q.ballot.Write == write:
			return 0
		case q.waiter == nil || q.waiter.Bid != nil && q.waiter.Bid.Rides:
			saves++
		}
	}
	return saves
}

// isCrowdedFor is false for a write that has a place in the line already.
func (p *proposals) isCrowdedFor(subject uint64, write record.WriteID, now time.Duration) bool {
	var waits time.Duration
	seats := record.MostInvited // the saves that the next round takes at once are no crowd
	writes := make([]record.WriteID, 0, crowdWrites+1)
	for i := range p.open {
		switch q := &p.open[i]; {
		case q.subject != subject || !q.holdsPlace(now):
		case q.ballot.Write == write:
			return false
		case q.isWaiting() && q.waiter.Bid != nil && q.waiter.Bid.Rides && seats > 0:
			seats--
		case q.isWaiting():
			waits += now - q.joined
			if len(writes) <= crowdWrites && !slices.Contains(writes, q.ballot.Write) {
				writes = append(writes, q.ballot.Write)
			}
		}
	}
	return len(writes) > crowdWrites && waits > crowdWaits
}
