package core

import (
	"slices"
	"time"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

const (
	// FirstHoldDown is how long a server that was silent must stay up before it gets its routes back.
	FirstHoldDown = time.Second
	// LongestHoldDown bounds that wait. Each further silence doubles it, so a server that flaps soon causes no windows.
	LongestHoldDown = 32 * time.Second
	// forgivenAfter is how long a server must stay up for its earlier silences to count no more.
	forgivenAfter = 2 * time.Minute
)

// Presence says whether a server should serve its routes, or have others stand in for it. No safety rests on it.
type Presence uint8

// The kinds of presence.
const (
	Unsteady Presence = iota // it keeps the routes that it serves, and gets none back and borrows none
	Present                  // it is up, and has stayed up for its hold-down
	Silent                   // nobody has heard it, or its peers have not reached it, for stand-in-after
	Rested                   // a redeploy is about to stop it, or has stopped it
)

// Absent reports whether the server's routes are to be lent out.
func (p Presence) Absent() bool { return p == Silent || p == Rested }

// flaps follows a server's silences.
type flaps struct {
	upSince  time.Duration
	holdDown time.Duration
	counted  bool // the present silence has lengthened the hold-down
}

func (f *flaps) noteUp(now time.Duration) { f.upSince, f.counted = now, false }

func (f *flaps) noteSilence(downSince time.Duration) {
	if f.counted {
		return
	}
	if downSince-f.upSince >= forgivenAfter {
		f.holdDown = 0
	}
	f.holdDown, f.counted = min(max(2*f.holdDown, FirstHoldDown), LongestHoldDown), true
}

// checkPresence judges every server's presence from the health that has just been judged.
func (t *Term) checkPresence(health place.Healths, now time.Duration) {
	// A controller that hears too few servers may be the one that is cut off, so that time is nobody's silence.
	if t.isDeaf(health) {
		t.deafAt = now
	}
	unreached := t.findUnreached(health, now)
	t.unreached.Store(&unreached)
	t.missed.Store(new(t.findMissed(health, unreached)))
	for s := range t.Config.Servers() {
		state := &t.Servers[s.ID]
		state.presence = Unsteady
		switch {
		case !slices.Contains(unreached, s.ID):
			state.reachedAt = now
		case now-state.reachedAt+wire.UnreachedAfter >= t.Config.Settings.StandInWait():
			state.presence = Silent
			continue
		default:
			continue
		}
		switch {
		case health[s.ID] == place.Up && now-state.flaps.upSince >= state.flaps.holdDown:
			state.presence = Present
		case health[s.ID] == place.Down:
			since := max(state.DownSince-Silence, t.Heartbeats.overheardAt(s.ID), t.deafAt)
			if now-since >= t.Config.Settings.StandInWait() {
				state.presence = Silent
				state.flaps.noteSilence(state.DownSince)
			}
		}
	}
}

// isDeaf reports whether some route's server is down, and the controller does not hear most servers. Zones weigh the same
// in that, so the loss of the largest one is no deafness.
func (t *Term) isDeaf(health place.Healths) bool {
	isUp := func(s *config.Server) bool { return health[s.ID] == place.Up }
	for s := range t.Config.Servers() {
		if !isUp(s) && len(t.Servers[s.ID].Routes) > 0 {
			return config.Weigh(t.Config.Voters(), isUp) <= 0
		}
	}
	return false
}

// Presences returns each server's presence, by id.
func (d *Draft) Presences() []Presence {
	all := make([]Presence, len(d.Health))
	for id := range all {
		all[id] = d.Term.Servers[id].presence
	}
	for _, id := range d.AllResting() {
		all[id] = Rested
	}
	return all
}
