package core

import (
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// Leftovers returns what keeps a leaving server from being drained, once no route or group names it. A server's state,
// its plan's and `baton drain` all go by this. Any task may call it.
//
// A server's pieces become strays only when their group leaves it. So only a report from after that can clear it.
func (t *Term) Leftovers(c *config.Config, s *config.Server) api.Leftovers {
	t.rolls.mu.Lock()
	call, called := t.rolls.vacated[s.ID]
	t.rolls.mu.Unlock()
	_, answered := t.Answered(s, call) // first, so that the notes and strays are no older
	strays := t.hasStrays(c, s)
	return api.Leftovers{
		Unheard:    (!called || !answered) && DescribeHealth(*t.Health.Load(), s.ID) != api.Down,
		NotesLeft:  t.hasNotes(s),
		StraysLeft: strays,
		OnlyMoved:  strays && !t.HasLastStrays(c, s),
	}
}

// callVacated calls on a leaving server as soon as no route or group names it.
func (t *Term) callVacated(s *config.Server, health place.Health) {
	state := &t.Servers[s.ID]
	if state.vacancyAt == t.Config.Version || s.Leaves != 0 && health == place.Down {
		return
	}
	state.vacancyAt = t.Config.Version
	vacant := s.Leaves != 0 && len(state.Routes) == 0 && !t.Config.IsMember(s.ID)
	t.rolls.mu.Lock()
	defer t.rolls.mu.Unlock()
	_, called := t.rolls.vacated[s.ID]
	if !vacant {
		delete(t.rolls.vacated, s.ID)
	} else if !called {
		t.rolls.vacated[s.ID] = t.newRollCall()
	}
}
