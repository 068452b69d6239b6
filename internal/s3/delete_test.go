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
