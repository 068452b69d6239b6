package peers

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
)

// This file decides whether a server steps aside. It sends nothing and reads no clock: checkup.go measures.

const (
	// A server is far slower than its peers if its lag is over slowerBy times theirs, and lagSlack more.
	slowerBy = 4
	lagSlack = 20 * time.Millisecond
	// longestLag is the lag of a call that finds no quorum.
	longestLag = time.Second
	// A server steps aside by the median of its last judgedLags, and is back once all its last keptLags are good.
	judgedLags = 5
	keptLags   = 10
	// silentAfter is the silence from which a server is not counted on.
	silentAfter = 100 * time.Millisecond
	// routesSampled bounds the work of one checkup.
	routesSampled = 512
)

// lags are a server's own, the newest last. A lag is how long a call that had just arrived would have waited for the
// server to run, and to hear from others.
type lags []time.Duration

// worst returns the n-th worst of the last judgedLags, or zero if there are too few.
func (l lags) worst(n int) time.Duration {
	recent := slices.Sorted(slices.Values(l[max(len(l)-judgedLags, 0):]))
	if len(recent) < n {
		return 0
	}
	return recent[len(recent)-n]
}

// told is the lag that a server tells its peers. It rises before the median does, so when all servers slow down
// together, each has heard so from the others before it judges itself.
func (l lags) told() time.Duration { return l.worst(2) }

// lagLimit goes by the median of the peers' lags. So most servers never step aside together.
func lagLimit(peers []time.Duration) time.Duration {
	if len(peers) == 0 {
		return lagSlack
	}
	return lagSlack + slowerBy*slices.Sorted(slices.Values(peers))[len(peers)/2]
}

func stepsAside(wasAside bool, own lags, limit time.Duration) bool {
	if wasAside {
		return slices.Max(own) > limit
	}
	return own.worst(judgedLags/2+1) > limit
}

// sighting is what a server knows of another that is neither down nor leaving.
type sighting struct {
	*config.Server
	silence time.Duration
	lag     time.Duration // as last told, or zero
	// answersOthers says that the server has answered a neighbour since it fell silent here.
	answersOthers bool
}

// isHeardByController reports whether the controller has had the time to find a silent server dead, and has not.
func (s sighting) isHeardByController(hearsController bool) bool {
	return s.silence >= unreachedAfter && hearsController
}

// mayBeDead returns those of the silent servers that nobody is known to hear. Their routes add nothing to this server's lag:
// the peers, who may not have called them yet, would serve those routes no better.
func mayBeDead(silent []sighting, hearsController bool) (ids []config.ServerID) {
	for _, s := range silent {
		if !s.answersOthers && !s.isHeardByController(hearsController) {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// lagsOf returns the lags that a server compares its own with. A peer that tells none may be as slow as this server.
// A silent peer may be dead. But if the controller still hears it, the fault is probably here.
func lagsOf(others []sighting, own time.Duration, hearsController bool) (told []time.Duration) {
	for _, s := range others {
		switch {
		case s.isHeardByController(hearsController):
			told = append(told, 0)
		case s.silence >= silentAfter:
		case s.lag == 0:
			told = append(told, own)
		default:
			told = append(told, s.lag)
		}
	}
	return told
}

// routeLag is the mean lag that silent servers cause, over the routes that have a quorum of owners which are not down.
func routeLag(cfg *config.Config, down []config.ServerID, unanswering []sighting) time.Duration {
	silent := map[config.ServerID]bool{}
	for _, s := range unanswering {
		silent[s.ID] = true
	}
	served, lost := 0, 0
	for r := range cfg.Routes() {
		if len(silent) == 0 || served == routesSampled {
			break
		}
		w, up, reached := r.Last(), 0, 0
		for _, id := range w.Owners {
			if slices.Contains(down, id) {
				continue
			}
			up++
			if !silent[id] {
				reached++
			}
		}
		if up >= w.Quorum() {
			served++
			if reached < w.Quorum() {
				lost++
			}
		}
	}
	return longestLag * time.Duration(lost) / time.Duration(max(served, 1))
}
