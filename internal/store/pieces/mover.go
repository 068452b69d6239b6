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
	drops, failure := s.copyHome(m, page)
	err = s.change(g, func() *Ticket { return s.afterLayout(g, m.from, drops...) })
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

// afterLayout has a part give up what the home has taken over. The layout goes first: it says how far the home has got,
// so a start notices if that has gone back. The caller holds mu.
func (s *Store) afterLayout(g *group, v *volume, ops ...op) *Ticket {
	t := s.record(g, true)
	for _, o := range ops {
		t = v.submit(&change{op: o, own: true})
	}
	return t
}

// copyHome returns drops for the pieces that the home has synced.
func (s *Store) copyHome(m move, page []Entry) (drops []op, failure error) {
	tickets, read := make([]*Ticket, len(page)), make([]Piece, len(page))
	defer func() {
		for _, p := range read {
			p.Data.Release()
		}
	}()
	for i := 0; i < len(page) && failure == nil; i++ {
		tickets[i], failure = s.carry(m, page[i].ID, func() (*change, error) {
			p, err := m.from.get(page[i].ID)
			read[i] = p
			return putChange(p), err
		})
	}
	for i, t := range tickets {
		if t == nil {
			continue
		}
		err := t.Wait()
		failure = cmp.Or(failure, err)
		if err == nil {
			drops = append(drops, op{Kind: opDrop, ID: page[i].ID})
		}
	}
	return drops, failure
}

// carry reads a change for one blob and sends it to the home, or returns no ticket if the blob has gone.
// The blob counts as moving before the read, so a drop either hides it from that or clears moving.
func (s *Store) carry(m move, id record.BlobID, read func() (*change, error)) (sent *Ticket, _ error) {
	g := m.group
	s.mu.Lock()
	g.moving = id
	s.mu.Unlock()
	c, err := read()
	if isGone(err) {
		return nil, nil //nolint:nilnil // there is nothing to carry
	} else if err != nil {
		return nil, err
	}
	err = s.change(g, func() *Ticket {
		if g.moving == id {
			sent = m.to.submit(c)
		}
		return nil
	})
	return sent, err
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
	if slices.ContainsFunc(all, part.isStuck) {
		return
	}
	for _, p := range all {
		if row, _ := p.row(g.id); row.Lost > 0 {
			_ = s.settleLost(g, p.volume, all)
		}
	}
	for _, p := range all[:len(all)-1] {
		if row, _ := p.row(g.id); row.isEmpty() {
			_ = s.endPart(g, p.volume)
			return
		}
	}
}

// settleLost takes off a part's list of lost pieces those that another part has, and hands the rest over to the home.
func (s *Store) settleLost(g *group, v *volume, all parts) error {
	home := all[len(all)-1].volume
	for after := (record.BlobID{}); ; {
		lost, err := v.lost(g.id, after, pageRows)
		if err != nil || len(lost) == 0 {
			return err
		}
		for _, id := range lost {
			if !all.without(v).have(id) {
				if v == home {
					continue
				}
				if err := s.handOverLoss(move{g, v, home}, id); err != nil {
					return err
				}
			}
			if err := s.change(g, func() *Ticket { return s.afterLayout(g, v, op{Kind: opFound, ID: id}) }); err != nil {
				return err
			}
		}
		after = lost[len(lost)-1]
	}
}

func (s *Store) handOverLoss(m move, id record.BlobID) error {
	t, err := s.carry(m, id, func() (*change, error) {
		return &change{op: op{Kind: opLack, ID: id}}, m.from.listsAsLost(id)
	})
	if t == nil {
		return err
	}
	return t.Wait()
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
