package owner

import (
	"math/rand/v2"
	"slices"
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// The cursor's sequence number is a place in the log again, but other entries lie before it.
func TestACursorIsVoidOnceARolledBackLogHasGrownPastIt(t *testing.T) {
	r := newRig(t)
	u := r.under("")
	old := r.disk.Clone(rand.New(rand.NewPCG(2, 2)))
	for _, name := range []string{"lost", "gone", "void", "undone"} { // more lines than the renewal takes
		r.commit(u, name, 1)
	}
	_, cursor := r.scanAll(u, wire.Cursor{})

	r.reboot(old)
	renewal := r.fix(config.Owners{1, 2, 3})
	r.scanAll(renewal, wire.Cursor{})
	r.Pulled(renewal)
	written := []string{"a", "b", "c", "d", "e", "f"}
	for _, name := range written {
		r.want(r.commit(renewal, name, 1), wire.OK)
	}
	if head := r.Store.Head(); head.Seq < cursor.Log.Seq {
		t.Fatalf("the test needs the log, now at %v, to pass %v", head, cursor.Log)
	}
	if names, _ := r.scanAll(renewal, cursor); !slices.Equal(names, written) {
		t.Fatalf("the scan showed %v", names)
	}
}

// An interim owner follows the config while the disk check goes by an earlier one.
func TestADiskThatIsAheadOfTheConfigByASplitHasForgottenNoFloor(t *testing.T) {
	r := newRig(t)
	r.want(r.commit(r.under("a"), "a", 1), wire.OK)
	u := r.fix(config.Owners{1, 2, 3})
	r.do(func() { r.Finished(u) })
	r.complete(u)
	checked := r.config
	r.change(config.Delta{Split: []config.RouteID{1}})
	r.want(r.commit(r.under("a"), "a", 2), wire.OK)
	if forgot, err := ForgotAFloor(r.Store, checked, checked.Server(self)); forgot || err != nil {
		t.Errorf("the disk counts as lost: %t, %v", forgot, err)
	}
}
