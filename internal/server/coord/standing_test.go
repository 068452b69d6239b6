package coord

import (
	"math"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
)

func TestAPlacesSteps(t *testing.T) {
	const held, young = time.Second, 500 * time.Millisecond
	first := record.Ballot{Window: 2, Counter: 10, Write: math.MaxUint64, Attempt: math.MaxUint32}
	// at is a call whose first query has found rival(10).
	at := func(ballot, own record.Ballot, floor record.WindowNum) standing {
		return standing{ballot: ballot, own: own, floor: floor, first: first}
	}
	var none record.Ballot
	fresh, placeless, placed, hidden := standing{}, standing{first: first}, at(rival(10), none, 2), at(rival(10), none, 2)
	hidden.hidden = true
	absent, seen, newer, swapped := new(record.Record), file(rival(10)), file(rival(15)), file(rival(15), rival(10))
	for _, test := range []struct {
		name string
		from standing
		hear answer
		want standing
	}{
		{"its own announcement, in time", fresh, answer{announced: own(), winner: seen}, at(own(), own(), 2)},
		{"the key's value, in time", fresh, answer{winner: seen}, placed},
		{"a later answer in time raises it", placed, answer{winner: newer}, at(rival(15), none, 2)},
		{"and none lowers it", placed, answer{winner: absent}, placed},
		{"late, a value that is old enough", fresh, answer{announced: own(), winner: seen, waited: held, age: held}, placed},
		{"but no younger one", fresh, answer{winner: seen, waited: held, age: young}, placeless},
		{"nor one at the very bound", fresh, answer{winner: seen, waited: held, age: held - Prompt}, placeless},
		{"late, it would rather go beneath", placed, answer{winner: newer, waited: held, age: held, confirmed: true}, hidden},
		{"unless it cannot", placed, answer{winner: newer, waited: held, age: held, mustTop: true}, at(rival(15), none, 2)},
		{"an unconfirmed value hides nothing", placed, answer{winner: newer, waited: held}, placed},
		{"nor does a swap", placed, answer{winner: swapped, waited: held, confirmed: true}, placed},
		{"it outlasts a handover", placed, answer{window: 3, winner: seen, waited: held}, at(rival(10), none, 3)},
		{"but not under a higher floor", placed, answer{window: 3, floor: 3, winner: absent, waited: held}, placed},
		{"nor past a later value", placed, answer{window: 3, winner: swapped, waited: held}, placed},
		{"nor past later tags", placed, answer{window: 3, winner: tagged(file(rival(10)), 15), waited: held}, placed},
		{"a bucket that is made again", placed, answer{key: record.Key{Bucket: 7}, winner: seen, waited: held},
			standing{key: record.Key{Bucket: 7}, first: first}},
	} {
		a := test.hear
		a.window, a.floor, a.counter, a.hearsRivals = max(a.window, 2), max(a.floor, 2), 10, true
		if got := test.from.step(&a); got != test.want {
			t.Errorf("%s: got %+v, want %+v", test.name, got, test.want)
		}
	}
}
