package turns

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/sys/env"
)

func newQueue(most int) *Queue {
	return New(env.Real(0), Options{Fits: Width(1), FewWaiters: 4, MostWaiters: most})
}

// In these scripts a letter is a turn of that bucket. A capital one is three times the work, and ! is urgent.
func TestTheOrderOfTurns(t *testing.T) {
	for name, c := range map[string]struct {
		arrive, served, refused string
		most                    int
		chargeA                 Work
	}{
		"buckets alternate":                      {arrive: "aaabb", served: "ababa", most: 9},
		"by work":                                {arrive: "bbbAA", served: "bAbbA", most: 9},
		"work that is charged afterwards counts": {arrive: "aabbbb", served: "bbabab", most: 9, chargeA: 2},
		"urgent work goes first":                 {arrive: "aab!", served: "!aba", most: 9},
		"a full queue refuses the longest line":  {arrive: "aaaab", served: "abaa", refused: "a", most: 4},
		"and so an arrival of that line":         {arrive: "aaaba", served: "abaa", refused: "a", most: 4},
		"but no lone large request":              {arrive: "Abcd", served: "Abc", refused: "d", most: 3},
		"and no urgent one":                      {arrive: "ab!!", served: "!!ab", most: 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				q, holder := newQueue(c.most), &Turn{Work: 1}
				if !q.TryEnter(holder) {
					t.Fatal("an idle queue made a turn wait")
				}
				var served, refused string
				for _, letter := range strings.Split(c.arrive, "") {
					turn := &Turn{Bucket: uint64(strings.ToLower(letter)[0]), Work: 1, Urgent: letter == "!"}
					if letter != strings.ToLower(letter) {
						turn.Work = 3
					}
					go func() {
						if q.Enter(turn) != nil {
							refused += letter
							return
						}
						served += letter
						q.Leave(turn)
					}()
					synctest.Wait()
				}
				q.Charge('a', c.chargeA)
				q.Leave(holder)
				synctest.Wait()
				if served != c.served || refused != c.refused {
					t.Errorf("served %q and refused %q, want %q and %q", served, refused, c.served, c.refused)
				}
				if q.Load() != (Load{}) || len(q.lines.of) > 0 {
					t.Errorf("%+v and %d lines are left", q.Load(), len(q.lines.of))
				}
			})
		})
	}
}

func TestWaitersThatHaveGoneAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, holder := newQueue(9), &Turn{Work: 1}
		q.TryEnter(holder)
		q.Cancel(holder)
		early, late := &Turn{Work: 1}, &Turn{Work: 1}
		q.Cancel(early)
		time.AfterFunc(time.Minute, func() { q.Cancel(late) })
		for turn, want := range map[*Turn]error{early: ErrCancelled, late: ErrCancelled, {Work: 1, Patience: time.Second}: ErrExpired} {
			if err := q.Enter(turn); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
		if got := q.Load(); got != (Load{UnderWay: 1}) {
			t.Errorf("%+v is left", got)
		}
	})
}

// The resource serves 1,000 turns a second. A quiet bucket sends 100 of those, and a busy one the rest of the load.
func TestOnlyALongQueueThatGrowsRefuses(t *testing.T) {
	for name, c := range map[string]struct {
		backlog, perSecond int
		refuses            bool
	}{
		"nearly full":           {perSecond: 950},
		"a backlog that drains": {backlog: 3000, perSecond: 800},
		"a quarter too much":    {perSecond: 1250, refuses: true},
		"twice too much":        {backlog: 3000, perSecond: 2000, refuses: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const quiet, busy, settled, end = 0, 1, 7 * time.Second, 10 * time.Second
				q, began := newQueue(1<<20), time.Now()
				var all sync.WaitGroup
				var mu sync.Mutex
				var refused [2]int
				var waits [2][]time.Duration
				send := func(bucket uint64) {
					turn, sent := &Turn{Bucket: bucket, Work: 1}, time.Now()
					err := q.Enter(turn)
					mu.Lock()
					if err != nil {
						refused[bucket]++
					} else if sent.Sub(began) > settled {
						waits[bucket] = append(waits[bucket], time.Since(sent))
					}
					mu.Unlock()
					if err == nil {
						time.Sleep(time.Millisecond)
						q.Leave(turn)
					}
				}
				for range c.backlog {
					all.Go(func() { send(busy) })
				}
				for bucket, rate := range []int{quiet: 100, busy: c.perSecond - 100} {
					all.Go(func() {
						for time.Since(began) < end {
							all.Go(func() { send(uint64(bucket)) })
							time.Sleep(time.Second / time.Duration(rate))
						}
					})
				}
				all.Wait()
				if refused[quiet] > 0 || refused[busy] > 0 != c.refuses {
					t.Errorf("refused %v", refused)
				}
				if longest := slices.Max(waits[quiet]); longest > 5*time.Millisecond {
					t.Errorf("the quiet bucket waited %v", longest)
				}
				if longest := slices.Max(waits[busy]); c.refuses && (longest > 2*LongWait || len(waits[busy]) < 2400) {
					t.Errorf("the busy bucket had %d served in 3 s, and waited %v", len(waits[busy]), longest)
				}
			})
		})
	}
}

func TestATurnThatNeedNotWaitAllocatesNothing(t *testing.T) {
	q, turn := newQueue(9), new(Turn)
	if n := testing.AllocsPerRun(100, func() {
		*turn = Turn{Work: 1}
		_ = q.Enter(turn)
		q.Leave(turn)
	}); n > 0 {
		t.Errorf("%v allocations", n)
	}
}
