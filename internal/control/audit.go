package control

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// audit adds to the draft who gave the order that has just changed it.
func audit[Args any](d *draft, from *wire.Admin, args *Args) {
	arguments, wanted := "", true
	if a, ok := any(args).(admin.Audited); ok {
		arguments, wanted = a.Audit()
	}
	if !wanted {
		return
	}
	entry := config.Audit{
		Time: d.now, By: fmt.Sprintf("%.100s", cmp.Or(from.By, "unknown")), Order: fmt.Sprintf("%.200s", strings.TrimSpace(from.Command+" "+arguments)),
	}
	if len(d.delta.PutPlans) > 0 {
		entry.Plan = d.delta.PutPlans[0].ID
	}
	d.delta.Audits = append(d.delta.Audits, entry)
}

// auditSettings records the settings that a member's command line changes.
func auditSettings(now config.Time, stored, wanted config.Settings) (audits []config.Audit) {
	if stored == (config.Settings{}) {
		return nil
	}
	old, named := stored.Named(), wanted.Named()
	for _, name := range slices.Sorted(maps.Keys(named)) {
		if named[name] != old[name] {
			audits = append(audits, config.Audit{Time: now, By: "baton control", Order: "--set " + name + "=" + named[name]})
		}
	}
	return audits
}

// logAudits keeps in the controller's log what the config will forget.
func (m *Member) logAudits(c *config.Config) {
	for _, a := range c.Audits[sort.Search(len(c.Audits), func(i int) bool { return c.Audits[i].Version >= c.Version }):] {
		m.opts.Log.Info("the config was changed", "version", a.Version, "by", a.By, "order", a.Order)
	}
}

func listChanges(c *config.Config, query admin.ChangesQuery) (*[]admin.Change, error) {
	if query.Last < 1 {
		return nil, fmt.Errorf("--last must be at least 1, not %d", query.Last)
	}
	changes := []admin.Change{}
	for _, a := range c.Audits[max(0, len(c.Audits)-query.Last):] {
		change := admin.Change{Version: a.Version, Time: a.Time.Std(), By: a.By, Order: a.Order}
		if a.Plan != 0 {
			change.Plan = a.Plan.String()
		}
		changes = append(changes, change)
	}
	return &changes, nil
}
