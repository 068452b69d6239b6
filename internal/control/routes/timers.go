package routes

import (
	"github.com/tidwall/btree"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/config"
)

// timers holds, for each route, the earliest reading of a clock at which it must be reviewed.
// A review asks again for whatever it still waits for, so a later reading need not be kept.
type timers[T ~int64] struct {
	order *btree.BTreeG[timer[T]]
	at    map[config.RouteID]T
}

type timer[T ~int64] struct {
	at    T
	route config.RouteID
}

func newTimers[T ~int64]() *timers[T] {
	less := func(a, b timer[T]) bool { return a.at < b.at || a.at == b.at && a.route < b.route }
	return &timers[T]{order: btree.NewBTreeG(less), at: map[config.RouteID]T{}}
}

// reached reports whether at has come. If it has not, the route will be reviewed when it does.
func (a *timers[T]) reached(route config.RouteID, at, now T) bool {
	if at <= now {
		return true
	}
	if old, ok := a.at[route]; !ok || at < old {
		a.remove(route)
		a.at[route] = at
		a.order.Set(timer[T]{at, route})
	}
	return false
}

func (a *timers[T]) remove(route config.RouteID) {
	if at, ok := a.at[route]; ok {
		delete(a.at, route)
		a.order.Delete(timer[T]{at, route})
	}
}

// collect moves the routes that are due into a set.
func (a *timers[T]) collect(now T, into core.RouteSet) {
	for first, ok := a.order.Min(); ok && first.at <= now; first, ok = a.order.Min() {
		a.remove(first.route)
		into[first.route] = struct{}{}
	}
}
