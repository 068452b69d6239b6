package core

import (
	"slices"
	"time"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

// A firewall can cut a server off from its peers while it goes on reporting. It then serves none of its routes.

const (
	// leastAccusers keeps one bad link from counting against either of its ends.
	leastAccusers = 2
	// reachedWithin is how long the peers take to call a server that has come back.
	reachedWithin = 2 * time.Second
)

// accusers returns, for each server that is up, the others that are up and get no answer from it.
func (r *Heartbeats) accusers(health place.Healths) map[config.ServerID][]config.ServerID {
	isUp := func(id config.ServerID) bool { return int(id) < len(health) && health[id] == place.Up }
	r.mu.Lock()
	defer r.mu.Unlock()
	all := map[config.ServerID][]config.ServerID{}
	for from, b := range r.latest {
		for _, id := range b.Unreached {
			if isUp(from) && isUp(id) {
				all[id] = append(all[id], from)
			}
		}
	}
	return all
}

// findUnreached returns the servers that report, and that their peers do not reach. Both sides of a cut blame each other,
// so only the word of a server with fewer accusers counts. Once a server is found, any one accuser is enough.
func (t *Term) findUnreached(health place.Healths, now time.Duration) (ids []config.ServerID) {
	accusers := t.Heartbeats.accusers(health)
	for id, by := range accusers {
		credible := CountFunc(by, func(accuser config.ServerID) bool { return len(accusers[accuser]) < len(by) })
		if credible >= leastAccusers && now-t.Servers[id].flaps.upSince >= reachedWithin || slices.Contains(t.Unreached(), id) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return t.withoutReached(ids, accusers, health)
}

// withoutReached drops the suspects that a sound fellow owner reaches in most of their routes, as a third zone reaches both sides
// of a cut between two. Such a server serves those routes, and stand-ins would put two owners beyond its reach.
func (t *Term) withoutReached(suspects []config.ServerID, accusers map[config.ServerID][]config.ServerID, health place.Healths) []config.ServerID {
	if len(suspects) == 0 {
		return nil
	}
	lead := map[config.ServerID]int{} // of the routes in which it is reached, over those in which both fellows miss it
	for owners, routes := range t.Triples {
		for _, id := range owners {
			if _, suspected := slices.BinarySearch(suspects, id); !suspected {
				continue
			}
			misses := func(fellow config.ServerID) bool { return slices.Contains(accusers[id], fellow) }
			reaches := func(fellow config.ServerID) bool {
				return fellow != id && health[fellow] == place.Up && len(accusers[fellow]) < leastAccusers && !misses(fellow)
			}
			switch {
			case slices.ContainsFunc(owners[:], reaches):
				lead[id] += routes
			case CountFunc(owners[:], misses) == len(owners)-1:
				lead[id] -= routes
			}
		}
	}
	return slices.DeleteFunc(suspects, func(id config.ServerID) bool { return lead[id] > 0 })
}

// Unreached returns the servers that were up at the last round, and that their peers do not reach. Any task may call it.
func (t *Term) Unreached() []config.ServerID {
	if ids := t.unreached.Load(); ids != nil {
		return *ids
	}
	return nil
}
