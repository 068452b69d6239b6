package orders

import (
	"fmt"
	"slices"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// Salvage gives up on servers, and makes the routes and groups that can never have a quorum again serve what is left of them.
// It is the only decision that can lose an acknowledged write, so it changes nothing unless it is confirmed.
func (d *Draft) Salvage(order *api.Salvage) (*api.Salvaged, error) {
	var givenUp []config.ServerID
	for _, name := range order.Servers {
		switch s, err := d.ServerNamed(name); {
		case err != nil:
			return nil, err
		case d.Health[s.ID] != place.Down:
			return nil, fmt.Errorf("%s is up: name only servers that are gone for good", name)
		case !slices.Contains(givenUp, s.ID):
			givenUp = append(givenUp, s.ID)
		}
	}
	lostRoutes, salvageRoutes, err := d.Routes.PlanSalvage(givenUp)
	if err != nil {
		return nil, err
	}
	lostGroups, salvageGroups, err := d.Groups.PlanSalvage(givenUp)
	if err != nil {
		return nil, err
	}
	if order.Confirm {
		salvageGroups()
		salvageRoutes()
		d.Delta.GiveUp = givenUp
		for _, id := range givenUp {
			d.Delta.Leave = append(d.Delta.Leave, config.Leaving{Server: id, At: d.Now})
		}
	}
	return &api.Salvaged{
		Servers: append([]string{}, order.Servers...), Routes: lostRoutes, Groups: lostGroups, Done: order.Confirm,
		Left: d.Routes.LeftBySalvage(givenUp),
	}, nil
}

// Resume lets the routes serve whose owners have rebooted beside one that is down.
func (d *Draft) Resume(order *api.Resume) (*api.Resumed, error) { return d.Routes.Resume(order) }
