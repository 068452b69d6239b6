package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

// shape describes a random history of one key on a correct store.
type shape struct {
	ops                  int
	overlap              int     // about how many operations run at once
	unknown, conditional float64 // shares of the writes
	writes, deletes      float64 // shares of all operations, and of the writes
}

func (s shape) history(rng *rand.Rand) []Op {
	var ops []Op
	state, previous := Absent, Absent
	for i := range s.ops {
		o := Op{Key: testKey, Kind: Get, Value: state,
			Start: time.Duration(i - rng.IntN(s.overlap)), End: time.Duration(i + rng.IntN(s.overlap))}
		if rng.Float64() < s.writes {
			o.Kind, o.Value = Put, Value(i+1)
			if rng.Float64() < s.deletes {
				o.Kind, o.Value = Delete, Absent
			}
			if rng.Float64() < s.conditional {
				o.Condition, o.Match = IfMatch, []Value{state, previous}[rng.IntN(2)]
				if o.Match == Absent {
					o.Condition = IfAbsent
				}
			}
			applied := o.Condition == Always || o.Match == state
			if !applied {
				o.Outcome = ConditionFailed
			}
			if rng.Float64() < s.unknown {
				o.Outcome, o.End, applied = Unknown, o.Start, applied && rng.IntN(2) == 0
			}
			if applied {
				state, previous = o.Value, state
			}
		}
		ops = append(ops, o)
	}
	return ops
}

// spoil changes one answer, which may or may not break the history.
func spoil(rng *rand.Rand, ops []Op) {
	switch o := &ops[rng.IntN(len(ops))]; {
	case o.Kind == Get:
		o.Value = ops[rng.IntN(len(ops))].Value
	case o.Outcome == OK && o.Condition != Always:
		o.Outcome = ConditionFailed
	default:
		o.Outcome = OK
	}
}

// linearizable asks Porcupine, which shares no code or idea with the checker.
func linearizable(ops []Op, timeout time.Duration) porcupine.CheckResult {
	model := porcupine.Model{
		Init: func() any { return Absent },
		Step: func(state, input, _ any) (bool, any) {
			o := input.(Op)
			holds := o.Condition == Always || o.Match == state
			switch {
			case o.Kind == Get:
				return o.Value == state, state
			case o.Outcome == ConditionFailed:
				return !holds, state
			case holds:
				return true, o.Value
			default:
				return o.Outcome == Unknown, state
			}
		},
	}
	var history []porcupine.Operation
	for _, o := range ops {
		end := o.End
		if o.Outcome == Unknown {
			end = never
		}
		history = append(history, porcupine.Operation{Input: o, Call: int64(o.Start), Return: int64(end)})
	}
	return porcupine.CheckOperationsTimeout(model, history, timeout)
}

func TestAgreesWithPorcupine(t *testing.T) {
	const seeds = 60_000
	broken := 0
	for seed := range uint64(seeds) {
		rng := rand.New(rand.NewPCG(seed, 0))
		ops := shape{ops: 3 + rng.IntN(16), overlap: 1 + rng.IntN(5), unknown: 0.3 * rng.Float64(),
			conditional: float64(seed%2) * rng.Float64(), writes: 0.5, deletes: 0.6 * rng.Float64()}.history(rng)
		for range rng.IntN(4) {
			spoil(rng, ops)
		}
		report, want := check(ops), linearizable(ops, 0)
		if firstFault(report) == Inconclusive || (report.Broken == 0) != (want == porcupine.Ok) {
			t.Fatalf("seed %d: Porcupine says %s, the checker says %v\n%+v", seed, want, report.Err(), ops)
		}
		broken += report.Broken
	}
	if broken < seeds/5 || broken > seeds*4/5 {
		t.Fatalf("%d of %d histories were broken: the comparison is lopsided", broken, seeds)
	}
}

func hotKey(ops int) shape {
	return shape{ops: ops, overlap: 200, unknown: 0.01, writes: 0.22, deletes: 0.1}
}

func TestOneStaleReadAmongManyIsFound(t *testing.T) {
	for name, s := range map[string]shape{
		"hot key":     hotKey(1_000_000),
		"conditional": {ops: 3000, overlap: 8, unknown: 0.05, conditional: 0.5, writes: 0.5, deletes: 0.1},
	} {
		t.Run(name, func(t *testing.T) {
			ops := s.history(rand.New(rand.NewPCG(1, 0)))
			if err := check(ops).Err(); err != nil {
				t.Fatal(err)
			}
			half := ops[len(ops)/2:]
			old := half[slices.IndexFunc(half, func(o Op) bool { return o.Kind == Put && o.Outcome == OK })]
			ops = append(ops, Op{Key: testKey, Kind: Get, Value: old.Value, Start: old.End + 1000, End: old.End + 1001})
			if r := check(ops); r.Broken != 1 || firstFault(r) == Inconclusive {
				t.Fatalf("got %v", r.Err())
			}
		})
	}
}

func BenchmarkHotKey(b *testing.B) {
	for _, n := range []int{1000, 1_000_000} {
		ops := hotKey(n).history(rand.New(rand.NewPCG(1, 0)))
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			for b.Loop() {
				check(ops)
			}
		})
	}
}

func BenchmarkHotKeyWithPorcupine(b *testing.B) {
	ops := hotKey(1000).history(rand.New(rand.NewPCG(1, 0)))
	for b.Loop() {
		b.Log(linearizable(ops, 5*time.Second))
	}
}
