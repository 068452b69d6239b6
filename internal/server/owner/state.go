package owner

import (
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/assert"
)

//go:generate go tool codecgen -file state.go -unexported -d "limit arrays:4096 maps:64"
//msgp:ignore holding
//msgp:vartuple sourceCursor

const (
	statePrefix = "route/"
	stateFormat = 1
)

// state is what a server keeps durably for a route whose records it may hold.
// A route with no state has no records here, no fence, and the config's floor as its mark.
type state struct {
	Route config.RouteID
	Span  record.Span
	// Fence is the highest window that a query, commit or pull has come under (rule 1).
	Fence record.WindowNum
	// Floor is the floor under which the records are held. Mark <= Floor is the floor below which requests are refused.
	Floor, Mark record.WindowNum
	// Finished is the last window for which this server has done its part of completing.
	Finished record.WindowNum
	// PulledIn is the last boot that had to pull the route before it served it, and did. An interim owner goes by it.
	PulledIn config.Version `msg:",omitempty"`
	// Cursors only ever trail the merges that they stand for, so an old copy of them is safe.
	Cursors []sourceCursor
}

type sourceCursor struct {
	Source config.ServerID
	Cursor wire.Cursor
}

// holding is a route's state as it will be once the journal has caught up.
type holding struct {
	state
	// saved is the last write of the state. Nothing that depends on the state is answered before it is synced.
	saved *records.Ticket
	// pulled is the last window whose pull has ended since this boot.
	pulled       record.WindowNum
	cursorsMoved bool
	loaded       bool // it was on the disk at the boot
	proposals    proposals

	// since is when this server began to hold the route, or booted. floorSince is when Floor last rose, if that is later.
	since, floorSince time.Duration

	served   int // requests since the load was last measured
	reported wire.RouteLoad
	drift    drift
}

func stateName(id config.RouteID) string { return fmt.Sprintf("%s%016x", statePrefix, uint64(id)) }

// value leaves out the cursors of routes that are being read whole. Each names a file, which may be deleted and must
// then be erased. After a restart those reads begin again.
func (s *state) value() records.Value {
	stored := *s
	stored.Cursors = slices.DeleteFunc(slices.Clone(s.Cursors), func(c sourceCursor) bool { return c.Cursor.Partial })
	data, err := stored.MarshalMsg([]byte{stateFormat})
	if err != nil {
		panic(fmt.Sprintf("encoding the state of route %d: %v", s.Route, err))
	}
	return records.Value{Name: stateName(s.Route), Data: data}
}

func loadStates(store *records.Store) ([]state, error) {
	values, err := store.Values(statePrefix)
	if err != nil {
		return nil, fmt.Errorf("loading routes: %w", err)
	}
	states := make([]state, len(values))
	for i, v := range values {
		if states[i], err = decodeState(v); err != nil {
			return nil, err
		}
	}
	return states, nil
}

func decodeState(v records.Value) (s state, err error) {
	if len(v.Data) == 0 || v.Data[0] != stateFormat {
		return s, fmt.Errorf("%s is not in format %d", v.Name, stateFormat)
	}
	if _, err := s.UnmarshalMsg(v.Data[1:]); err != nil {
		return s, fmt.Errorf("%s: %w", v.Name, err)
	}
	return s, nil
}

// cursor returns the cursor in a source's log, which is zero if there is none.
func (s *state) cursor(source config.ServerID) wire.Cursor {
	for _, c := range s.Cursors {
		if c.Source == source {
			return c.Cursor
		}
	}
	return wire.Cursor{}
}

func (s *state) setCursor(source config.ServerID, to wire.Cursor) {
	i := slices.IndexFunc(s.Cursors, func(c sourceCursor) bool { return c.Source == source })
	if i < 0 {
		s.Cursors = append(s.Cursors, sourceCursor{source, to})
		return
	}
	s.Cursors[i].Cursor = to
}

func (s *state) raiseFence(to record.WindowNum) {
	assert.That(to > s.Fence, "a fence falls from %d to %d", s.Fence, to)
	s.Fence = to
}

func (s *state) raiseFloor(to record.WindowNum) {
	assert.That(to > s.Floor, "a floor falls from %d to %d", s.Floor, to)
	s.Floor = to
}

func (s *state) raiseMark(to record.WindowNum) {
	assert.That(s.Mark < to && to <= s.Floor, "a mark goes from %d to %d under the floor %d", s.Mark, to, s.Floor)
	s.Mark = to
}
