package bench

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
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

// rivals follows the swappers' writes, to count the conditional ones whose outcome another write to their key may have hidden.
type rivals struct {
	hiddenAfterStall, hiddenAtOnce atomic.Int64

	mu       sync.Mutex
	underWay []*rival
}

// rival is one write, and counts those to its key that have overlapped it.
type rival struct {
	key            keyID
	isDelete       bool
	deletes, swaps int
}

func (w *rival) meet(other *rival) {
	if other.isDelete {
		w.deletes++
	} else {
		w.swaps++
	}
}

func (r *rivals) follow(w *rival, call func() error) error {
	r.mu.Lock()
	for _, other := range r.underWay {
		if other.key == w.key {
			w.meet(other)
			other.meet(w)
		}
	}
	r.underWay = append(r.underWay, w)
	r.mu.Unlock()
	err := call()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.underWay = slices.DeleteFunc(r.underWay, func(other *rival) bool { return other == w })
	return err
}

func (r *rivals) delete(key keyID, call func() error) error {
	return r.follow(&rival{key: key, isDelete: true}, call)
}

// swap counts only the store's own word that it cannot tell. A timeout is not that, and a 500 needs a stall.
func (r *rivals) swap(key keyID, call func() error) error {
	w, began := &rival{key: key}, time.Now()
	err := r.follow(w, call)
	inDoubt := errors.Is(err, client.ErrIndeterminate) && !errors.Is(err, context.DeadlineExceeded)
	switch {
	case w.deletes == 0 && w.swaps < lineage:
	case time.Since(began) >= stall && (inDoubt || asStatus(err).status == http.StatusInternalServerError):
		r.hiddenAfterStall.Add(1)
	case inDoubt:
		r.hiddenAtOnce.Add(1)
	}
	return err
}
