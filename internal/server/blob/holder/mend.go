package holder

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/env"
)

// mend gets the pieces that the store lists as lost: those that it has found damaged, and those that a comparison had to leave open.
// The cursors have passed them, so they are asked for by id. The store lists them, through restarts, until they are here,
// or the answers of all the members do not call for them.
func (h *Holder) mend(g *group) {
	m := h.beginMending(g)
	err := m.run()
	h.mu.Lock()
	defer h.mu.Unlock()
	g.mendErr = errors.Join(err, m.failure)
	h.checkFinished(g)
}

// mending is one pass over some pieces of a group.
type mending struct {
	*Holder
	group  *group
	config *config.Group
	// sources loses each member that fails, so that a dead one costs one timeout. failure is the last such error.
	sources []*source
	failure error
}

func (h *Holder) beginMending(g *group) *mending {
	h.mu.Lock()
	defer h.mu.Unlock()
	return &mending{Holder: h, group: g, config: g.config, sources: slices.Clone(g.sources)}
}

func (m *mending) run() error {
	for after := (record.BlobID{}); len(m.sources) > 0; {
		lost, err := m.Pieces.Lost(m.group.id, after, m.Page)
		if err != nil || len(lost) == 0 {
			return err
		}
		needless, nowhere := m.replace(lost)
		if len(needless)+len(nowhere) > 0 && m.failure == nil {
			if err := m.forget(needless, nowhere); err != nil {
				return err
			}
		}
		after = lost[len(lost)-1]
	}
	return nil
}

// replace gets some pieces. Unless a member has failed, it returns the others: those that this holder does not need,
// and those whose blob cannot be had.
func (m *mending) replace(ids []record.BlobID) (needless, nowhere []record.BlobID) {
	var needed []record.BlobID
	for _, id := range ids {
		if m.group.needs.Has(id.Kind()) && !m.wasDropped(id) {
			needed = append(needed, id)
		} else {
			needless = append(needless, id)
		}
	}
	if !m.config.IsWide() {
		return needless, slices.DeleteFunc(needed, m.fetchCopy)
	}
	// Some of these may be given up on. Comparisons must not take those for stored, should a member show their blobs later.
	m.locked(func() {
		for _, id := range needed {
			m.newShards.remove(storedShard{m.group, id})
		}
	})
	r, err := m.rebuild(m.group, m.config, needed)
	m.failure = cmp.Or(err, m.failure)
	for _, id := range r.uncalled {
		m.failure = cmp.Or(r.unheard, m.failure)
		if slices.ContainsFunc(r.blobs, func(s shown) bool { return s.blob == id.Blob() && s.enough() }) {
			needless = append(needless, id)
		} else {
			nowhere = append(nowhere, id)
		}
	}
	return needless, nowhere
}

// fetchCopy reports whether the copy needs no more work. If not, and no source has failed, all have said that they lack it.
func (m *mending) fetchCopy(id record.BlobID) bool {
	for _, s := range slices.Clone(m.sources) {
		rival, err := m.fetch(s, m.config.Epoch, id)
		for rival != nil {
			rival.Wait(m.Runtime, env.Forever)
			rival, err = m.fetch(s, m.config.Epoch, id)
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
func (m *mending) forget(needless, nowhere []record.BlobID) error {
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
	j, _ := m.join(m.config, blobsOf(owed)) // the next audit is not misled by a failure here
	var stubs []pieces.Info
	for _, s := range j.blobs {
		if kinds := slices.Collect(s.all().All()); len(kinds) > 0 {
			if p, err := (&reading{Holder: m.Holder, shown: s}).fetchKind(kinds[0]); err == nil {
				stubs = append(stubs, pieces.Info{ID: s.blob, Key: p.Key})
			}
		}
	}
	live, _, _ := m.Judge(stubs)
	return append(suspects, slices.DeleteFunc(owed, func(id record.BlobID) bool { return !slices.Contains(live, id.Blob()) })...)
}

// forgetOne must not drop a piece that has been stored since it was listed, or that a later epoch has listed again.
func (m *mending) forgetOne(id record.BlobID, nowhere, suspect bool) error {
	defer lock(m.Holder, m.storing, id.Blob())()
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
