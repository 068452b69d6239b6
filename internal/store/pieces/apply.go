package pieces

import (
	"errors"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/assert"
)

// reapRows is how many pieces of a dropped group one commit frees.
const reapRows = 1 << 10

// txn is one transaction of the index, with the changes to what the volume keeps of it in memory.
type txn struct {
	v            *volume
	rows         disk.Txn
	state        stateRow
	runs         record.Runs
	groups       map[record.GroupID]*groupRow // those that it has touched; nil if dropped
	taken, freed []extent
	arrivals     []arrivalChange
	err          error
}

// apply serves both commits and replays.
func (v *volume) apply(f frame) error {
	return v.transact(func(t *txn) {
		t.state.Applied = f.Number
		for _, o := range f.Ops {
			t.apply(o)
		}
		t.state.Head = max(t.state.Head, f.Head)
	})
}

// change is a watched transaction of recovery's own.
func (v *volume) change(f func(*txn)) error {
	return v.watched(func() error { return v.transact(f) })
}

// transact has one caller at a time. Nobody else changes state, runs or groups, so it reads them without mu.
func (v *volume) transact(change func(*txn)) error {
	rows, err := v.index.Begin()
	if err != nil {
		return err
	}
	t := &txn{v: v, rows: rows, state: v.state, runs: v.runs, groups: map[record.GroupID]*groupRow{}}
	change(t)
	if t.err != nil {
		rows.Abort()
		return t.err
	}
	for g, row := range t.groups { // each has a key of its own, so their order changes nothing
		if row != nil {
			assert.That(row.Born <= row.Head && row.Head <= t.state.Head, "a group was born at %d and has come to %d, on a disk at %d",
				row.Born, row.Head, t.state.Head)
			assert.That(row.Lost >= 0, "a group has %d lost pieces", row.Lost)
			rows.Set(groupTable.number(uint64(g)), encode(row))
		}
	}
	rows.Set(stateTable.start(), encode(&t.state))
	v.mapping.Lock()
	defer v.mapping.Unlock()
	if err := rows.Commit(); err != nil {
		return err
	}
	t.publish()
	return nil
}

func (t *txn) publish() {
	v := t.v
	v.mu.Lock()
	defer v.mu.Unlock()
	v.state, v.runs, v.space.retiring = t.state, t.runs, t.state.Retiring
	for g, row := range t.groups {
		v.space.stored -= v.groups[g].Bytes
		if born := v.groups[g].Born; row == nil || row.Born != born {
			delete(v.recents, born)
		}
		if row == nil {
			delete(v.groups, g)
		} else {
			v.groups[g] = *row
			v.space.stored += row.Bytes
		}
	}
	if !v.space.started {
		return
	}
	for _, c := range t.arrivals {
		if v.groups[c.id.Group()].Born == c.born {
			v.recents.apply(c)
		}
	}
	v.space.letGo(t.taken...)
	v.space.hold(t.freed...)
	if len(t.freed) > 0 {
		v.space.pinned = append(v.space.pinned, pinnedExtents{t.freed, v.rt.Elapsed(), v.calls.last})
	}
}

func (t *txn) check(err error) { t.err = errors.Join(t.err, err) }

func (t *txn) apply(o op) {
	switch o.Kind {
	case opPut:
		t.put(o.ID, *o.Row, o.IsNew)
	case opDrop:
		t.drop(o.ID)
	case opLose:
		t.lose(o.ID, o.Row.Arrival)
	case opDropGroup:
		t.dropGroup(o.ID.Group())
	case opSetValue:
		g := t.groupOrNew(o.ID.Group())
		g.Value = o.Value
		if o.Layout != nil {
			g.Layout = *o.Layout
		}
	case opJoin:
		t.groupOrNew(o.ID.Group())
	case opFound:
		if g := t.group(o.ID.Group()); g != nil {
			t.clearLost(g, o.ID)
		}
	case opLack:
		t.lack(o.ID, o.Value)
	case opRetire, opStay:
		t.state.Retiring = o.Kind == opRetire
	case opReap:
		t.reap()
	case opScrubbed:
		t.state.Scrubbed = o.Value
	case opStart:
		t.state.Files = max(t.state.Files, o.Files)
		t.beginRun(t.runs, o.Run, t.state.Head)
	}
}

// group returns the row to change, or nil.
func (t *txn) group(g record.GroupID) *groupRow {
	if _, touched := t.groups[g]; !touched {
		if row, held := t.v.groups[g]; held {
			t.groups[g] = &row
		}
	}
	return t.groups[g]
}

func (t *txn) groupOrNew(g record.GroupID) *groupRow {
	if t.group(g) == nil {
		t.state.Head++
		t.groups[g] = &groupRow{Born: t.state.Head, Head: t.state.Head}
	}
	return t.groups[g]
}

func (t *txn) piece(g *groupRow, id record.BlobID) (row pieceRow, found bool) {
	found, err := getRow(t.rows, pieceTable.piece(g.Born, id), &row)
	t.check(err)
	return row, found
}

func (t *txn) holds(g *groupRow, id record.BlobID) bool {
	_, held := t.piece(g, id)
	return held
}

func (t *txn) put(id record.BlobID, row pieceRow, isNew bool) {
	t.take(row.Extents)
	g := t.groupOrNew(id.Group())
	if !isNew && t.holds(g, id) {
		t.release(row.Extents) // two puts of it were in the queue together
		return
	}
	t.clearLost(g, id)
	t.state.Head++
	row.Arrival, g.Head = t.state.Head, t.state.Head
	g.count(id, row, 1)
	t.rows.Set(pieceTable.piece(g.Born, id), encode(&row))
	t.rows.Set(arrivalKey(g.Born, row.Arrival), id[:])
	t.arrivals = append(t.arrivals, arrivalChange{arrival: arrival{row.Arrival, id}, born: g.Born})
}

func (t *txn) drop(id record.BlobID) {
	g := t.group(id.Group())
	if g == nil {
		return
	}
	if row, held := t.piece(g, id); held {
		t.remove(g, id, row)
	}
	t.clearLost(g, id)
}

func (t *txn) lose(id record.BlobID, arrival record.Seq) {
	g := t.group(id.Group())
	if g == nil {
		return
	}
	if row, held := t.piece(g, id); held && row.Arrival == arrival {
		t.remove(g, id, row)
		t.rows.Set(lostTable.piece(g.Born, id), nil)
		g.Lost++
	}
}

func (t *txn) lack(id record.BlobID, why []byte) {
	g := t.groupOrNew(id.Group())
	if !t.holds(g, id) {
		t.clearLost(g, id)
		t.rows.Set(lostTable.piece(g.Born, id), why)
		g.Lost++
		t.state.Head++ // so that a position tells a disk that has gone back to before this
		g.Head = t.state.Head
	}
}

func (t *txn) remove(g *groupRow, id record.BlobID, row pieceRow) {
	t.rows.Delete(pieceTable.piece(g.Born, id))
	t.rows.Delete(arrivalKey(g.Born, row.Arrival))
	t.arrivals = append(t.arrivals, arrivalChange{arrival: arrival{row.Arrival, id}, born: g.Born, deleted: true})
	g.count(id, row, -1)
	t.release(row.Extents)
}

func (t *txn) clearLost(g *groupRow, id record.BlobID) {
	if g.Lost == 0 {
		return
	}
	var lost bool
	key := lostTable.piece(g.Born, id)
	t.check(t.rows.Get(key, func([]byte) { lost = true }))
	if lost {
		t.rows.Delete(key)
		g.Lost--
	}
}

func (t *txn) dropGroup(id record.GroupID) {
	g := t.group(id)
	if g == nil {
		return
	}
	t.groups[id] = nil
	t.rows.Delete(groupTable.number(uint64(id)))
	t.rows.Set(droppedTable.of(g.Born), nil)
	t.state.Dropped++
}

// reap frees some pieces of the first dropped group, and forgets the group after the last.
func (t *txn) reap() {
	var born record.Seq
	t.check(t.rows.Range(droppedTable.start(), droppedTable.end())(func(key, _ []byte) bool {
		born = record.Seq(firstNumber(key))
		return false
	}))
	if born == 0 {
		return
	}
	var extents []extent
	var last record.BlobID
	left := reapRows
	t.check(scanRows(t.rows, pieceTable.of(born), pieceTable.of(born+1), func(key []byte, row pieceRow) bool {
		extents, last = append(extents, row.Extents...), idOf(key)
		left--
		return left > 0
	}))
	t.release(extents)
	if left == 0 {
		t.rows.DeleteRange(pieceTable.of(born), successor(pieceTable.piece(born, last)))
		return
	}
	for _, table := range []table{pieceTable, arrivalTable, lostTable} {
		t.rows.DeleteRange(table.of(born), table.of(born+1))
	}
	t.rows.Delete(droppedTable.of(born))
	t.state.Dropped--
}

func (t *txn) take(extents []extent) {
	for _, e := range extents {
		t.mark(e, true)
	}
	t.state.Used += totalPages(extents)
	t.taken = append(t.taken, extents...)
}

func (t *txn) release(extents []extent) {
	for _, e := range extents {
		t.mark(e, false)
	}
	t.state.Used -= totalPages(extents)
	t.freed = append(t.freed, extents...)
}
