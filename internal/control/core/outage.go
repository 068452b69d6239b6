package core

import "baton.example/baton/internal/proto/config"

const (
	// massOutage is the fewest servers whose loss can be an outage.
	massOutage = 3
	// A zone or host that has under one in smallPlace of the servers is repaired like a single server.
	smallPlace = 10
)

// InMassOutage reports whether so many servers are down that the network has failed, and not their disks.
func InMassOutage(inUse, down int) bool { return down >= massOutage && 3*down >= inUse }

// Outage returns those of the servers that are down for a common cause, and so are waited for: a third of all are down,
// or half of their zone or host. Copying all that they hold would fill the others, and would most likely be in vain.
func Outage(c *config.Config, servers []config.ServerID, isDown func(config.ServerID) bool) (waitedFor []config.ServerID) {
	var down []config.ServerID
	for _, id := range servers {
		if isDown(id) {
			down = append(down, id)
		}
	}
	if InMassOutage(len(servers), len(down)) {
		return down
	}
	if smallPlace*len(down) < len(servers) {
		return nil
	}
	zone, host := failedPlaces(c, servers, down, (*config.Server).ZoneKey), failedPlaces(c, servers, down, (*config.Server).Host)
	for _, id := range down {
		if zone(id) || host(id) {
			waitedFor = append(waitedFor, id)
		}
	}
	return waitedFor
}

// failedPlaces returns a test for the servers whose place has failed.
func failedPlaces(c *config.Config, servers, down []config.ServerID, placeOf func(*config.Server) string) func(config.ServerID) bool {
	count := func(ids []config.ServerID) map[string]int {
		counts := map[string]int{}
		for _, id := range ids {
			counts[placeOf(c.Server(id))]++
		}
		return counts
	}
	sizes, losses := count(servers), count(down)
	return func(id config.ServerID) bool {
		place := placeOf(c.Server(id))
		size, lost := sizes[place], losses[place]
		return lost >= massOutage && 2*lost >= size && smallPlace*lost >= len(servers)
	}
}
