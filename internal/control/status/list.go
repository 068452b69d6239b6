package status

import (
	"fmt"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// ListChanges returns the latest orders that changed the config.
func ListChanges(c *config.Config, query api.ChangesQuery) (*[]api.Change, error) {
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
