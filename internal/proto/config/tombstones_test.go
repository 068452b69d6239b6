package config

import "testing"

func TestARouteThatHasForgottenItsFormerFloorGoesByItsFloor(t *testing.T) {
	for _, test := range []struct {
		route Route
		want  Time
	}{
		{Route{Windows: []Window{{Num: 3, Start: 30}}, FormerFloor: 20}, 20},
		{Route{Windows: []Window{{Num: 3, Start: 30}}}, 30},
		{Route{Windows: []Window{{Num: 1, Start: 10}}}, 0},
	} {
		if got := test.route.TombstonesSince(test.route.Floor()); got != test.want {
			t.Errorf("%+v: got %d, want %d", test.route, got, test.want)
		}
	}
}

// A fast clock opens a window before its start, and it can settle and complete while that is still ahead.
func TestAFloorThatOpenedEarlyCountsFromItsSettling(t *testing.T) {
	r := Route{Windows: []Window{{Num: 3, Start: 30}, {Num: 4, Start: 31}}, FloorSince: 28}
	if got := r.TombstonesSince(4); got != 28 {
		t.Errorf("got %d", got)
	}
}
