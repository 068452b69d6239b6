package s3

import (
	"fmt"
	"testing"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

func TestADeleteObjectsBeginsWithTheKeysThatWereSavedLast(t *testing.T) {
	saved := func(at uint64) object.Write {
		return object.Write{Reserved: &coord.Reservation{Base: record.Ballot{Counter: at}}}
	}
	files := []keyToDelete{{Key: "a"}, {Key: "b"}, {Key: "c"}, {Key: "d"}}
	got := fmt.Sprint(busiestFirst(files, []object.Write{{}, saved(1), saved(0), saved(2)}))
	if want := "[[3] [1] [0] [2]]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

// Another attempt may have put the removal just before a save, and answered. The client's next save would then be lost.
func TestADeleteObjectsStartsNoRemovalAgainOnALaterVersion(t *testing.T) {
	at := func(counter uint64) record.Ballot {
		return record.Ballot{Window: 1, Counter: counter, Write: record.WriteID(counter)}
	}
	later := &record.Record{Live: true, Origin: at(30), Lineage: []record.Ballot{at(10)}}
	if ofDelete, ofRemoval := ifLost(at(20), false)(later), ifLost(at(20), true)(later); ofDelete != nil || ofRemoval == nil {
		t.Errorf("a delete gets %v, and a removal %v", ofDelete, ofRemoval)
	}
}
