package pieces

import (
	"cmp"
	"errors"
	"slices"

	"baton.example/baton/internal/proto/record"
)

// moveBytes bounds a batch of the mover, for which a put that needs another home may have to wait.
const moveBytes = 8 << 20

// runMover moves groups between the disks, one at a time. It rests for as long as it has worked.
func (s *Store) runMover() {
	for rest := tick; s.tasks.Sleep(rest); {
		if s.options.KeepFree != nil {
			s.keepFree.Store(s.options.KeepFree())
		}
		s.tidy()
		rest = tick
		if m, found := s.nextMove(); found && s.carryOut(m) {
			rest = tick / 100
		}
	}
}

// carryOut reports whether the move got to its end.
func (s *Store) carryOut(m move) bool {
	rt := s.options.Runtime
	s.options.Log.Info("moving a group to another disk", "group", m.group.id, "from", m.from.disk.name(), "to", m.to.disk.name())
	err := s.makeHome(m)
	for after, tidied := (record.BlobID{}), rt.Elapsed(); err == nil; {
		began := rt.Elapsed()
		if after, err = s.moveBatch(m, after); err == nil && after == (record.BlobID{}) {
			return true
		}
		if !s.tasks.Sleep(rt.Elapsed() - began) {
			return false
		}
		if began-tidied >= tick {
			s.tidy()
			tidied = began
		}
	}
	if !errors.Is(err, errGone) && !errors.Is(err, ErrClosed) {
		s.options.Log.Info("the group's move is put off", "group", m.group.id, "cause", err)
	}
	return false
}

func (s *Store) makeHome(m move) error {
	all, release := s.occupy(m.group)
	defer release()
	if all[len(all)-1].volume == m.to {
		return nil
	}
	return s.turn(m.group, m.to)
}

// moveBatch moves some pieces with ids above after, and returns the last, or zero if there were none.
func (s *Store) moveBatch(m move, after record.BlobID) (record.BlobID, error) {
	g := m.group
	all, release := s.occupy(g)
	defer release()
	if all[len(all)-1].volume != m.to {
		return after, ErrFull // a put has overflowed
	}
	page, err := m.from.list(g.id, after, pageRows)
	if err != nil || len(page) == 0 {
		return record.BlobID{}, err
	}
	page = firstBytes(page, min(moveBytes, m.to.tuning.QueueBytes/4))
	copied, failure := s.copyHome(m, page)
	// The layout goes first. It says how far the home has got, so a start notices if that has gone back to before the copies.
	err = s.change(g, func() *Ticket {
		s.record(g, true)
		t := newTicket(s.options.Runtime)
		for _, id := range copied {
			m.from.submitUnder(t, &change{op: op{Kind: opDrop, ID: id}, own: true})
		}
		t.finish(nil)
		return t
	})
	return page[len(page)-1].ID, cmp.Or(err, failure)
}

// firstBytes returns at least one entry.
func firstBytes(page []Entry, bytes int64) []Entry {
	for i, e := range page {
		bytes -= int64(e.Size)
		if bytes <= 0 {
			return page[:i+1]
		}
	}
	return page
}

// copyHome returns the pieces that the home has synced.
func (s *Store) copyHome(m move, page []Entry) (copied []record.BlobID, failure error) {
	g, tickets := m.group, make([]*Ticket, len(page))
	for i, e := range page {
		// It counts as moving before it is read, so a drop either hides it from the read or clears moving.
		failure = s.change(g, func() *Ticket {
			g.moving = e.ID
			return nil
		})
		var p Piece
		if failure == nil {
			p, failure = m.from.get(e.ID)
		}
		if failure == nil {
			failure = s.change(g, func() *Ticket {
				if g.moving == e.ID {
					tickets[i] = m.to.submit(putChange(p))
				}
				return nil
			})
		}
		if isGone(failure) {
			failure = nil
		} else if failure != nil {
			break
		}
	}
	for i, t := range tickets {
		if t == nil {
			continue
		}
		err := t.Wait()
		if failure = cmp.Or(failure, err); err == nil {
			copied = append(copied, page[i].ID)
		}
	}
	return copied, failure
}

// tidy ends the parts that have nothing left, and lets retiring disks go. What fails is tried again the next time.
func (s *Store) tidy() {
	s.mu.Lock()
	var spread []*group
	for _, id := range s.groupIDs(func(g *group) bool { return len(g.parts) > 1 && g.failure() == nil }) {
		spread = append(spread, s.groups[id])
	}
	s.mu.Unlock()
	for _, g := range spread {
		s.tidyGroup(g)
	}
	s.noteVacated()
}

func (s *Store) tidyGroup(g *group) {
	all, release := s.occupy(g)
	defer release()
	if slices.ContainsFunc(all, func(p part) bool { return p.status().Stalled }) {
		return
	}
	for _, p := range all {
		if row, _ := p.row(g.id); row.Lost > 0 {
			s.forgetReplaced(g, p.volume, all.without(p.volume))
		}
	}
	for _, p := range all[:len(all)-1] {
		if row, _ := p.row(g.id); row.isEmpty() {
			_ = s.endPart(g, p.volume)
			return
		}
	}
}

// forgetReplaced takes off a part's list of lost pieces those that another part has.
func (s *Store) forgetReplaced(g *group, v *volume, others parts) {
	for after := (record.BlobID{}); ; {
		lost, _ := v.lost(g.id, after, pageRows)
		if len(lost) == 0 {
			return
		}
		after = lost[len(lost)-1]
		found := slices.DeleteFunc(lost, func(id record.BlobID) bool { return !others.have(id) })
		_ = s.change(g, func() (last *Ticket) {
			for _, id := range found {
				last = v.submit(&change{op: op{Kind: opFound, ID: id}})
			}
			return last
		})
	}
}

// endPart waits until the others no longer name an empty part. If it went first, a crash would look like the loss of a disk.
func (s *Store) endPart(g *group, v *volume) error {
	err := s.change(g, func() *Ticket {
		g.parts, g.between = g.parts.without(v), v
		return s.record(g, true)
	})
	if err != nil {
		return err
	}
	return s.change(g, func() *Ticket { return v.dropGroup(g.id) })
}
