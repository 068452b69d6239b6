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

// crew is a route's present owners, and those who serve it, stand-ins included. Both are sorted.
type crew struct{ home, serving config.Owners }

func (t *Term) indexCrew(r *config.Route, sign int) {
	c := crew{place.Sorted(r.Home()), place.Sorted(r.Last().Owners)}
	for _, id := range c.home {
		t.Servers[id].homes += sign
	}
	t.crews[c] += sign
	if t.crews[c] == 0 {
		delete(t.crews, c)
	}
}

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
// so only the word of a server with fewer accusers counts, and an owner is judged by its routes' other owners.
func (t *Term) findUnreached(health place.Healths, now time.Duration) (ids []config.ServerID) {
	accusers := t.Heartbeats.accusers(health)
	if len(accusers) == 0 {
		return nil
	}
	shunned, isWitness := t.shunned(accusers, health), t.witnesses(accusers, health)
	for id, by := range accusers {
		owns := t.Servers[id].homes > 0
		credible := CountFunc(by, func(accuser config.ServerID) bool {
			return len(accusers[accuser]) < len(by) && (owns || isWitness(accuser))
		})
		isFound := credible >= leastAccusers && now-t.Servers[id].flaps.upSince >= reachedWithin && (!owns || shunned[id] > 0)
		// A second fault takes away an accuser, and proves nothing.
		isStill := slices.Contains(t.Unreached(), id) && (owns && shunned[id] >= 0 || !owns && slices.ContainsFunc(by, isWitness))
		if isFound || isStill {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// shunned counts, for each accused server, the routes in which both other owners miss it, less those in which one is up and does not.
// One faulty owner in each route thus makes no other absent, and nor does a cut between two zones that a third still reaches.
// The stand-in of an owner that is down speaks in its place, but two stand-ins alone accuse nobody.
func (t *Term) shunned(accusers map[config.ServerID][]config.ServerID, health place.Healths) map[config.ServerID]int {
	counts := map[config.ServerID]int{}
	for c, routes := range t.crews {
		for _, id := range c.home {
			misses := func(fellow config.ServerID) bool { return slices.Contains(accusers[id], fellow) }
			reaches := func(fellow config.ServerID) bool {
				return fellow != id && health[fellow] == place.Up && !misses(fellow)
			}
			switch {
			case len(accusers[id]) == 0:
			case slices.ContainsFunc(c.home[:], reaches):
				counts[id] -= routes
			case CountFunc(c.home[:], misses) == len(c.home)-1,
				slices.ContainsFunc(c.home[:], misses) && c.serving.Has(id) && CountFunc(c.serving[:], misses) == len(c.serving)-1:
				counts[id] += routes
			}
		}
	}
	return counts
}

// witnesses returns a test for those whose word counts against a server that owns no route, and may yet stand in.
// They own routes themselves, and miss under half of the servers.
func (t *Term) witnesses(accusers map[config.ServerID][]config.ServerID, health place.Healths) func(config.ServerID) bool {
	up, missed := 0, map[config.ServerID]int{}
	for _, h := range health {
		up += OneIf(h == place.Up)
	}
	for _, by := range accusers {
		for _, id := range by {
			missed[id]++
		}
	}
	return func(id config.ServerID) bool { return t.Servers[id].homes > 0 && 2*missed[id] < up }
}

// Unreached returns the servers that were up at the last round, and that their peers do not reach. Any task may call it.
func (t *Term) Unreached() []config.ServerID {
	if ids := t.unreached.Load(); ids != nil {
		return *ids
	}
	return nil
}

// findMissed returns the servers that are up, and give no answer to some owner of a route whose own peers reach it.
// That owner's calls cannot count on them. Both sides of a cut may be among them, so only the status goes by this.
func (t *Term) findMissed(health place.Healths, unreached []config.ServerID) (ids []config.ServerID) {
	counts := func(id config.ServerID) bool { return t.Servers[id].homes > 0 && !slices.Contains(unreached, id) }
	for id, by := range t.Heartbeats.accusers(health) {
		if slices.ContainsFunc(by, counts) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// Missed returns what findMissed did at the last round. Any task may call it.
func (t *Term) Missed() []config.ServerID {
	if ids := t.missed.Load(); ids != nil {
		return *ids
	}
	return nil
}
