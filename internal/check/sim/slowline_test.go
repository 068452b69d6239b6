package sim

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/sys/env"
)

// hotKey is the busiest key of the fault tests' versioned load, with their clients and their settings.
type hotKey struct {
	*sim
	rand *rand.Rand
	// attempts and calls count the failures, by cause.
	attempts, calls map[string]int
	under           int
}

const (
	attemptTimeout = 2 * time.Second
	attemptsOfCall = 4
)

var errHungUp = errors.New("timeout")

func newHotKey(t *testing.T, renewEvery time.Duration, seed uint64) *hotKey {
	settings := config.Settings{RenewEvery: renewEvery, LookBack: time.Second, Grace: time.Second, ReplaceAfter: time.Hour}
	s := scriptedWith(t, 7, settings, "b")
	s.Run(aWhile)
	s.do(t, s.nodes[0], enabling)
	s.do(t, s.nodes[0], writeK(object.Write{}))
	return &hotKey{sim: s, rand: rand.New(rand.NewPCG(seed, 0)), attempts: map[string]int{}, calls: map[string]int{}}
}

// attempt sends a request to any server, and hangs up after a timeout.
func (h *hotKey) attempt(timeout time.Duration, request func(c *session, gone func() bool) error) error {
	n, answers, gone := h.nodes[h.rand.IntN(len(h.nodes))], env.NewMailbox[error](h.outside), false
	caller := h.arrive(n, nil)
	h.on(n, func(c *session) { answers.Put(request(c.For(caller), func() bool { return gone })) })
	err, answered := answers.Take(timeout)
	gone = true
	if !answered {
		err = errHungUp
	}
	if err != nil {
		h.attempts[err.Error()]++
	}
	return err
}

func (h *hotKey) plainSave() (err error) {
	for range attemptsOfCall {
		err = h.attempt(attemptTimeout, func(c *session, gone func() bool) error {
			return writeK(object.Write{Abandoned: gone})(c)
		})
		if err == nil {
			break
		}
	}
	return err
}

// reservedSave starts again whenever its reservation has expired, as the Go client does.
func (h *hotKey) reservedSave() error {
	for end := h.Elapsed() + attemptsOfCall*attemptTimeout; ; {
		err := h.attempt(end-h.Elapsed(), func(c *session, gone func() bool) error {
			r, err := c.Reserve("b", "k")
			if err != nil {
				return err
			}
			return writeK(object.Write{Reserved: &r, Abandoned: gone})(c)
		})
		if !errors.Is(err, coord.ErrReservationExpired) {
			return err
		}
	}
}

func (h *hotKey) read() error {
	return h.attempt(attemptsOfCall*attemptTimeout, func(c *session, _ func() bool) error { return getOf("b", "k")(c) })
}

// load makes calls at random times for a while, in which each disk keeps changing its speed.
func (h *hotKey) load(span, slowestSync time.Duration) {
	const gap = 125 * ms
	saves, reads := []func() error{h.plainSave, h.reservedSave}, []func() error{h.read}
	calls := slices.Concat(slices.Repeat(saves, 2), slices.Repeat(reads, 7))
	for end := h.Elapsed() + span; h.Elapsed() < end; h.Run(time.Duration(h.rand.ExpFloat64() * float64(gap))) {
		h.nodes[h.rand.IntN(len(h.nodes))].disk.SetSyncTime(slowestSync/4 + time.Duration(h.rand.Int64N(int64(slowestSync*3/4))))
		call := calls[h.rand.IntN(len(calls))]
		h.under++
		h.outside.Go(func() {
			if err := call(); err != nil {
				h.calls[err.Error()]++
			}
			h.under--
		})
	}
}

func TestTheFaultTestsBusiestKeyFailsNoCallOnSlowDisks(t *testing.T) {
	for seed := range uint64(3) {
		h := newHotKey(t, 3*time.Second, seed)
		h.load(15*time.Second, 200*ms)
		h.awaitOrFail(t, "the last call", func() bool { return h.under == 0 })
		if len(h.calls) > 0 {
			t.Errorf("seed %d: failed calls %v, and attempts %v", seed, h.calls, h.attempts)
		}
	}
}

// The key gets about as many saves as its disks take syncs, and each that times out is sent again.
func TestTheFaultTestsBusiestKeyFailsNoCallOnSlowerDisks(t *testing.T) {
	var broken error
	for seed := uint64(0); seed < 150 && broken == nil; seed++ {
		h := newHotKey(t, 3*time.Second, seed)
		h.load(15*time.Second, 400*ms)
		h.awaitOrFail(t, "the last call", func() bool { return h.under == 0 })
		if len(h.calls) > 0 {
			broken = fmt.Errorf("seed %d: failed calls %v", seed, h.calls)
		}
	}
	known.Bug(t, broken)
}

// saveWithoutPause has twelve clients save for a while, each with one attempt. It returns how many saves succeeded.
func (h *hotKey) saveWithoutPause(t *testing.T, span time.Duration, save func(*session) error) (saved int) {
	end := h.Elapsed() + span
	for h.under < 12 {
		h.under++
		h.outside.Go(func() {
			for h.Elapsed() < end {
				if h.attempt(coord.Patience, func(c *session, _ func() bool) error { return save(c) }) == nil && h.Elapsed() < end {
					saved++
				}
			}
			h.under--
		})
		h.Run(20 * ms)
	}
	h.awaitOrFail(t, "the last save", func() bool { return h.under == 0 })
	return saved
}

// A sync takes from half of the time to all of it, so two for each save would allow 67 saves.
func TestASaveInLineTakesOneSync(t *testing.T) {
	const sync = 200 * ms
	for name, save := range savesOfACrowd() {
		h := newHotKey(t, time.Hour, 0)
		h.syncEverywhereIn(sync)
		if saved := h.saveWithoutPause(t, 100*sync, func(c *session) error { return save(c, nil) }); saved < 90 {
			t.Errorf("stuck: only %d %s saves in the time of 100 slow syncs", saved, name)
		}
	}
}

// Every save is late by the time of its turn, so it would be refused if a later one got ahead of it.
// The one whose commit a boundary cuts in two may still lose its place.
func TestALineOutlastsItsWindow(t *testing.T) {
	for name, save := range map[string]func(*session) error{
		"plain": func(c *session) error {
			rt := c.Records.Runtime
			lateAt := rt.Elapsed() + 200*ms
			waited := func() time.Duration { return coord.Prompt + rt.Elapsed() - lateAt }
			return writeK(object.Write{})(c.For(access.Caller{Waited: waited}))
		},
		"reserved": func(c *session) error {
			r, err := c.Reserve("b", "k")
			return cmp.Or(err, reservedSave(&r)(c))
		},
	} {
		h := newHotKey(t, 3*time.Second, 0)
		h.syncEverywhereIn(30 * ms)
		first := h.config.Route(1).Last().Num
		h.saveWithoutPause(t, 12*time.Second, save)
		windows, lost := int(h.config.Route(1).Last().Num-first), 0
		for _, n := range h.attempts {
			lost += n
		}
		if windows < 3 || lost > windows {
			t.Errorf("%s saves across %d new windows lost their places: %v", name, windows, h.attempts)
		}
	}
}
