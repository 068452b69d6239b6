package config

import (
	"errors"
	"slices"

	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
)

// This file is the config's part in deleting a group (rule D5).
//
// A group that looks empty may be about to get a blob from a writer with an old config. So it is first sealed, which
// begins an epoch whose holders refuse copies. Once that epoch is complete they have every blob that was ever
// acknowledged and is still live. If they then have none, the group can go.

// RevivalFormat is the first in which a deleted group can come back, for a live piece that a disk has brought from the past.
const RevivalFormat format.Level = 4

// GroupDeleted reports whether a group has existed and is gone. Its holders had no blob, and no other group ever gets its id.
func (c *Config) GroupDeleted(id record.GroupID) bool { return id <= c.LastGroup && c.Group(id) == nil }

// Deletable reports whether the group may be deleted once its holders show no piece under its latest epoch.
// A salvaged group never may, since a disk that comes back can have its only pieces.
func (g *Group) Deletable() bool { return g.Sealed && g.IsComplete() && !g.Salvaged }

func (e *editor) sealGroup(id record.GroupID) error {
	return e.editGroup(id, func(g *Group) error {
		g.Epoch, g.Closed, g.Sealed = Epoch(e.Version), true, true
		return require(e.Format >= 3, "the holders of an older format would still take copies")
	})
}

// deleteGroups also takes the groups out of the plans, so that nothing in a config names a group that it lacks.
func (e *editor) deleteGroups(ids []record.GroupID) error {
	if len(ids) == 0 {
		return nil
	}
	for _, id := range ids {
		if g, ok := e.groups.edit(e.Config).Delete(id); !ok || !g.Deletable() {
			return errors.New("only a group that is sealed and complete can be deleted")
		}
	}
	deleted := func(h GroupHandover) bool { return e.Group(h.Group) == nil }
	for _, old := range slices.Collect(e.Plans()) {
		if slices.ContainsFunc(old.Groups, deleted) {
			p := *old
			p.Groups = slices.DeleteFunc(slices.Clone(p.Groups), deleted)
			e.plans.edit(e.Config).Set(p.ID, &p)
		}
	}
	return nil
}
