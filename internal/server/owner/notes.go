package owner

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"baton.example/baton/internal/proto/config"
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
	if len(notes) == 0 {
		return nil
	}
	return o.Store.Submit(records.Batch{Notes: notes}).Wait()
}

// SweepCursor is how far this server has swept one group. It is stored as it is, so fields may only be added at the end.
type SweepCursor struct {
	// First and Slow are the places in the group's arrivals up to which the two passes have tested or noted each piece.
	First, Slow record.Position
	// Head and Pieces are what the group last held, and Lost is the server's Lost in the config then.
	// They show when a disk has gone back.
	Head   record.Position
	Pieces int64
	Lost   config.Version
	// Behind is since when the first pass has had work, or zero. SlowEnded is when the last slow pass did. Both are by NoteClock.
	Behind, SlowEnded time.Duration
}

const sweepPrefix = "sweep/"

// SweepCursors returns all that are stored.
func (o *Owner) SweepCursors() (map[record.GroupID]SweepCursor, error) {
	values, err := o.Store.Values(sweepPrefix)
	cursors := map[record.GroupID]SweepCursor{}
	for _, v := range values {
		var c SweepCursor
		g, errName := strconv.ParseUint(strings.TrimPrefix(v.Name, sweepPrefix), 16, 32)
		_, errData := binary.Decode(append(v.Data, make([]byte, binary.Size(c))...), binary.BigEndian, &c) // an older one is shorter
		cursors[record.GroupID(g)], err = c, errors.Join(err, errName, errData)
	}
	return cursors, err
}

// ReplaceSweepCursors syncs the difference between the cursors that are stored and some newer ones.
func (o *Owner) ReplaceSweepCursors(stored, newer map[record.GroupID]SweepCursor) error {
	var batch records.Batch
	all := slices.AppendSeq(slices.Collect(maps.Keys(stored)), maps.Keys(newer))
	slices.Sort(all)
	for _, g := range slices.Compact(all) {
		value := records.Value{Name: fmt.Sprintf("%s%06x", sweepPrefix, g)}
		if c, kept := newer[g]; c == stored[g] {
			continue
		} else if kept {
			value.Data, _ = binary.Append(nil, binary.BigEndian, c) // its type has a fixed size
		}
		batch.Values = append(batch.Values, value)
	}
	if len(batch.Values) == 0 {
		return nil
	}
	return o.Store.Submit(batch).Wait()
}
