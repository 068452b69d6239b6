package owner

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

func numberedKey(i int) record.Key { return record.Key{Bucket: 1, Name: fmt.Sprint("job/", i)} }

// One key that seems to have changed refuses a whole DeleteObjects that has had to wait.
func TestAThousandKeysKeepTheirAgeWhileManyOthersChange(t *testing.T) {
	c := new(changeTimes)
	for i := range 20_000 {
		c.note(numberedKey(1000+i), time.Second)
	}
	for i := range 1000 {
		if last := c.last(numberedKey(i)); last != 0 {
			t.Fatalf("key %d seems to have changed at %v", i, last)
		}
	}
}

func TestAChangeTimeIsNeverTooOld(t *testing.T) {
	const keys = 300_000 // more than are remembered
	c, want := new(changeTimes), make([]time.Duration, keys)
	for i := range keys * 3 / 2 {
		now := time.Duration(i + i%7*10_000) // not quite in order
		c.note(numberedKey(i%keys), now)
		want[i%keys] = now
	}
	for i, changed := range want {
		if last := c.last(numberedKey(i)); last < changed {
			t.Fatalf("key %d changed at %v, and seems to have at %v", i, changed, last)
		}
	}
}

// keepsAgeBesideManyChanges returns whether a key seems old. Other DeleteObjects go first while one waits for its turn.
func keepsAgeBesideManyChanges(t *testing.T) func(name string) bool {
	r := newRig(t)
	r.want(r.commit(r.under(""), "old", 1), wire.OK)
	next := r.fix(config.Owners{1, 2, 3})
	r.do(func() { r.Finished(next) })
	r.complete(next)
	u := r.under("")
	r.want(r.commit(u, "recent", 2), wire.OK)
	r.do(func() { env.Sleep(r.Runtime, 30*time.Second) })
	r.want(r.commit(u, "new", 3), wire.OK)
	for i := range 500_000 {
		r.changed.note(numberedKey(i), r.Runtime.Elapsed())
	}
	return func(name string) bool { return r.query(u, name).Age > 20*time.Second }
}

func TestAKeyFromBeforeTheFloorKeepsItsAgeHoweverManyOthersChange(t *testing.T) {
	seemsOld := keepsAgeBesideManyChanges(t)
	for name, old := range map[string]bool{"old": true, "absent": true, "new": false} {
		if seemsOld(name) != old {
			t.Errorf("the key %q seems old: %t", name, !old)
		}
	}
}

func TestARecentKeyKeepsItsAgeHoweverManyOthersChange(t *testing.T) {
	var broken error
	if !keepsAgeBesideManyChanges(t)("recent") {
		broken = errors.New("the key seems to have changed")
	}
	known.Bug(t, broken)
}

// A job that deletes fast enough to queue also makes its route split.
func TestAKeyKeepsItsAgeThroughASplit(t *testing.T) {
	r := newRig(t)
	r.want(r.commit(r.under("old"), "old", 1), wire.OK)
	r.do(func() { env.Sleep(r.Runtime, 30*time.Second) })
	r.want(r.commit(r.under("new"), "new", 2), wire.OK)
	r.change(config.Delta{Split: []config.RouteID{1}})
	for name, old := range map[string]bool{"old": true, "absent": true, "new": false} {
		if age := r.query(r.under(name), name).Age; age > 20*time.Second != old {
			t.Errorf("the key %q has the age %v", name, age)
		}
	}
}
