package control

import (
	"slices"
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

func TestGarbageIsDealtToWaitingBlobsInOrder(t *testing.T) {
	for name, test := range map[string]struct {
		garbage []int64 // of each server that has some
		waits   []int64 // which began at the times 1, 2, ...
		refused []config.Time
	}{
		"enough for all":              {[]int64{20, 20, 20}, []int64{10, 10}, nil},
		"enough for the first":        {[]int64{10, 10, 10}, []int64{10, 10, 10}, []config.Time{2, 3}},
		"too little for any":          {[]int64{9, 9, 9}, []int64{10}, []config.Time{1}},
		"on two routes":               {[]int64{10, 10, 10, 10, 10, 10}, []int64{10, 10, 10}, []config.Time{3}},
		"only one owner has said":     {[]int64{10}, []int64{10}, nil},
		"a small blob behind a large": {[]int64{5, 5, 5}, []int64{10, 5, 5}, []config.Time{1, 3}},
		"a server has not counted":    {[]int64{1, 0}, []int64{10}, nil},
	} {
		var q roomQueue
		for _, bytes := range test.garbage {
			q.add(wire.Usage{Releasing: true, Garbage: bytes}, nil)
		}
		for i, bytes := range slices.Backward(test.waits) {
			q.add(wire.Usage{}, []wire.RoomWait{{Since: config.Time(i + 1), Bytes: bytes}})
		}
		rationed, roomFor := q.deal()
		var refused []config.Time
		for since := range config.Time(len(test.waits)) {
			if rationed && !slices.ContainsFunc(roomFor, func(w wire.RoomWait) bool { return w.Since == since+1 }) {
				refused = append(refused, since+1)
			}
		}
		if !slices.Equal(refused, test.refused) {
			t.Errorf("%s: %v are refused, want %v", name, refused, test.refused)
		}
	}
}

func TestTheRoomThatIsThereIsDealtOnlyOnce(t *testing.T) {
	var q roomQueue
	waits := []wire.RoomWait{{Since: 1, Bytes: 10, Room: 9}, {Since: 2, Bytes: 10, Room: 9}}
	q.add(wire.Usage{Releasing: true, Garbage: 5}, waits)
	if rationed, roomFor := q.deal(); !rationed || !slices.Equal(roomFor, waits[:1]) {
		t.Errorf("14 bytes are to suffice for %v, rationed: %t", roomFor, rationed)
	}
}

func TestTheOrderIsGivenAlsoWhenTheGarbageSufficesForAll(t *testing.T) {
	older, younger := wire.RoomWait{Since: 1, Bytes: 10}, wire.RoomWait{Since: 2, Bytes: 10}
	for _, garbage := range []int64{100, 0} { // 0 is too much to count
		var q roomQueue
		q.add(wire.Usage{Releasing: true, Garbage: garbage}, []wire.RoomWait{younger, older})
		if rationed, roomFor := q.deal(); rationed || !slices.Equal(roomFor, []wire.RoomWait{older, younger}) {
			t.Errorf("garbage of %d is for %v, rationed: %t", garbage, roomFor, rationed)
		}
	}
}
