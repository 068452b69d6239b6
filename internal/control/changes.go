package control

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// noteChange adds to the draft who gave the order that has just changed it.
func noteChange[Args any](d *draft, from *wire.Admin, args *Args) {
	arguments, wanted := "", true
	if a, ok := any(args).(api.Logged); ok {
		arguments, wanted = a.Arguments()
	}
	if !wanted {
		return
	}
	entry := config.Change{
		Time: d.now, By: fmt.Sprintf("%.100s", cmp.Or(from.By, "unknown")), Order: fmt.Sprintf("%.200s", strings.TrimSpace(from.Command+" "+arguments)),
	}
	if len(d.delta.PutPlans) > 0 {
		entry.Plan = d.delta.PutPlans[0].ID
	}
	d.delta.Changes = append(d.delta.Changes, entry)
}

// settingChanges records the settings that a member's command line changes.
func settingChanges(now config.Time, stored, wanted config.Settings) (changes []config.Change) {
	if stored == (config.Settings{}) {
		return nil
	}
	old, named := stored.Named(), wanted.Named()
	for _, name := range slices.Sorted(maps.Keys(named)) {
		if named[name] != old[name] {
			changes = append(changes, config.Change{Time: now, By: "baton control", Order: "--set " + name + "=" + named[name]})
		}
	}
	return changes
}

// logChanges keeps in the controller's log what the config will forget.
func (m *Member) logChanges(c *config.Config) {
	for _, a := range c.Changes[sort.Search(len(c.Changes), func(i int) bool { return c.Changes[i].Version >= c.Version }):] {
		m.opts.Log.Info("the config was changed", "version", a.Version, "by", a.By, "order", a.Order)
	}
}

func listChanges(c *config.Config, query api.ChangesQuery) (*[]api.Change, error) {
	if query.Last < 1 {
		return nil, fmt.Errorf("--last must be at least 1, not %d", query.Last)
	}
	changes := []api.Change{}
	for _, a := range c.Changes[max(0, len(c.Changes)-query.Last):] {
		change := api.Change{Version: a.Version, Time: a.Time.Std(), By: a.By, Order: a.Order}
		if a.Plan != 0 {
			change.Plan = a.Plan.String()
		}
		changes = append(changes, change)
	}
	return &changes, nil
}
