package core

import (
	"math"
	"slices"

	"baton.example/baton/internal/proto/config"
)

// EndOfTime is after every plan's start.
const EndOfTime config.Time = math.MaxInt64

// OwnersAt returns the owners that a route will have at a time to come, if its plans hold.
func OwnersAt(r *config.Route, at config.Time) config.Owners {
	owners := r.Last().Owners
	for _, p := range r.Planned {
		if p.Start <= at {
			owners = p.Owners
		}
	}
	return owners
}

// HandBack reverses what is left of a handover. What later plans have changed stays as it is.
func HandBack(owners config.Owners, h config.Handover) config.Owners {
	for i, id := range h.To {
		if slot := slices.Index(owners[:], id); slot >= 0 && !owners.Has(h.From[i]) {
			owners[slot] = h.From[i]
		}
	}
	return owners
}

// FullerForTriple is how much fuller a server may be, and still be chosen so as to keep to a triple that is in use.
const FullerForTriple = 0.1

// CountFunc counts the servers that pass a test.
func CountFunc(servers []config.ServerID, test func(config.ServerID) bool) (n int) {
	for _, id := range servers {
		if test(id) {
			n++
		}
	}
	return n
}

// OneIf turns a condition into a count.
func OneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
