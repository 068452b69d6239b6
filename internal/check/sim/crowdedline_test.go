package sim

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// crowdSync is about the time of one save in a line.
const crowdSync = 10 * ms

func savesOfACrowd() map[string]func(c *session, gone func() bool) error {
	return map[string]func(*session, func() bool) error{
		"plain": func(c *session, gone func() bool) error { return writeK(object.Write{Abandoned: gone})(c) },
		// Delete markers share no rounds, so only they fill a line at these rates.
		"marker": func(c *session, gone func() bool) error {
			_, err := c.Write(object.Write{Bucket: "b", Key: "k", Abandoned: gone})
			return err
		},
		"reserved": func(c *session, gone func() bool) error {
			r, err := c.Reserve("b", "k")
			if err != nil {
				return err
			}
			return writeK(object.Write{Reserved: &r, Abandoned: gone})(c)
		},
	}
}

// Clients leave after 2 s, so a line with no bound would soon serve none of them.
func TestAKeyAtTwiceItsCeilingServesThatCeiling(t *testing.T) {
	const settling, span = 5 * time.Second, 4 * time.Second
	for name, save := range savesOfACrowd() {
		h := newHotKey(t, time.Hour, 0)
		h.syncEverywhereIn(crowdSync)
		ceiling := h.saveWithoutPause(t, span, func(c *session) error { return save(c, nil) })
		served, from := 0, h.Elapsed()+settling
		for ; h.Elapsed() < from+span; h.Run(span / time.Duration(2*ceiling)) {
			h.under++
			h.outside.Go(func() {
				switch err := h.attempt(attemptTimeout, save); {
				case h.Elapsed() < from, h.Elapsed() >= from+span:
				case err == nil:
					served++
				case !errors.Is(err, coord.ErrKeyBusy) || errors.Is(err, coord.ErrIndeterminate):
					t.Fatalf("stuck: a %s save ends with %v", name, err)
				}
				h.under--
			})
		}
		h.awaitOrFail(t, "the last save", func() bool { return h.under == 0 })
		t.Logf("%s: %d saves, against %d from twelve clients; %v", name, served, ceiling, h.attempts)
		if served < ceiling*95/100 {
			t.Errorf("stuck: only %d %s saves succeed, where the key can take %d", served, name, ceiling)
		}
		h.do(t, h.nodes[0], func(c *session) error { return save(c, nil) })
	}
}

// Each client waits for its answer before it saves again, so the line does not grow.
func TestALongLineThatMovesRefusesNoSave(t *testing.T) {
	for name, save := range savesOfACrowd() {
		h := newHotKey(t, time.Hour, 0)
		h.syncEverywhereIn(crowdSync / 4)
		for end := h.Elapsed() + 3*time.Second; h.under < 64; h.under++ {
			h.outside.Go(func() {
				for h.Elapsed() < end {
					_ = h.attempt(attemptTimeout, save) // it counts its failures
				}
				h.under--
			})
		}
		h.awaitOrFail(t, "the last save", func() bool { return h.under == 0 })
		if len(h.attempts) > 0 {
			t.Errorf("%s saves have failed: %v", name, h.attempts)
		}
	}
}

// The line is crowded after a part of the burst, and takes seconds to drain.
func TestABurstOfUnderASecondIsWaitedOut(t *testing.T) {
	for name, save := range savesOfACrowd() {
		h := newHotKey(t, time.Hour, 0)
		h.syncEverywhereIn(crowdSync)
		for range 300 {
			h.under++
			h.outside.Go(func() {
				_ = h.attempt(coord.Patience, save) // it counts its failures
				h.under--
			})
			h.Run(3 * ms)
		}
		h.awaitOrFail(t, "the last save", func() bool { return h.under == 0 })
		if len(h.attempts) > 0 {
			t.Errorf("%s saves have failed: %v", name, h.attempts)
		}
	}
}

func TestReservedSavesWhoseClientsHaveLeftHoldNobodyUp(t *testing.T) {
	const sync = 250 * ms
	h := newHotKey(t, time.Hour, 0)
	h.syncEverywhereIn(sync)
	for range 30 {
		h.outside.Go(func() { _ = h.attempt(sync, savesOfACrowd()["reserved"]) })
		h.Run(10 * ms)
	}
	began := h.Elapsed()
	err := h.try(h.nodes[0], writeK(object.Write{}))
	if took := h.Elapsed() - began; err != nil || took > 10*sync {
		t.Errorf("stuck: a save takes %v behind those whose clients have left: %v", took, err)
	}
}

// So many leave that the owners forget them while their bids still wait.
func TestALongLineWhoseClientsHaveLeftHoldsNobodyUp(t *testing.T) {
	const sync = 250 * ms
	h := newHotKey(t, time.Hour, 0)
	h.syncEverywhereIn(sync)
	for range 1500 {
		h.outside.Go(func() { _ = h.attempt(2*sync, savesOfACrowd()["marker"]) })
		h.Run(ms)
	}
	h.Run(4 * sync)
	began := h.Elapsed()
	err := h.try(h.nodes[0], writeK(object.Write{}))
	if took := h.Elapsed() - began; err != nil || took > 10*sync {
		t.Errorf("stuck: a save takes %v behind those whose clients have left: %v", took, err)
	}
}
