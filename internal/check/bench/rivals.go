package bench

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"baton.example/baton/client"
)

const (
	// stall is how long a conditional write must hang before it can lose its turn.
	stall = 250 * time.Millisecond
	// lineage is how many conditional writes it takes to hide the outcome of an earlier one. One plain write does too.
	lineage = 16
)

// rivals follows the swappers' writes, to count the conditional ones whose outcome another write may have hidden.
type rivals struct {
	deletesBegun, deletesEnded, swapsEnded atomic.Int64
	hiddenAfterStall, hiddenAtOnce         atomic.Int64
}

func (r *rivals) delete(call func() error) error {
	r.deletesBegun.Add(1)
	defer r.deletesEnded.Add(1)
	return call()
}

func (r *rivals) swap(call func() error) error {
	began, deletes, swaps := time.Now(), r.deletesEnded.Load(), r.swapsEnded.Load()
	err := call()
	overtaken := r.deletesBegun.Load() > deletes || r.swapsEnded.Load()-swaps >= lineage
	r.swapsEnded.Add(1)
	switch {
	case !overtaken || !saysUnknown(err):
	case time.Since(began) >= stall:
		r.hiddenAfterStall.Add(1)
	default:
		r.hiddenAtOnce.Add(1)
	}
	return err
}

// saysUnknown reports whether an error is the store's own word that it cannot tell. A timeout is not.
func saysUnknown(err error) bool {
	return asStatus(err).status == http.StatusInternalServerError || errors.Is(err, client.ErrIndeterminate) && !errors.Is(err, context.DeadlineExceeded)
}
