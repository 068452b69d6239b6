package groups

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// This file turns a group into what placement works on: rows of three slots. A group of copies has one row.

// rowID names a row of a group.
type rowID struct {
	group record.GroupID
	row   int
}

// plannedRows has the holders that rows will have once plans have run. It leaves out the rows that no plan changes.
type plannedRows map[rowID]config.Owners

func (p plannedRows) holders(g *config.Group, row int) config.Owners {
	return cmp.Or(p[rowID{g.ID, row}], g.Row(row))
}

// changes reports whether a plan has yet to move a slot of the group.
func (p plannedRows) changes(g *config.Group) bool {
	for row := range g.Code.Rows() {
		if _, planned := p[rowID{g.ID, row}]; planned {
			return true
		}
	}
	return false
}

// rowBytes returns what each slot of a row holds.
func (g Group) rowBytes(row int) int64 {
	if row == 0 {
		return g.Bytes
	}
	return g.ShardBytes
}

// bytesFor returns what a server's slots hold, once it has all their pieces.
func (g Group) bytesFor(id config.ServerID) (bytes int64) {
	for slot := range g.SlotsOf(id).All() {
		bytes += g.rowBytes(slot / config.Copies)
	}
	return bytes
}

// stripe returns the group's rows, with their holders once the plans have run.
// Even an empty row has a size, so that empty groups are spread by their number.
func (g Group) stripe(planned plannedRows) place.Stripe {
	rows := make([]*place.Item, g.Code.Rows())
	for row := range rows {
		bytes, keepers := g.rowBytes(row), g.Row(row)
		rows[row] = &place.Item{
			Owners: planned.holders(g.Group, row), Load: place.Load{Bytes: float64(max(bytes, 1))},
			Need: place.Need{Bytes: float64(bytes), Keepers: keepers[:]},
		}
	}
	return place.NewStripe(rows...)
}

// withRow returns the holders with one row replaced. Those that stay in the row keep their slots.
func (g Group) withRow(row int, next config.Owners) []config.ServerID {
	holders := slices.Clone(g.Holders)
	next = place.KeepSlots(g.Row(row), next)
	copy(holders[row*config.Copies:], next[:])
	return holders
}

// isMoving reports whether a slot has changed hands since the last complete epoch.
func (g Group) isMoving() bool { return len(g.Former)+len(g.Past) > 0 }
