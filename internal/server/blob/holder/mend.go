package holder

import (
	"cmp"
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/pieces"
)

// mending is one pass over the pieces of a group that the store lists as lost: those that it has found damaged, and
// those that a comparison had to leave open. The cursors have passed them, so they are asked for by id. The store lists
// them, through restarts, until they are here, or the answers of all the members do not call for them.
type mending struct {
	*Holder
	group  *group
	config *config.Group
}

func (h *Holder) mend(g *group) {
	m := &mending{Holder: h, group: g}
	h.locked(func() { m.config = g.config })
	err := m.run()
	h.mu.Lock()
	defer h.mu.Unlock()
	g.mendErr = err
	h.checkFinished(g)
}

// run goes on after a page has failed, and returns the first failure.
func (m *mending) run() (failure error) {
	for after := (record.BlobID{}); !m.Tasks.Stopped(); {
		lost, err := m.Pieces.Lost(m.group.id, after, m.Page)
		if err != nil || len(lost) == 0 {
			return cmp.Or(failure, err)
		}
		failure = cmp.Or(failure, m.mendPage(lost))
		after = lost[len(lost)-1]
	}
	return errStopping
}

func (m *mending) mendPage(lost []record.BlobID) error {
	var needed, needless []record.BlobID
	for _, id := range lost {
		if m.group.needs.Has(id.Kind()) && !m.depot.isDead(id) {
			needed = append(needed, id)
		} else {
			needless = append(needless, id)
		}
	}
	// Some of these may be given up on. Comparisons must not take those for stored, should a member show their blobs later.
	m.locked(func() {
		for _, id := range needed {
			m.newShards.remove(storedShard{m.group, id})
		}
	})
	o, err := m.repair.restore(m.config, needed)
	if err != nil {
		return err
	}
	if len(o.left[open]) > 0 {
		return o.unheard
	}
	return m.forget(slices.Concat(needless, o.left[coded], o.left[gone]), o.left[nowhere])
}

// forget takes pieces off the store's list. Should one turn up at a member, it arrives there after the cursor.
func (m *mending) forget(needless, nowhere []record.BlobID) error {
	if len(needless)+len(nowhere) == 0 {
		return nil
	}
	// The disk may still have the cursor of a member that is no longer followed, and so was not asked.
	if err := m.save(m.group); err != nil {
		return err
	}
	suspects := m.mayBeNeeded(nowhere)
	for _, id := range suspects {
		m.Log.Warn("the other members cannot supply a piece that was damaged here: it was being written at a crash, or deleted, or is lost",
			"blob", fmt.Sprintf("%x", id[:]))
	}
	for i, id := range slices.Concat(needless, nowhere) {
		if err := m.forgetOne(id, i >= len(needless), slices.Contains(suspects, id)); err != nil {
			return err
		}
	}
	return nil
}

// mayBeNeeded picks, among pieces that cannot be had, those that a file may need. One that this holder never had was only listed because
// a member showed a shard of its blob. That is nearly always what a release has left on a server that was away.
func (m *mending) mayBeNeeded(ids []record.BlobID) (suspects []record.BlobID) {
	var owed []record.BlobID
	for _, id := range ids {
		if m.Pieces.IsOwed(id) {
			owed = append(owed, id)
		} else {
			suspects = append(suspects, id)
		}
	}
	if len(owed) == 0 {
		return suspects
	}
	j, _ := m.courier.survey(m.config, blobsOf(owed)) // the next audit is not misled by a failure here
	var stubs []pieces.Info
	for _, s := range j.blobs {
		if key, found := m.keyOf(s); found {
			stubs = append(stubs, pieces.Info{ID: s.blob, Key: key})
		}
	}
	live, _, _, _ := m.Judge(stubs)
	return append(suspects, slices.DeleteFunc(owed, func(id record.BlobID) bool { return !slices.Contains(live, id.Blob()) })...)
}

// keyOf reads a blob's key from any piece that a member supplies.
func (m *mending) keyOf(s shown) (_ record.Key, found bool) {
	for _, a := range s.by {
		for kind := range a.kinds.All() {
			if got, _ := m.courier.fetch(m.config, []offer{{member: a.member, id: s.blob.Piece(kind)}}); len(got) > 0 {
				release(got)
				return got[0].Key, true
			}
		}
	}
	return record.Key{}, false
}

// forgetOne must not drop a piece that has been stored since it was listed, or that a later epoch has listed again.
func (m *mending) forgetOne(id record.BlobID, nowhere, suspect bool) error {
	defer m.depot.lock(id)()
	held, err := m.Pieces.Has(id)
	if err != nil || held {
		return err
	}
	m.mu.Lock()
	if m.group.ended || m.group.config.Epoch != m.config.Epoch {
		m.mu.Unlock()
		return errOldEpoch
	}
	if nowhere {
		m.needAllAgain(m.group)
	}
	m.group.unmended = m.group.unmended || suspect
	forgotten := m.Pieces.Drop(id)
	m.mu.Unlock()
	return forgotten.Wait()
}
