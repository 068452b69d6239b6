package coord

import (
	"errors"
	"fmt"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// This file has what a request does under a standby's window (rules S1 and S2).

var (
	// ErrStandby refuses a client's request under a standby's window.
	ErrStandby = fmt.Errorf("%w: this site is a standby", ErrUnavailable)
	// ErrPrimary refuses the reservation of a copy under any other window.
	ErrPrimary = errors.New("this site is no standby")
)

// refusesClient is rule S1. It ends each pass before its query, so a write in doubt is neither sent again nor acknowledged.
func (o *op) refusesClient() bool { return o.forClient && o.window.Standby }

// Slot is a standby's record, as a worker has reserved it for a copy.
type Slot struct {
	Reservation
	// Present has no body.
	Present record.Record
	// Term is the version of the config that made the site a standby.
	Term       config.Version
	Versioning record.Versioning
	Identity   config.Time // the bucket's
}

// ReserveCopy is ReserveSwap for a standby's worker, who reads the source only afterwards.
func (c *Coordinator) ReserveCopy(bucket, key string) (Slot, error) {
	read := reader{op: c.newOp(Named(bucket, key))}
	present, err := read.resolve()
	if err != nil {
		return Slot{}, err
	}
	site := read.config.Site
	if !site.Standby {
		return Slot{}, ErrPrimary
	}
	if !read.window.Standby || read.window.FixedAt < site.RoleAt {
		return Slot{}, fmt.Errorf("%w: the route has yet to become a standby's", ErrUnavailable)
	}
	identity := read.config.Bucket(read.key.Bucket).Identity()
	return Slot{read.swapFor(&present), present, site.RoleAt, read.window.Versioning, identity}, nil
}

// leftItsWindow reports whether a copy would be written under a later window than its reservation's. A resync or a
// promotion may have come between, or a tombstone may have been forgotten.
func (w *writer) leftItsWindow() bool { return w.Copy && w.window.Num != w.Reserved.Ballot.Window }

// countPastSource has every later write of the key dated after the copy's source, whatever the two sites' clocks say.
func (w *writer) countPastSource() {
	w.counter = max(w.counter, w.Placing.CopyOf.Counter)
	if from := w.Value.From; from != nil {
		w.counter = max(w.counter, from.Counter())
	}
}
