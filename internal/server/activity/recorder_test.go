package activity

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

func note(r *Recorder, c Call) {
	r.Note(c, func() wire.TracedCall {
		traced := wire.TracedCall{Began: config.TimeOf(time.Now()), Bucket: c.Bucket, Key: c.Key, Wait: c.Wait, Status: http.StatusOK}
		if c.Refused {
			traced.Status = http.StatusServiceUnavailable
		}
		return traced
	})
}

func ask(r *Recorder, asked wire.Activity) *wire.ActivityReply {
	return r.Answer(asked, func() []wire.PeerCalls { return nil }).Activity
}

// teams returns calls on 40,000 buckets with Zipf's popularity.
func teams(calls int) (all []Call) {
	random := rand.New(rand.NewPCG(1, 2))
	zipf := rand.NewZipf(random, 1.01, 1, 39_999)
	for range calls {
		wait := time.Duration(random.ExpFloat64() * float64(5*ms))
		all = append(all, Call{Bucket: fmt.Sprint("team-", zipf.Uint64()), Key: fmt.Sprint(random.Uint32()), Wait: wait, Bytes: 1000})
	}
	return all
}

func TestATapFindsTheBusiestOf40000BucketsInBoundedMemory(t *testing.T) {
	r, asked := NewRecorder(env.Real(0), nil), wire.Activity{Tap: 1, Lease: time.Hour, Counts: true, Keys: true, Most: 10}
	ask(r, asked)
	calls, exact := teams(200_000), map[string]int64{}
	for i, c := range calls {
		if i > len(calls)/2 && i%100 == 0 {
			c.Key = "late and hot"
			c.Bucket = "team-0"
		}
		exact[c.Bucket]++
		note(r, c)
		if tap := r.taps[0]; max(len(tap.buckets), len(tap.keys)) > maxCounted {
			t.Fatalf("the tap has %d buckets and %d keys", len(tap.buckets), len(tap.keys))
		}
	}
	note(r, Call{Bucket: "films", Bytes: 5 << 30})
	note(r, Call{Bucket: "locked-out", Refused: true})
	note(r, Call{Bucket: "team-0", Repeat: true})
	answer := ask(r, asked)
	for i, l := range answer.Buckets[:10] {
		if want := fmt.Sprint("team-", i); l.Bucket != want || l.Calls != exact[want] || l.Bytes != 1000*l.Calls {
			t.Errorf("place %d has %+v, and not %s with %d calls", i, l, want, exact[want])
		}
	}
	if rest := answer.Buckets[10:]; len(rest) != 2 || rest[0].Bytes != 5<<30 || rest[1].Refused != 1 {
		t.Errorf("the rest are %+v", rest)
	}
	if hot := answer.Keys[0]; hot.Key != "late and hot" || hot.Calls < 950 || answer.All.Calls != 200_002 {
		t.Errorf("of %d calls, the busiest key is %+v", answer.All.Calls, hot)
	}
	if p99 := answer.All.Quantile(0.99); p99 < 16*ms || p99 > 32*ms {
		t.Errorf("the p99 is %v, and not about 23 ms", p99)
	}
}

func TestTheSlowestCallsAndRefusalsAreKeptForFiveMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRecorder(env.Real(0), nil)
		note(r, Call{Bucket: "quiet", Key: "plan", Wait: 150 * ms})
		note(r, Call{Bucket: "flooded", Wait: ms, Refused: true})
		for i := range 10_000 {
			note(r, Call{Bucket: "flooded", Wait: time.Second + time.Duration(i*7%10_000)})
		}
		time.Sleep(4 * time.Minute)
		waits := func(asked wire.Activity) (waits []time.Duration) {
			for _, call := range ask(r, asked).Calls {
				waits = append(waits, call.Wait)
			}
			return waits
		}
		if got := waits(wire.Activity{Most: 2}); !slices.Equal(got, []time.Duration{time.Second + 9999, time.Second + 9998, ms}) {
			t.Errorf("the two slowest and the refusal waited %v", got)
		}
		if got := waits(wire.Activity{Most: 1000, Over: 100 * ms}); len(got) != callsPerShelf+1 {
			t.Errorf("over 100 ms are %v", got)
		}
		for keys, want := range map[bool]string{false: "", true: "plan"} {
			if got := ask(r, wire.Activity{Most: 5, Bucket: "quiet", Keys: keys}).Calls; len(got) != 1 || got[0].Key != want {
				t.Errorf("with keys %v, the quiet bucket has %+v", keys, got)
			}
		}
		time.Sleep(time.Minute)
		if got := waits(wire.Activity{Most: 5}); got != nil {
			t.Errorf("still there are %v", got)
		}
	})
}

func TestATapListsEachCallOnceUntilItsLeaseEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, asked := NewRecorder(env.Real(0), nil), wire.Activity{Tap: 100, Lease: time.Minute, Bucket: "ink", Over: 2 * ms, Most: 3}
		ask(r, asked)
		for wait := time.Duration(0); wait < 7*ms; wait += ms {
			note(r, Call{Bucket: "ink", Wait: wait})
			note(r, Call{Bucket: "oil", Wait: time.Second})
		}
		time.Sleep(time.Second)
		if a := ask(r, asked); len(a.Calls) != 3 || a.Calls[0].Wait != 2*ms || a.Omitted != 2 || a.Span != time.Second {
			t.Errorf("the first answer is %+v", a)
		}
		if a := ask(r, asked); len(a.Calls)+a.Omitted > 0 {
			t.Errorf("the second answer is %+v", a)
		}
		for id := range uint64(maxTaps) {
			if opened := ask(r, wire.Activity{Tap: id + 1, Lease: time.Minute}) != nil; opened != (id+1 < maxTaps) {
				t.Errorf("beside %d taps, another was opened: %v", id+1, opened)
			}
		}
		time.Sleep(time.Minute)
		note(r, Call{})
		if len(r.taps) > 0 {
			t.Errorf("%d taps have outlived their leases", len(r.taps))
		}
	})
}

func BenchmarkNote(b *testing.B) {
	calls := teams(100_000)
	for name, lease := range map[string]time.Duration{"unwatched": 0, "top": time.Hour} {
		b.Run(name, func(b *testing.B) {
			r := NewRecorder(env.Real(0), nil)
			ask(r, wire.Activity{Tap: 1, Lease: lease, Counts: true, Keys: true})
			for i := 0; b.Loop(); i++ {
				note(r, calls[i%len(calls)])
			}
		})
	}
}
