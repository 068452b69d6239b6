package holder

import (
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

// mend replaces the group's pieces that the store has found damaged. The cursors have passed them, so they are asked
// for by id. The store lists them, through restarts, until they are replaced or no member has them.
func (h *Holder) mend(g *group) {
	h.mu.Lock()
	m := &mending{Holder: h, group: g, epoch: g.config.Epoch, sources: slices.Clone(g.sources)}
	h.mu.Unlock()
	err := m.run()
	h.mu.Lock()
	defer h.mu.Unlock()
	g.mendErr = errors.Join(err, m.failure)
	h.checkFinished(g)
}

// mending is one pass over a group's lost pieces.
type mending struct {
	*Holder
	group *group
	epoch config.Epoch
	// sources loses each member that fails, so that a dead one costs one timeout. failure is the last such error.
	sources []*source
	failure error
}

func (m *mending) run() error {
	for after := (record.BlobID{}); len(m.sources) > 0; {
		lost, err := m.Pieces.Lost(m.group.id, after, m.Page)
		if err != nil || len(lost) == 0 {
			return err
		}
		nowhere := slices.DeleteFunc(slices.Clone(lost), m.replace)
		if len(nowhere) > 0 && m.failure == nil {
			if err := m.forget(nowhere); err != nil {
				return err
			}
		}
		after = lost[len(lost)-1]
	}
	return nil
}

// replace reports whether the piece needs no more work. If not, and no source has failed, all have said that they lack it.
func (m *mending) replace(id record.BlobID) bool {
	for _, s := range slices.Clone(m.sources) {
		rival, err := m.fetch(s, m.epoch, id)
		for rival != nil {
			rival.Wait(m.Runtime, env.Forever)
			rival, err = m.fetch(s, m.epoch, id)
		}
		if err == nil {
			return true
		}
		if !errors.Is(err, errAbsent) {
			m.failure = err
			m.sources = slices.DeleteFunc(m.sources, func(other *source) bool { return other == s })
		}
	}
	return false
}

// forget takes pieces off the store's list. Should one turn up at a member, it arrives there after the cursor.
func (m *mending) forget(ids []record.BlobID) error {
	// The disk may still have the cursor of a member that is no longer followed, and so was not asked.
	if err := m.save(m.group); err != nil {
		return err
	}
	for _, id := range ids {
		m.Log.Warn("no other member has a piece that was damaged here: it was being written at a crash, or deleted, or is lost",
			"blob", fmt.Sprintf("%x", id[:]))
		if err := m.forgetOne(id); err != nil {
			return err
		}
	}
	return nil
}

// forgetOne must not drop a copy that has been stored since the piece was listed.
func (m *mending) forgetOne(id record.BlobID) error {
	end := m.lockPiece(id)
	defer end()
	held, err := m.Pieces.Has(id)
	if err != nil || held {
		return err
	}
	m.mu.Lock()
	m.needAllAgain(m.group)
	m.group.unmended = true
	m.mu.Unlock()
	return m.Pieces.Drop(id).Wait()
}
