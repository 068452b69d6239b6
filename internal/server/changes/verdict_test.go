package changes

import (
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

func TestWhenAHintCloses(t *testing.T) {
	hint := record.Hint{Ballot: record.Ballot{Window: 1, Counter: 5}, Stamp: 2}
	for _, c := range []struct {
		found uint64
		floor record.WindowNum
		want  bool
	}{{5, 1, true}, {6, 1, true}, {4, 1, false}, {4, 2, false}, {4, 3, true}} {
		if got := closes(hint, record.Ballot{Window: 1, Counter: c.found}, c.floor); got != c.want {
			t.Errorf("a read of %d under floor %d closes it: %v", c.found, c.floor, got)
		}
	}
}

func TestTheVerdictOnARoute(t *testing.T) {
	const version, before, sent = 40, 100, 200
	floor := config.Window{Num: 3, Owners: config.Owners{1, 2, 3}, FixedAt: 20}
	calm := config.Route{Windows: []config.Window{floor}, Settled: 3, HeldFrom: 12, FloorAt: 22}
	moving, salvaged := calm, calm
	moving.Windows = []config.Window{floor, {Num: 4, Owners: config.Owners{2, 3, 4}, FixedAt: 30}}
	floor.WrittenOff = [3]bool{true, true}
	salvaged.Windows = []config.Window{floor}

	ok, none, paged := witness{reach: toHead}, witness{}, witness{reach: partWay}
	oldGap, newGap := witness{reach: toHead, gap: 19}, witness{reach: toHead, gap: 20}
	newDisk := witness{reach: toHead, proven: 25}
	atFloor, held, tooOld := Baseline{22, 0, before}, Baseline{12, 0, before}, Baseline{11, 0, before}
	resolved := verdict{baseline: Baseline{version, 0, sent}, resolved: true}
	resynced := verdict{baseline: resolved.baseline, resolved: true, resync: true}
	behind := verdict{baseline: Baseline{version, 0, before}}
	for _, c := range []struct {
		what  string
		route config.Route
		old   Baseline
		heard witnesses
		want  verdict
	}{
		{"two owners", calm, atFloor, witnesses{ok, none, ok, none}, resolved},
		{"one owner", calm, atFloor, witnesses{ok, none, none, ok}, behind},
		{"a log that has more", calm, atFloor, witnesses{ok, paged, none, ok}, behind},
		{"a new disk", calm, atFloor, witnesses{ok, newDisk, none, ok}, behind},
		{"gaps", calm, atFloor, witnesses{ok, newGap, newGap, ok},
			verdict{baseline: behind.baseline, heldByGaps: true}},
		{"both windows", moving, atFloor, witnesses{none, ok, ok, none}, resolved},
		{"only the old window", moving, atFloor, witnesses{ok, ok, none, none}, behind},
		{"only the new window", moving, atFloor, witnesses{none, none, ok, ok}, behind},
		{"a write-off", salvaged, atFloor, witnesses{ok, ok, ok, ok}, behind},
		{"a floor that is held", calm, held, witnesses{ok, ok, none, none}, resolved},
		{"a floor whose owners are unheard", calm, held, witnesses{ok, none, none, ok}, verdict{baseline: held}},
		{"a floor that is not held", calm, tooOld, witnesses{ok, ok, ok, ok}, resynced},
		{"a new consumer", calm, Baseline{}, witnesses{ok, ok, ok, ok}, resynced},
		{"a gap, and a log that has more", calm, held, witnesses{ok, oldGap, paged, ok}, verdict{baseline: held}},
		{"gaps before the floor", calm, held, witnesses{ok, oldGap, newGap, ok},
			verdict{baseline: Baseline{version, 19, sent}, resolved: true, resync: true}},
	} {
		if got := newJudge(c.heard, version, sent).route(&c.route, c.old, true); got != c.want {
			t.Errorf("with %s, the verdict is %+v, want %+v", c.what, got, c.want)
		}
	}
}
