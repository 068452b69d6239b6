package coord

import "baton.example/baton/internal/proto/record"

// This file has the write by which a standby's copy becomes a row beneath the key's newer versions (rule S7).

// adoptFill makes such a write a Removal of nothing, whose head carries the value. It follows only the head that awaits it.
func (w *writer) adoptFill() {
	id, condition := w.Placing.Fills, w.If
	if id.IsZero() || w.Removal != nil {
		return
	}
	w.Removal = &Removal{fill: new(w.Value)}
	w.If = func(present *record.Record) error {
		if err := condition(present); err != nil {
			return err
		}
		if h := present.Head(); h.Awaits != id || !h.ID.Above(id) || w.Placing.Null && !h.Null.IsZero() {
			return ErrReservationExpired
		}
		return nil
	}
}

// setBlobs names the write's bytes in the version that they are of.
func (w *writer) setBlobs(blobs []record.Blob) {
	if r := w.Removal; r != nil && r.fill != nil {
		r.fill.Blobs, w.Value.Carried().Blobs = blobs, blobs
	} else {
		w.Value.Blobs = blobs
	}
}
