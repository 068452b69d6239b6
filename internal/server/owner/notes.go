package owner

import (
	"encoding/binary"
	"fmt"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/records"
)

// Notes and the sweep's cursors are kept with the records. They belong to no route, so no fence applies.

type (
	// Note is a note that this server has stored.
	Note = records.Note
	// NoteID names one, and orders them by age.
	NoteID = records.NoteID
)

// NoteClock returns the time by which notes are dated.
func (o *Owner) NoteClock() time.Duration { return o.Store.Clock() }

// Notes yields the notes after one, in order, that were written before a time. yield must not block.
func (o *Owner) Notes(after NoteID, before time.Duration, yield func(Note) bool) error {
	return o.Store.Notes(after, before, yield)
}

// UpdateNotes deletes some notes and writes others. A crash may undo it.
func (o *Owner) UpdateNotes(deleted []NoteID, written []Note) error {
	return o.Store.UpdateNotes(deleted, written)
}

// AddNotes returns once new notes are synced.
func (o *Owner) AddNotes(notes []record.Note) error {
	return o.Store.Submit(records.Batch{Notes: notes}).Wait()
}

// SweepCursor is how far this server has swept one group.
type SweepCursor struct {
	// Arrived is the place in the group's arrivals up to which each piece has been tested or noted.
	Arrived record.Position
	// Again is the last blob that the slow pass has tested, or zero between two passes.
	Again record.BlobID
}

func sweepName(g record.GroupID) string { return fmt.Sprintf("sweep/%06x", g) }

// SweepCursor returns zero for a group that has never been swept.
func (o *Owner) SweepCursor(g record.GroupID) (c SweepCursor, err error) {
	values, err := o.Store.Values(sweepName(g))
	if err == nil && len(values) > 0 {
		_, err = binary.Decode(values[0].Data, binary.BigEndian, &c)
	}
	return c, err
}

// Swept syncs a group's cursor, together with the notes on the blobs that it has passed.
func (o *Owner) Swept(g record.GroupID, c SweepCursor, notes []record.Note) error {
	data, err := binary.Append(nil, binary.BigEndian, c)
	if err != nil {
		return err
	}
	return o.Store.Submit(records.Batch{Values: []records.Value{{Name: sweepName(g), Data: data}}, Notes: notes}).Wait()
}
