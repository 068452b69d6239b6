package control

import (
	"github.com/tidwall/btree"

	"baton.example/baton/internal/config"
)

// agenda holds, for each route, the earliest reading of a clock at which it must be reviewed.
// A review asks again for whatever it still waits for, so a later reading need not be kept.
type agenda[T ~int64] struct {
	order *btree.BTreeG[appointment[T]]
	at    map[config.RouteID]T
}

type appointment[T ~int64] struct {
	at    T
	route config.RouteID
}

func newAgenda[T ~int64]() *agenda[T] {
	less := func(a, b appointment[T]) bool { return a.at < b.at || a.at == b.at && a.route < b.route }
	return &agenda[T]{order: btree.NewBTreeG(less), at: map[config.RouteID]T{}}
}

// reached reports whether at has come. If it has not, the route will be reviewed when it does.
func (a *agenda[T]) reached(route config.RouteID, at, now T) bool {
	if at <= now {
		return true
	}
	if old, ok := a.at[route]; !ok || at < old {
		a.remove(route)
		a.at[route] = at
		a.order.Set(appointment[T]{at, route})
	}
	return false
}

func (a *agenda[T]) remove(route config.RouteID) {
	if at, ok := a.at[route]; ok {
		delete(a.at, route)
		a.order.Delete(appointment[T]{at, route})
	}
}

// collect moves the routes that are due into a set.
func (a *agenda[T]) collect(now T, into routeSet) {
	for first, ok := a.order.Min(); ok && first.at <= now; first, ok = a.order.Min() {
		a.remove(first.route)
		into[first.route] = struct{}{}
	}
}
