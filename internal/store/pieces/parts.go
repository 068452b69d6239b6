package pieces

import (
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

// maxParts keeps a layout within one frame, beside the largest value.
const maxParts = 16

// group is one life of a group in the store, on one disk or several. Store.mu guards it.
//
// Only its last part, the home, takes pieces, and a piece leaves another part only once the home has synced it.
// So whoever goes through the parts in order meets every piece, and their arrivals, one part after another, are one log.
type group struct {
	id    record.GroupID
	parts parts // replaced, and never changed in place
	// value and version are the last that were sent to the parts.
	value   []byte
	version uint64
	// missing is set if Open did not find all that the layout names, and awaited has how far each of those parts had got.
	missing error
	awaited []record.Position

	// busy is set while a task moves pieces or changes the parts. turning is set too while that keeps puts waiting.
	busy, turning *env.Latch
	// between has an empty part that is about to be added to parts, or has just been taken out. If it is not among them
	// when the task ends, it is dropped.
	between *volume
	// moving is the piece that the mover is reading. A drop clears it, so that the move does not bring the piece back.
	moving record.BlobID
}

// part is what one disk has of a group.
type part struct {
	*volume
	// mask goes into the part's positions. A position also says that the parts before it have been read to their ends,
	// so a part gets a new mask whenever those change, which makes its old positions void. That goes for one that
	// it loses too, unless that is empty: a crash could bring back the old order.
	mask record.Run
}

type parts []part

// masked turns a position of the part's own into one of the group, and back.
func (p part) masked(at record.Position) record.Position {
	if at != (record.Position{}) {
		at.Run ^= p.mask
	}
	return at
}

// reorder gives new masks to the parts from the first difference on.
func (s *Store) reorder(before, after parts) parts {
	same := true
	for i, p := range after {
		if same = same && i < len(before) && before[i] == p; !same {
			after[i].mask = record.Run(s.options.Runtime.Uint64())
		}
	}
	return after
}

// isStuck reports whether a change would wait long, and hold up the mover.
func (p part) isStuck() bool { return p.status().Stalled || p.jammed() }

func (all parts) on(v *volume) bool {
	return slices.ContainsFunc(all, func(p part) bool { return p.volume == v })
}

func (all parts) without(v *volume) parts {
	return slices.DeleteFunc(slices.Clone(all), func(p part) bool { return p.volume == v })
}

func (g *group) home() *volume { return g.parts[len(g.parts)-1].volume }

func (g *group) uses(v *volume) bool { return g.parts.on(v) || g.between == v }

// failure says why the group is lost. A nil group is not.
func (g *group) failure() error {
	if g == nil {
		return nil
	}
	for _, p := range g.parts {
		if err := p.failure(); err != nil {
			return err
		}
	}
	return g.missing
}

func (g *group) describe() (info GroupInfo, _ error) {
	if err := g.failure(); g == nil || err != nil {
		return info, err
	}
	for _, p := range g.parts {
		row, head := p.row(g.id)
		info.Head = p.masked(head)
		info.Pieces, info.Bytes, info.Lost = info.Pieces+row.Pieces, info.Bytes+row.Bytes, info.Lost+row.Lost
		info.Shards.add(row)
	}
	if info.Head != (record.Position{}) {
		info.Value, info.Disk = g.value, g.home().disk.name()
	}
	return info, nil
}

// partsOf returns none for a group that is not held, and an error too for one that is lost.
func (s *Store) partsOf(id record.GroupID) (_ parts, lost error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if g := s.groups[id]; g != nil {
		return g.parts, g.failure()
	}
	return nil, nil
}

// steadily repeats a read during which the group's parts have changed, since a piece may then have moved past it.
func steadily[T any](s *Store, id record.GroupID, read func(all parts, lost error) (T, error)) (none T, _ error) {
	before, lost := s.partsOf(id)
	for range maxParts {
		result, err := read(before, lost)
		var after parts
		if after, lost = s.partsOf(id); slices.Equal(before, after) {
			return result, err
		}
		discard(result)
		before = after
	}
	return none, fmt.Errorf("%w: the group keeps changing disks", ErrBusy)
}

// wholly is steadily for a read that a lost group cannot answer.
func wholly[T any](s *Store, id record.GroupID, read func(parts) (T, error)) (T, error) {
	return steadily(s, id, func(all parts, lost error) (none T, _ error) {
		if lost != nil {
			return none, lost
		}
		return read(all)
	})
}

// record sends the group's value and layout to all its parts. The caller holds mu.
func (s *Store) record(g *group, own bool) *Ticket {
	t := newTicket(s.options.Runtime)
	s.recordUnder(t, g, own)
	t.finish(nil)
	return t
}

func (s *Store) recordUnder(t *Ticket, g *group, own bool) {
	// The clock orders the lives of a group, should the disk of an earlier one come back. Either's value is safe.
	g.version = max(g.version+1, uint64(max(s.options.Runtime.Now().UnixNano(), 0)))
	l := &layout{Version: g.version}
	for _, p := range g.parts {
		_, head := p.row(g.id)
		l.Parts = append(l.Parts, partRow{head, p.mask})
	}
	for _, p := range g.parts {
		p.submitUnder(t, &change{op: op{Kind: opSetValue, ID: firstID(g.id), Value: g.value, Layout: l}, own: own})
	}
}

// errGone ends work on a group that has been dropped.
var errGone = errors.New("the group has been dropped")

// change runs a step under mu, unless the group is gone or lost, and waits for the ticket that it may return.
func (s *Store) change(g *group, step func() *Ticket) error {
	s.mu.Lock()
	err := g.failure()
	if s.groups[g.id] != g {
		err = errGone
	}
	var t *Ticket
	if err == nil {
		t = step()
	}
	s.mu.Unlock()
	if t == nil {
		return err
	}
	return t.Wait()
}

// occupy waits until no other task is moving the group. Until release, no other changes its parts.
func (s *Store) occupy(g *group) (_ parts, release func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for g.busy != nil {
		s.awaitUnlocked(g.busy, env.Forever)
	}
	ended := &env.Latch{}
	g.busy = ended
	return g.parts, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		left := g.between
		g.busy, g.turning, g.between = nil, nil, nil
		if now := s.groups[g.id]; left != nil && (now == nil || !now.uses(left)) {
			left.dropGroup(g.id)
		}
		ended.Open()
	}
}

// turn makes a disk the group's home. The caller has occupied the group, and puts wait until it releases it.
//
// The old home has stored its last piece before a listing can pass from it to the new one. And every part names
// the new home before that takes a piece, so a start without it knows that something is missing.
func (s *Store) turn(g *group, to *volume) error {
	err := s.change(g, func() *Ticket {
		if len(g.parts.without(to)) >= maxParts || !to.staysInUse() {
			return s.failed(ErrFull)
		}
		g.turning, g.between = g.busy, to
		t := newTicket(s.options.Runtime)
		g.home().submitUnder(t, &change{op: op{Kind: opJoin, ID: firstID(g.id)}})
		to.submitUnder(t, &change{op: op{Kind: opJoin, ID: firstID(g.id)}})
		t.finish(nil)
		return t
	})
	if err != nil {
		return err
	}
	return s.change(g, func() *Ticket {
		g.parts = s.reorder(g.parts, append(g.parts.without(to), part{volume: to}))
		return s.record(g, true)
	})
}

// overflow gives a group another home, since a piece has not fitted in this one. It reports whether to try again.
func (s *Store) overflow(g *group, full *volume, p Piece) bool {
	if full.jammed() {
		return false // it could not record the change
	}
	all, release := s.occupy(g)
	defer release()
	if all[len(all)-1].volume != full {
		return true
	}
	to := s.roomiestBut(full, pagesFor(p.Data.Len()+pageSize).bytes())
	if to == nil {
		return false
	}
	_ = s.turn(g, to) // the next attempt meets whatever went wrong
	return true
}
